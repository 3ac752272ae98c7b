package extraction

import (
	"bytes"
	"strings"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

// IsCandidate reports whether the body of descriptor must be read to index it. Others are NotText.
func IsCandidate(descriptor *object.Descriptor) bool {
	// Releases through 0.5.0 set IsBinary for a PDF file with other bytes before its header.
	mediaType := contenttype.GetMediaType(descriptor.ContentType)
	return mediaType != contenttype.Opaque && (!descriptor.IsBinary || mediaType == contenttype.PDF || contenttype.IsTextType(mediaType))
}

// Variant is all that affects the text of a body besides its bytes. It is comparable.
type Variant struct {
	// Charset is empty unless the content type declares one other than UTF-8.
	Charset string
	// HasUTF8Label is set if the charset of the content type is UTF-8.
	HasUTF8Label bool
	// IsHTML is set if the content type declares HTML.
	IsHTML bool
	// IsMail is set if the content type declares a mail message.
	IsMail bool
	// IsText makes a body plain text even if it has binary bytes.
	IsText bool
}

// PlainVariant is the Variant of most text.
var PlainVariant = Variant{IsText: true}

// GetVariant returns the Variant of the body of descriptor. It depends only on the content type.
func GetVariant(descriptor *object.Descriptor) Variant {
	mediaType := contenttype.GetMediaType(descriptor.ContentType)
	variant := Variant{IsText: contenttype.IsTextType(mediaType), IsHTML: mediaType == "text/html" || mediaType == "application/xhtml+xml"}
	variant.IsMail = mediaType == contenttype.Mail
	if charset := analysis.FindCharset(descriptor.ContentType); charset == analysis.DefaultCharset {
		variant.HasUTF8Label = true
	} else {
		variant.Charset = charset
	}
	return variant
}

// IsBinary reports whether a body is NotText whatever follows head, its first contenttype.HeadBytes.
func IsBinary(head []byte, variant Variant) bool {
	return detectFormat(head, variant) == contenttype.Binary
}

// IsPlainText reports whether a body is its own text, and needs no WriteText. head is the body or at
// least its first contenttype.MaxMailHeadBytes.
func IsPlainText(head []byte, variant Variant) bool {
	return detectFormat(head, variant) == contenttype.PlainText
}

// IsContainer reports whether body has a format for which contenttype.IsDocumentType holds, possibly after other text.
func IsContainer(body []byte, variant Variant) bool {
	format := detectFormat(body, variant)
	return contenttype.IsDocumentType(format) || format == mailAfterText
}

// IsTextWithMail reports whether a body that starts with head is plain text, apart from a message that it may only quote.
func IsTextWithMail(head []byte, variant Variant) bool {
	return detectFormat(head, variant) == mailAfterText && !isHTML(head, variant, contenttype.DetectType(head))
}

// mailAfterText is the format of a body for which findMailStart returns an offset.
const mailAfterText = "mail after text"

// detectFormat returns mailAfterText, or a constant of package contenttype other than XML.
func detectFormat(body []byte, variant Variant) string {
	switch detected := contenttype.DetectType(body); {
	case contenttype.IsDocumentType(detected), detected == contenttype.RTF:
		return detected
	case !variant.IsText && !variant.IsHTML && !strings.HasPrefix(detected, "text/"):
		return contenttype.Binary
	case contenttype.FindPDFStart(body) >= 0 && !contenttype.HasLongMailHeader(body):
		return contenttype.PDF
	default:
		return detectTextFormat(body, variant, detected)
	}
}

// detectTextFormat is detectFormat for a body that is text, and has the result detected of contenttype.DetectType.
func detectTextFormat(body []byte, variant Variant, detected string) string {
	switch {
	case isHTML(body, variant, detected):
		if findMailStart(body) >= 0 && !contenttype.HasLongMailHeader(body) {
			return mailAfterText
		}
		return contenttype.HTML
	case contenttype.HasLongMailHeader(body):
		return contenttype.Mail
	case findMailStart(body) >= 0:
		return mailAfterText
	case variant.IsMail && detected != contenttype.XML:
		return contenttype.Mail
	}
	return contenttype.PlainText
}

func isHTML(body []byte, variant Variant, detectedType string) bool {
	return variant.IsHTML || detectedType == contenttype.HTML || hasHTMLRoot(body, detectedType)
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
