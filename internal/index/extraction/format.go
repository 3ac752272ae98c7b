package extraction

import (
	"bytes"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

// legacyTypePrefixes select the objects of releases up to 0.2.0 that may have text although their
// descriptors have no flag for it.
var legacyTypePrefixes = []string{
	contenttype.PDF, contenttype.Zip, contenttype.Mail, "application/vnd.openxmlformats-officedocument.", "application/vnd.oasis.opendocument.",
	"application/vnd.ms-", "application/msword", "application/rtf", "application/mbox", "application/x-subrip", "application/x-shellscript",
}

// IsCandidate reports whether the body of descriptor must be read to index it. Others are NotText.
func IsCandidate(descriptor *object.Descriptor) bool {
	return descriptor.IsText || descriptor.IsDocument ||
		slices.ContainsFunc(legacyTypePrefixes, func(prefix string) bool { return strings.HasPrefix(descriptor.ContentType, prefix) })
}

// Variant is all that affects the text of a body besides its bytes. It is comparable.
type Variant struct {
	// Charset is empty unless the content type declares one other than UTF-8.
	Charset string
	// IsHTML is set if the content type declares HTML.
	IsHTML bool
	// IsText makes a body plain text even if it has binary bytes.
	IsText bool
}

// PlainVariant is the Variant of most text.
var PlainVariant = Variant{IsText: true}

// GetVariant returns the Variant of the body of descriptor.
func GetVariant(descriptor *object.Descriptor) Variant {
	mediaType, _, _ := strings.Cut(descriptor.ContentType, ";")
	variant := Variant{IsText: descriptor.IsText, IsHTML: strings.EqualFold(mediaType, "text/html") || strings.EqualFold(mediaType, "application/xhtml+xml")}
	if charset := analysis.GetCharset(descriptor.ContentType); charset != analysis.DefaultCharset {
		variant.Charset = charset
	}
	return variant
}

// IsPlainText reports whether a body is its own text, and needs no WriteText. head is the body or at
// least its first contenttype.HeadBytes.
func IsPlainText(head []byte, variant Variant) bool {
	return detectFormat(head, variant) == contenttype.PlainText
}

// detectFormat returns a constant of package contenttype other than XML.
func detectFormat(body []byte, variant Variant) string {
	switch detected := contenttype.DetectType(body); {
	case contenttype.IsDocumentType(detected), detected == contenttype.RTF:
		return detected
	case variant.IsHTML, detected == contenttype.HTML, hasHTMLRoot(body, detected):
		return contenttype.HTML
	case variant.IsText, strings.HasPrefix(detected, "text/"):
		return contenttype.PlainText
	}
	return contenttype.Binary
}

// hasHTMLRoot recognizes the HTML that DetectType misses: after a byte order mark or an XML
// declaration, or with a meta element first.
func hasHTMLRoot(body []byte, detectedType string) bool {
	head := body[:min(len(body), contenttype.HeadBytes)]
	if strings.Contains(detectedType, "utf-16") {
		head = decodeText(head, "")
	}
	if head = bytes.TrimSpace(bytes.TrimPrefix(head, []byte("\ufeff"))); len(head) == 0 || head[0] != '<' {
		return false
	}
	head = bytes.ToLower(head)
	return bytes.Contains(head, []byte("<html")) || bytes.Contains(head, []byte("<!doctype html")) || bytes.HasPrefix(head, []byte("<meta "))
}
