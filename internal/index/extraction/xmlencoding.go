package extraction

import (
	"bytes"
	"encoding/xml"
	"io"
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

// GetPlainTextType returns the content type with which to tokenize a body for which IsPlainText holds:
// contentType, unless only an XML declaration in head names an encoding other than UTF-8.
func GetPlainTextType(head []byte, contentType string) string {
	if charset := findXMLEncoding(head); charset != "" && analysis.GetCharset(contentType) == analysis.DefaultCharset {
		return "text/xml; charset=" + charset
	}
	return contentType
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
