package extraction

import (
	"bytes"
	"regexp"
	"strconv"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

// maxLeadingLineCount bounds the lines of other text before a message.
const maxLeadingLineCount = 4

// mimeField matches a field without which a message has nothing to decode.
var mimeField = regexp.MustCompile(`(?i)(^|[\r\n])(mime-version|content-transfer-encoding):`)

// findMailStart returns the offset of a MIME message after an HTML comment and the first lines of body, or -1.
func findMailStart(body []byte) int {
	head := body[:min(len(body), contenttype.MaxMailHeadBytes)]
	rest := head
	if bytes.HasPrefix(contenttype.TrimLeadingSpace(head), []byte("<!--")) {
		if _, afterComment, isClosed := bytes.Cut(head, []byte("-->")); isClosed {
			rest = afterComment
		}
	}
	for lineCount := 0; lineCount <= maxLeadingLineCount && len(rest) > 0; lineCount++ {
		if len(rest) < len(head) && contenttype.HasLongMailHeader(rest) && mimeField.Match(rest) {
			return len(head) - len(rest)
		}
		_, rest = contenttype.CutLine(rest)
	}
	return -1
}

// extractMailAfterText takes the result of findMailStart. An emlx file of Apple Mail starts with the length of its message, and ends
// with a property list. Any other text may only quote a message, so its source is written too.
func (e *extractor) extractMailAfterText(body []byte, start int, variant Variant) {
	message := body[start:]
	messageBytes, err := strconv.Atoi(string(contenttype.TrimLeadingSpace(bytes.TrimSpace(body[:start]))))
	if err == nil && messageBytes > 0 && messageBytes <= len(message) && bytes.HasPrefix(bytes.TrimSpace(message[messageBytes:]), []byte("<?xml")) {
		e.extractEnclosedMessage(message[:messageBytes], variant.Charset, true)
		return
	}
	if isHTML(body, variant, contenttype.DetectType(body)) {
		e.extractHTML(body, variant)
		if message = decodeQuotedHTML(body, start); contenttype.HasLongMailHeader(message) {
			e.writeAlternativeReading(func() { e.extractQuotedMail(message, variant.Charset) })
		}
		return
	}
	e.writeDecodedText(body[:start], variant.Charset)
	e.writeBreak()
	e.extractQuotedMail(message, variant.Charset)
	e.writeAlternativeReading(func() { e.extractPlainText(body, variant) })
}

func (e *extractor) extractQuotedMail(message []byte, charset string) {
	e.nestingDepth++ // A damaged message is then written as plain text.
	_ = e.extractMailbox(message, charset)
	e.nestingDepth--
}

// extractPDFAfterText takes the result of contenttype.FindPDFStart, and also writes the text around the file. A body that
// starts as text may only quote a PDF file, so all of it is written in its own format unless the file has a zero byte.
func (e *extractor) extractPDFAfterText(body []byte, start int, variant Variant) SkipReason {
	reason := e.extractPDF(body[start:])
	if contenttype.DetectType(body[:start]) == contenttype.Binary {
		return reason
	}
	end := bytes.LastIndexByte(body, 0) + 1
	hasStream := bytes.Contains(body[start:], []byte("endstream"))
	if end <= start || !hasStream {
		e.isPartial = e.isPartial || reason != "" && hasStream
		return e.extractFormat(body, variant, detectTextFormat(body, variant, contenttype.DetectType(body)))
	}
	if index := bytes.Index(body[end:], []byte("%%EOF")); index >= 0 {
		end += index + len("%%EOF")
	} else if index = bytes.LastIndex(body, []byte("%%EOF")); index > start {
		end = index + len("%%EOF")
	}
	// A second file, and the text before it, are not read.
	e.isPartial = e.isPartial || bytes.Contains(body[start+1:], []byte("%PDF-"))
	e.extractPlainText(body[:start], variant)
	e.writeBreak()
	e.extractPlainText(body[end:], variant)
	return reason
}
