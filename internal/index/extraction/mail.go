package extraction

import (
	"bytes"
	"io"
	"strings"

	"github.com/emersion/go-message"
	"github.com/emersion/go-message/mail"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

const (
	maxMailDepth = 16
	// partCostBytes is charged for each part, which bounds their number.
	partCostBytes = 4 << 10
)

func init() {
	// The package go-message/charset would link a second table of encodings.
	message.CharsetReader = func(charset string, input io.Reader) (io.Reader, error) {
		return analysis.NewDecodingReader(input, charset), nil
	}
}

// transportFieldPrefixes select the header fields that no reader of a message sees.
var transportFieldPrefixes = []string{
	"x-", "arc-", "content-", "dkim-", "list-", "thread-", "received", "return-path", "authentication-results", "mime-version", "references", "in-reply-to",
}

// extractMailbox extracts one message, or each message of an mbox file.
func (e *extractor) extractMailbox(body []byte, charset string) {
	if !bytes.HasPrefix(body, []byte("From ")) {
		e.extractMessage(body, charset)
		return
	}
	for entry := range bytes.SplitSeq(body, []byte("\nFrom ")) {
		if _, encoded, _ := bytes.Cut(entry, []byte("\n")); e.err == nil && contenttype.DetectType(encoded) == contenttype.Mail {
			e.extractMessage(encoded, charset)
		} else {
			e.writeString("\nFrom ")
			e.writeBytes(entry)
			e.writeBreak()
		}
	}
}

func (e *extractor) extractMessage(encoded []byte, charset string) {
	if charset != "" {
		encoded = decodeText(encoded, charset)
	}
	// An unknown transfer encoding is an error with a usable entity.
	if entity, _ := message.Read(bytes.NewReader(encoded)); entity != nil {
		e.extractEntity(entity)
	} else {
		e.writeBytes(encoded) // The body is plain text that only starts like a header.
	}
}

func (e *extractor) writeHeader(header message.Header) {
nextField:
	for fields := header.Fields(); fields.Next(); {
		name := strings.ToLower(fields.Key())
		for _, prefix := range transportFieldPrefixes {
			if strings.HasPrefix(name, prefix) {
				continue nextField
			}
		}
		value, _ := fields.Text() // On an error, value is the undecoded text.
		e.writeString(fields.Key() + ": " + value + "\n")
	}
	fileName, _ := (&mail.AttachmentHeader{Header: header}).Filename()
	e.writeString(fileName + "\n")
}

// extractEntity skips the parts that have no text or are damaged, and keeps the others.
func (e *extractor) extractEntity(entity *message.Entity) {
	e.nestingDepth++
	defer func() { e.nestingDepth-- }()
	if e.nestingDepth > maxMailDepth {
		e.err = TooLarge
	}
	if !e.chargeBytes(&e.budget.expandedBytes, partCostBytes) {
		return
	}
	e.writeHeader(entity.Header)
	if parts := entity.MultipartReader(); parts != nil {
		for part, _ := parts.NextPart(); part != nil && e.err == nil; part, _ = parts.NextPart() {
			e.extractEntity(part)
		}
		return
	}
	content, _ := io.ReadAll(&chargingReader{extractor: e, source: entity.Body})
	mediaType, parameters, _ := entity.Header.ContentType()
	variant := Variant{IsText: strings.HasPrefix(mediaType, "text/"), IsHTML: mediaType == "text/html"}
	if variant.IsText && parameters["charset"] != "" {
		variant.Charset = analysis.DefaultCharset // go-message has decoded the part.
	}
	_ = e.extractBody(content, variant)
	e.writeBreak()
}
