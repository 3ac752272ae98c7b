package extraction

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"errors"
	"io"
	"mime"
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
func (e *extractor) extractMailbox(body []byte, charset string) SkipReason {
	if body = bytes.TrimPrefix(body, []byte("\ufeff")); !bytes.HasPrefix(body, []byte("From ")) {
		return e.extractMessage(body, charset)
	}
	for entry := range bytes.SplitSeq(body, []byte("\nFrom ")) {
		if _, encoded, _ := bytes.Cut(entry, []byte("\n")); e.err == nil && contenttype.DetectType(encoded) == contenttype.Mail {
			_ = e.extractMessage(encoded, charset) // A damaged message does not exclude the others.
		} else {
			e.writeString("\nFrom ")
			e.writeBytes(entry)
			e.writeBreak()
		}
	}
	return ""
}

// extractMessage applies charset to the header fields, and to the text parts that declare none.
func (e *extractor) extractMessage(encoded []byte, charset string) SkipReason {
	// An unknown transfer encoding is an error with a usable entity.
	if entity, _ := message.Read(bytes.NewReader(encoded)); entity != nil {
		return e.extractEntity(entity, charset)
	}
	e.writeBytes(decodeText(encoded, charset)) // The body is plain text that only starts like a header.
	return ""
}

func (e *extractor) writeHeader(header message.Header, charset string) {
	wordDecoder := mime.WordDecoder{CharsetReader: message.CharsetReader}
nextField:
	for fields := header.Fields(); fields.Next(); {
		name := strings.ToLower(fields.Key())
		for _, prefix := range transportFieldPrefixes {
			if strings.HasPrefix(name, prefix) {
				continue nextField
			}
		}
		value := fields.Value()
		if charset != "" {
			value = string(decodeText([]byte(value), charset))
		}
		decoded, _ := wordDecoder.DecodeHeader(value) // On an error, decoded is empty.
		e.writeString(fields.Key() + ": " + cmp.Or(decoded, value) + "\n")
	}
	fileName, _ := (&mail.AttachmentHeader{Header: header}).Filename()
	e.writeString(fileName + "\n")
}

// extractEntity returns Damaged if malformed MIME makes text of the message unreadable. It skips the
// attachments that have no text or are damaged.
func (e *extractor) extractEntity(entity *message.Entity, charset string) SkipReason {
	e.nestingDepth++
	defer func() { e.nestingDepth-- }()
	if e.nestingDepth > maxMailDepth {
		e.err = TooLarge
	}
	if !e.chargeBytes(&e.budget.expandedBytes, partCostBytes) {
		return ""
	}
	e.writeHeader(entity.Header, charset)
	if parts := entity.MultipartReader(); parts != nil {
		return e.extractMultipart(parts, charset)
	}
	if encoding := strings.ToLower(entity.Header.Get("Content-Transfer-Encoding")); encoding == "base64" || encoding == "quoted-printable" {
		charset = "" // It describes the stored bytes, not the decoded ones.
	}
	content, err := io.ReadAll(&chargingReader{extractor: e, source: entity.Body})
	mediaType, parameters, _ := entity.Header.ContentType()
	variant := Variant{Charset: charset, IsText: strings.HasPrefix(mediaType, "text/"), IsHTML: mediaType == "text/html"}
	if variant.IsText && parameters["charset"] != "" {
		variant.Charset = analysis.DefaultCharset // go-message has decoded the part.
	}
	if mediaType == contenttype.Mail {
		_ = e.extractMailbox(content, charset)
	} else {
		_ = e.extractBody(content, variant)
	}
	e.writeBreak()
	// The text is complete without a final boundary, and before a footer that a mailing list appended to base64.
	_, hasFooter := errors.AsType[base64.CorruptInputError](err)
	if variant.IsText && err != nil && !errors.Is(err, io.ErrUnexpectedEOF) && !hasFooter {
		return Damaged
	}
	return ""
}

func (e *extractor) extractMultipart(parts message.MultipartReader, charset string) (reason SkipReason) {
	for partCount := 0; e.err == nil; partCount++ {
		switch part, err := parts.NextPart(); {
		case part != nil:
			reason = cmp.Or(e.extractEntity(part, charset), reason)
		// Without a final boundary, go-message formats io.EOF into its error and does not wrap it.
		case partCount > 0 && strings.HasSuffix(err.Error(), io.EOF.Error()):
			return reason
		default:
			return Damaged
		}
	}
	return reason
}
