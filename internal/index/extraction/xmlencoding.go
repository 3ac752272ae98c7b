package extraction

import (
	"bufio"
	"bytes"
	"encoding/xml"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

// needsUTF8Reading reports whether a body with "charset=utf-8" in its content type is read as UTF-8 in addition to
// declaredCharset, which body names. The label cannot decide between them, since every detected HTML or XML type has it.
// Nor can the bytes, since text in a double-byte encoding may be valid UTF-8.
// It holds if body has non-ASCII characters, and at least half of the first maxSampleCount are valid UTF-8.
func needsUTF8Reading(body io.Reader, declaredCharset string) (bool, error) {
	if canonical := analysis.FindCharset("text/plain; charset=" + declaredCharset); canonical == "" || canonical == analysis.DefaultCharset {
		return false, nil
	}
	const maxSampleCount = 1024
	validCount, invalidCount := 0, 0
	for reader := bufio.NewReader(body); validCount+invalidCount < maxSampleCount; {
		character, byteCount, err := reader.ReadRune()
		if err == io.EOF { //nolint:errorlint // A failed read of a chunk may wrap io.EOF.
			break
		}
		switch {
		case err != nil:
			return false, err
		case byteCount > 1:
			validCount++
		case character == utf8.RuneError:
			invalidCount++
		}
	}
	return validCount >= max(1, invalidCount), nil
}

// findXMLEncoding returns the encoding in the XML declaration that starts body, or "" if it is absent or UTF-8.
func findXMLEncoding(body []byte) string {
	if !bytes.HasPrefix(body, []byte("<?xml")) {
		return ""
	}
	var charset string
	decoder := xml.NewDecoder(bytes.NewReader(body[:min(len(body), contenttype.HeadBytes)]))
	decoder.CharsetReader = func(declared string, input io.Reader) (io.Reader, error) {
		if isDeclarableInASCII(declared) {
			charset = declared
		}
		return input, nil
	}
	_, _ = decoder.RawToken() // A malformed declaration leaves charset empty.
	return charset
}

// isDeclarableInASCII rejects UTF-16: a body whose declaration is readable as ASCII has another encoding.
func isDeclarableInASCII(charset string) bool {
	return !strings.HasPrefix(strings.ToLower(charset), "utf-16")
}
