package contenttype

import (
	"bytes"
	"net/http"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// HeadBytes is the length of the start of a body that decides its type.
const HeadBytes = 512

// Results of DetectType.
const (
	PlainText = "text/plain; charset=utf-8"
	HTML      = "text/html; charset=utf-8"
	XML       = "text/xml; charset=utf-8"
	RTF       = "text/rtf"
	Mail      = "message/rfc822"
	PDF       = "application/pdf"
	Zip       = "application/zip"
	// CompoundFile is the container of encrypted Office files, and of the formats before Office 2007.
	CompoundFile = "application/x-ole-storage"
	Binary       = "application/octet-stream"
)

// Opaque is the declared type that keeps a body out of the text index, whatever its bytes.
const Opaque = "application/x-binary"

// DetectType is http.DetectContentType with more document formats. It also takes text for text if it
// starts like the signature of a binary format, as "BMW" does, or has a vertical tab or a Ctrl-Z.
// The text index never reads a body that this function once took for binary: see object.Descriptor.IsBinary.
func DetectType(body []byte) string {
	head := body[:min(len(body), HeadBytes)]
	switch detected, text := http.DetectContentType(head), decodeHead(head); {
	case bytes.HasPrefix(text, []byte("%PDF-")):
		return PDF
	case bytes.HasPrefix(text, []byte(`{\rtf`)):
		return RTF
	case detected == "application/postscript", detected == HTML, detected == XML:
		return detected
	case bytes.HasPrefix(head, []byte("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1")):
		return CompoundFile
	case hasMailHeader(text, len(head) == HeadBytes):
		return Mail
	case strings.HasPrefix(detected, "text/"):
		return detected
	case detected == Binary && FindPDFStart(head) >= 0:
		return PDF
	case detected != PlainText && slices.ContainsFunc(head, isBinaryByte):
		return detected
	}
	return PlainText
}

// maxPDFStart is the last offset at which viewers accept the header of a PDF file.
const maxPDFStart = 1024

// pdfStart matches the header of a PDF file, its comments, and the start of its first object.
var pdfStart = regexp.MustCompile(`^%PDF-\d\.\d\s*(%[^\r\n]*\s+)*\d+\s+\d+\s+obj`)

// FindPDFStart returns the offset of a PDF file in the start of body, or -1.
func FindPDFStart(body []byte) int {
	start := bytes.Index(body[:min(len(body), maxPDFStart+len("%PDF-"))], []byte("%PDF-"))
	if start < 0 || !pdfStart.Match(body[start:min(len(body), start+HeadBytes)]) {
		return -1
	}
	return start
}

// decodeHead converts UTF-16 to UTF-8, and applies TrimLeadingSpace.
func decodeHead(head []byte) []byte {
	if HasUTF16Mark(head) {
		head, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), head) // The decoder substitutes U+FFFD for invalid input.
	}
	return TrimLeadingSpace(head)
}

// HasUTF16Mark reports whether body starts with a byte order mark of UTF-16.
func HasUTF16Mark(body []byte) bool {
	return bytes.HasPrefix(body, []byte("\xff\xfe")) || bytes.HasPrefix(body, []byte("\xfe\xff"))
}

// TrimLeadingSpace removes the UTF-8 byte order mark and the white space that may precede a document.
func TrimLeadingSpace(body []byte) []byte { return bytes.TrimLeft(body, "\ufeff \t\r\n") }

// isBinaryByte accepts the control characters other than BEL through CR, Ctrl-Z and ESC.
func isBinaryByte(value byte) bool {
	return value < ' ' && (value < '\a' || value > '\r') && value != 0x1a && value != 0x1b
}

// GetMediaType returns contentType in lower case and without its parameters, which may be malformed.
func GetMediaType(contentType string) string {
	mediaType, _, _ := strings.Cut(contentType, ";")
	return strings.ToLower(strings.TrimSpace(mediaType))
}

// IsTextType reports whether contentType declares text, whatever the bytes of the body.
func IsTextType(contentType string) bool {
	mediaType := GetMediaType(contentType)
	switch strings.TrimPrefix(mediaType[strings.LastIndexAny(mediaType, "/+")+1:], "x-") {
	case "json", "ndjson", "xml", "javascript", "yaml", "toml", "sql", "sh":
		return true
	}
	return strings.HasPrefix(mediaType, "text/")
}

// IsDocumentType reports whether detectedType, a result of DetectType, is a container whose text
// may cost far more to extract than its size suggests.
func IsDocumentType(detectedType string) bool {
	return detectedType == PDF || detectedType == Zip || detectedType == CompoundFile || detectedType == Mail
}
