package contenttype

import (
	"bytes"
	"mime"
	"net/http"
	"slices"
	"strings"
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
func DetectType(body []byte) string {
	head := body[:min(len(body), HeadBytes)]
	switch detected := http.DetectContentType(head); {
	case bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \t\r\n"), []byte("%PDF-")): // PDF readers accept such leading bytes.
		return PDF
	case detected == "application/postscript", detected != PlainText && strings.HasPrefix(detected, "text/"):
		return detected
	case bytes.HasPrefix(head, []byte("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1")):
		return CompoundFile
	case bytes.HasPrefix(head, []byte(`{\rtf`)):
		return RTF
	case hasMailHeader(head):
		return Mail
	case detected != PlainText && slices.ContainsFunc(head, isBinaryByte):
		return detected
	}
	return PlainText
}

// isBinaryByte accepts the control characters other than BEL through CR, Ctrl-Z and ESC.
func isBinaryByte(value byte) bool {
	return value < ' ' && (value < '\a' || value > '\r') && value != 0x1a && value != 0x1b
}

var mailFieldNames = []string{"from", "received", "return-path", "delivered-to", "mime-version", "message-id", "dkim-signature", "arc-seal", "x-mozilla-status"}

// hasMailHeader reports whether head starts with at least two header fields, one of them specific to mail.
// If the header continues beyond head, a recipient field is sufficient.
func hasMailHeader(head []byte) bool {
	isTruncated := len(head) == HeadBytes
	head = bytes.TrimPrefix(head, []byte("\ufeff"))
	if bytes.HasPrefix(head, []byte("From ")) {
		_, head, _ = bytes.Cut(head, []byte("\n"))
	}
	fieldCount, hasMailField, hasRecipientField := 0, false, false
	for line := range bytes.Lines(head) {
		if isContinuation := fieldCount > 0 && (line[0] == ' ' || line[0] == '\t'); isContinuation {
			continue
		}
		nameBytes := slices.IndexFunc(line, func(value byte) bool { return value <= ' ' || value > '~' || value == ':' })
		if nameBytes < 0 {
			break
		}
		if nameBytes == 0 || line[nameBytes] != ':' {
			return hasMailField && fieldCount > 1 && len(bytes.TrimSpace(line)) == 0
		}
		fieldCount++
		hasRecipientField = hasRecipientField || bytes.HasPrefix(line, []byte("To:")) || bytes.HasPrefix(line, []byte("Cc:"))
		hasMailField = hasMailField || slices.ContainsFunc(mailFieldNames, func(name string) bool { return bytes.EqualFold(line[:nameBytes], []byte(name)) })
	}
	return hasMailField && fieldCount > 1 || isTruncated && (hasMailField || hasRecipientField)
}

// IsTextType reports whether contentType declares text, whatever the bytes of the body.
func IsTextType(contentType string) bool {
	if strings.HasPrefix(contentType, "text/") {
		return true
	}
	mediaType, _, _ := mime.ParseMediaType(contentType)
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
