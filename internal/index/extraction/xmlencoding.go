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

// GetPlainTextType returns the content type with which to tokenize a body for which IsPlainText holds:
// contentType, unless the encoding in an XML declaration in head applies. openBody returns a reader of the whole body.
func GetPlainTextType(head []byte, contentType string, openBody func() io.Reader) (string, error) {
	declared := findXMLEncoding(head)
	if declared == "" {
		return contentType, nil
	}
	switch analysis.FindCharset(contentType) {
	case "":
	case analysis.DefaultCharset:
		if isConfirmed, err := confirmUTF8Label(openBody()); isConfirmed || err != nil {
			return contentType, err
		}
	default:
		return contentType, nil
	}
	return "text/xml; charset=" + declared, nil
}

// GetBufferedTextType is GetPlainTextType for a body in memory.
func GetBufferedTextType(body []byte, contentType string) string {
	textType, _ := GetPlainTextType(body, contentType, func() io.Reader { return bytes.NewReader(body) }) // A bytes.Reader does not fail.
	return textType
}

// confirmUTF8Label decides between "charset=utf-8" in a content type and another encoding that body declares. The
// label alone cannot: every detected HTML or XML type has it, and tools declare a detected type when they copy an object.
// It holds if body has non-ASCII characters, and at least half of the first maxSampleCount are valid UTF-8.
func confirmUTF8Label(body io.Reader) (bool, error) {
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
