package extraction

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"mime"
	"slices"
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

// extractMessage applies charset to the header fields, and to the text parts that declare none.
func (e *extractor) extractMessage(encoded []byte, charset string) SkipReason {
	// An unknown transfer encoding is an error with a usable entity.
	if entity, _ := message.Read(bytes.NewReader(normalizeMessage(encoded))); entity != nil {
		return e.extractEntity(entity, charset)
	}
	e.writeUnparsedMail(encoded, charset) // The header is malformed, or the body is plain text that only starts like one.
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

// extractEntity returns Damaged if malformed MIME makes text of the message unreadable. It sets isPartial
// for an unreadable attachment.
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
	content, err := io.ReadAll(&chargingReader{extractor: e, source: entity.Body})
	mediaType, parameters, _ := entity.Header.ContentType()
	entity.Body = bytes.NewReader(content)
	if parts := entity.MultipartReader(); parts != nil {
		e.isPartial = e.isPartial || mediaType == "multipart/encrypted"
		reason := e.extractMultipart(parts, charset)
		e.writeTextOutsideParts(content, parameters["boundary"], charset)
		return reason
	}
	encoding := strings.ToLower(entity.Header.Get("Content-Transfer-Encoding"))
	if encoding == "base64" || encoding == "quoted-printable" {
		charset = "" // It describes the stored bytes, not the decoded ones.
	}
	variant := Variant{Charset: charset, IsText: strings.HasPrefix(mediaType, "text/"), IsHTML: mediaType == "text/html"}
	if variant.IsText && parameters["charset"] != "" {
		variant.Charset = analysis.DefaultCharset // go-message has decoded the part.
	}
	e.extractPart(content, mediaType, variant)
	// Without a final boundary the text is complete, unless it ends within a group of base64 digits.
	isComplete := err == nil || errors.Is(err, io.ErrUnexpectedEOF) && encoding != "base64"
	e.isPartial = e.isPartial || !isComplete || !slices.Contains(supportedEncodings, encoding)
	// Invalid base64 is common, since mailing lists append a footer to it.
	if variant.IsText && !isComplete && encoding != "base64" {
		return Damaged
	}
	return ""
}

// extractPart writes the text of the decoded content of a part, and sets isPartial if some is unreadable.
func (e *extractor) extractPart(content []byte, mediaType string, variant Variant) {
	defer e.writeBreak()
	format := detectFormat(content, variant)
	if mediaType == contenttype.Mail || format == contenttype.Mail {
		_ = e.extractMailbox(content, variant.Charset) // An enclosed message has no reason of its own.
		return
	}
	switch e.extractBody(content, variant) {
	case "":
		e.isPartial = e.isPartial || (format == contenttype.PlainText || format == contenttype.HTML) && hasEncodedPart(content)
	case NotText:
		e.isPartial = e.isPartial || !isMediaOrSignature(mediaType, content)
	default:
		e.isPartial = true
	}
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
