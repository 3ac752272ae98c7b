package extraction

import (
	"bytes"
	"cmp"
	"io"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/emersion/go-message"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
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

// mailProgramFields tell a message from a memo or a YAML file, in which no field is a transport field.
var mailProgramFields = []string{"Message-Id", "Mime-Version", "Content-Type", "Content-Transfer-Encoding", "Return-Path", "Delivered-To", "Dkim-Signature", "X-Mailer"}

// extractMessage applies charset to the header fields, and to the text parts that declare none.
// hasEnvelope is set if an mbox separator precedes encoded.
func (e *extractor) extractMessage(encoded []byte, charset string, hasEnvelope bool) SkipReason {
	buffer, release, allocationError := spillmemory.AllocateBytes(e.ctx, len(encoded)+1)
	if allocationError != nil {
		e.err = allocationError
		return ""
	}
	defer release()
	normalized := normalizeMessage(encoded, buffer)
	releaseIfUnused(normalized, buffer, release)
	if header, body, isValid := cutHeader(normalized); isValid {
		e.writeHeader(header, charset, hasEnvelope || slices.ContainsFunc(mailProgramFields, header.Has))
		return e.extractEntity(header, body, charset)
	}
	e.writeUnparsedMail(encoded, charset) // The header is malformed, or the body is plain text that only starts like one.
	return ""
}

// releaseIfUnused calls release unless result starts in buffer. Each level of nesting would otherwise retain a copy.
func releaseIfUnused(result, buffer []byte, release func()) {
	if len(result) == 0 || &result[0] != &buffer[0] {
		release()
	}
}

func (e *extractor) writeHeader(header message.Header, charset string, omitsTransportFields bool) {
nextField:
	for fields := header.Fields(); fields.Next(); {
		name := strings.ToLower(fields.Key())
		for _, prefix := range transportFieldPrefixes {
			if omitsTransportFields && strings.HasPrefix(name, prefix) {
				continue nextField
			}
		}
		value := fields.Value()
		e.writeString(fields.Key() + ": " + e.decodeHeaderValue(decodeRawHeaderText(value, charset)) + "\n")
	}
	fileName, typeName := e.decodeFileName(header, "Content-Disposition", "filename", charset), e.decodeFileName(header, "Content-Type", "name", charset)
	if e.writeString(fileName + "\n"); typeName != fileName {
		e.writeString(typeName + "\n")
	}
}

// extractEntity returns Damaged if malformed MIME makes text of the message unreadable. It sets isPartial
// for an unreadable attachment.
func (e *extractor) extractEntity(header message.Header, body []byte, charset string) SkipReason {
	e.nestingDepth++
	defer func() { e.nestingDepth-- }()
	if e.nestingDepth > maxMailDepth {
		e.err = TooLarge
	}
	if !e.chargeBytes(&e.budget.expandedBytes, partCostBytes+len(body)) {
		return ""
	}
	mediaType, parameters := parseFieldValue(header.Get("Content-Type"))
	mediaType = cmp.Or(mediaType, "text/plain")
	if strings.HasPrefix(mediaType, "multipart/") {
		e.isPartial = e.isPartial || mediaType == "multipart/encrypted"
		return e.extractMultipart(body, parameters["boundary"], charset)
	}
	content, encoding := body, getTransferEncoding(header)
	var err error
	if encoding == "base64" || encoding == "quoted-printable" {
		// No encoding is shorter than its content, so the buffer never grows.
		buffer, release, allocationError := spillmemory.AllocateBytes(e.ctx, len(body)+bytes.MinRead)
		if allocationError != nil {
			e.err = allocationError
			return ""
		}
		defer release()
		content, err = decodeTransferEncoding(body, encoding, buffer)
		releaseIfUnused(content, buffer, release)
		charset = "" // It describes the stored bytes, not the decoded ones.
	}
	variant := Variant{Charset: charset, IsText: strings.HasPrefix(mediaType, "text/"), IsHTML: mediaType == "text/html"}
	if declared := strings.ToLower(parameters["charset"]); variant.IsText && declared != "" {
		if declared != "us-ascii" && declared != analysis.DefaultCharset && !isTranscoded(content, charset) {
			buffer, release, allocationError := spillmemory.AllocateBytes(e.ctx, countDecodedBytes(content, declared))
			if allocationError != nil {
				e.err = allocationError
				return ""
			}
			defer release()
			content = decodeTextInto(buffer, content, declared)
		}
		variant.Charset = analysis.DefaultCharset
		e.isPartial = e.isPartial || undecodableCharset.MatchString(declared)
	}
	if mediaType == "text/plain" && strings.EqualFold(parameters["format"], "flowed") && strings.EqualFold(parameters["delsp"], "yes") {
		content = joinFlowedLines(content)
	}
	e.extractPart(content, mediaType, variant)
	isComplete := err == nil
	e.isPartial = e.isPartial || !isComplete || !slices.Contains(supportedEncodings, encoding)
	// Invalid base64 is common, since mailing lists append a footer to it.
	if variant.IsText && !isComplete && encoding != "base64" {
		return Damaged
	}
	return ""
}

// extractPart writes the text of the decoded content of a part, and sets isPartial if some is unreadable.
func (e *extractor) extractPart(content []byte, mediaType string, variant Variant) {
	defer e.endPhrase()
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

// isTranscoded reports whether content was converted to UTF-8 with the enclosing text, which outdates the charset in its header.
// ISO-2022-JP has only ASCII bytes, so a conversion leaves its escape sequences.
func isTranscoded(content []byte, enclosingCharset string) bool {
	return enclosingCharset == analysis.DefaultCharset && utf8.Valid(content) && !bytes.Contains(content, []byte("\x1b$"))
}

// extractMultipart also writes the epilogue, and the preamble if that has a damaged boundary.
// Other preambles are a notice for programs without MIME support.
func (e *extractor) extractMultipart(body []byte, boundary, charset string) (reason SkipReason) {
	preamble, rest, delimiter := cutAtDelimiter(body, boundary)
	if boundary == "" || !delimiter.startsPart {
		return Damaged
	}
	for lineEnd := delimiter.lineEnd; delimiter.startsPart && e.err == nil; {
		var part []byte
		part, rest, delimiter = cutAtDelimiter(rest, boundary)
		header, content, isValid := cutHeader(part)
		if !isValid {
			return Damaged
		}
		// Without a final delimiter, text counts as complete and base64 as truncated.
		e.isPartial = e.isPartial || !delimiter.isFound && getTransferEncoding(header) == "base64"
		e.writeHeader(header, charset, true)
		reason = cmp.Or(e.extractEntity(header, bytes.TrimSuffix(content, lineEnd), charset), reason)
	}
	if preamble = bytes.TrimSpace(preamble); partSyntax.Match(preamble) {
		e.writeUnparsedMail(preamble, charset)
	}
	e.writeUnparsedMail(rest, charset)
	return reason
}
