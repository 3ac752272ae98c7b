package writedigest

import (
	"bytes"
	"cmp"
	"mime"
	"net/http"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/object"
)

// Releases through 0.3.0 also digested the type that they detected and the text flags that they chose. This
// file freezes those rules, so it must not call package contenttype, whose rules change.

// HeadBytes is the length of the start of a body that DetectLegacyTypes reads.
const HeadBytes = 512

const plainText = "text/plain; charset=utf-8"

// LegacyTypes holds the type that releases through 0.2.0 detect for a body, and that of release 0.3.0.
type LegacyTypes [2]string

// DetectLegacyTypes returns the types of the body that starts with head.
func DetectLegacyTypes(head []byte) LegacyTypes {
	head = head[:min(len(head), HeadBytes)]
	standardType := http.DetectContentType(head)
	return LegacyTypes{standardType, detectTypeAsRelease3(head, standardType)}
}

func describeTypeAsRelease2(declaredType string, detected LegacyTypes) object.Descriptor {
	descriptor := object.Descriptor{ContentType: cmp.Or(declaredType, detected[0]), IsText: strings.HasPrefix(detected[0], "text/")}
	if mediaType, _, err := mime.ParseMediaType(declaredType); err == nil && !strings.HasSuffix(mediaType, "/octet-stream") {
		descriptor.IsText = isTextMediaType(mediaType)
	}
	return descriptor
}

func describeTypeAsRelease3(declaredType string, detected LegacyTypes) object.Descriptor {
	descriptor := object.Descriptor{ContentType: cmp.Or(declaredType, detected[1])}
	if declaredType != "application/x-binary" {
		mediaType, _, _ := mime.ParseMediaType(declaredType)
		descriptor.IsText = strings.HasPrefix(detected[1], "text/") || strings.HasPrefix(declaredType, "text/") || isTextMediaType(mediaType)
		descriptor.IsDocument = slices.Contains([]string{"application/pdf", "application/zip", "application/x-ole-storage", "message/rfc822"}, detected[1])
	}
	return descriptor
}

func isTextMediaType(mediaType string) bool {
	subtype := strings.TrimPrefix(mediaType[strings.LastIndexAny(mediaType, "/+")+1:], "x-")
	return strings.HasPrefix(mediaType, "text/") || slices.Contains([]string{"json", "ndjson", "xml", "javascript", "yaml", "toml", "sql", "sh"}, subtype)
}

func detectTypeAsRelease3(head []byte, standardType string) string {
	switch {
	case bytes.HasPrefix(bytes.TrimLeft(head, "\ufeff \t\r\n"), []byte("%PDF-")):
		return "application/pdf"
	case standardType == "application/postscript", standardType != plainText && strings.HasPrefix(standardType, "text/"):
		return standardType
	case bytes.HasPrefix(head, []byte("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1")):
		return "application/x-ole-storage"
	case bytes.HasPrefix(head, []byte(`{\rtf`)):
		return "text/rtf"
	case hasMailHeader(head):
		return "message/rfc822"
	case slices.ContainsFunc(head, isBinaryByte):
		return standardType
	}
	return plainText
}

func isBinaryByte(value byte) bool {
	return value < ' ' && (value < '\a' || value > '\r') && value != 0x1a && value != 0x1b
}

var mailFieldNames = []string{"from", "received", "return-path", "delivered-to", "mime-version", "message-id", "dkim-signature", "arc-seal", "x-mozilla-status"}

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
