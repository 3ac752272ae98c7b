package extraction

import (
	"bytes"
	"regexp"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

var (
	nonBreakingSpace = []byte("\u00a0")
	// envelopeLine matches "From", an address and a weekday, and then only the rest of an asctime date, with any time zone.
	envelopeLine = regexp.MustCompile(`^From\s+\S+\s+(Mon|Tue|Wed|Thu|Fri|Sat|Sun)(\s+[A-Z][a-z]{2}\s+\d+\s+\d+:[\d:]+(\s+([A-Z]{1,5}|[+-]?\d+)){1,3})?\s*$`)
	fieldStart   = regexp.MustCompile(`^[\w-]+:`)
)

// extractMailbox extracts one message, or each message of an mbox file.
func (e *extractor) extractMailbox(body []byte, charset string) SkipReason {
	body, charset = applyByteOrderMark(body, charset)
	if !contenttype.HasMailboxSeparator(body) {
		if e.nestingDepth == 0 {
			return e.extractMessage(body, charset, false)
		}
		e.extractEnclosedMessage(body, charset, false)
		return ""
	}
	for len(body) > 0 && e.err == nil {
		line, rest := contenttype.CutLine(body)
		hasEnvelope := isEnvelopeLine(line)
		if !hasEnvelope {
			e.writeUnparsedMail(line, charset)
		}
		end := findMessageEnd(rest)
		e.extractEnclosedMessage(rest[:end], charset, hasEnvelope)
		body = rest[end:]
	}
	return ""
}

// extractEnclosedMessage writes a damaged message as plain text, since its reason would exclude the rest of the body.
func (e *extractor) extractEnclosedMessage(encoded []byte, charset string, hasEnvelope bool) {
	if e.extractMessage(encoded, charset, hasEnvelope) != "" {
		e.isPartial = true
		e.writeUnparsedMail(encoded, charset)
	}
	e.writeBreak()
}

// findMessageEnd returns the offset of the first line for which startsMessage holds, or len(mailbox).
func findMessageEnd(mailbox []byte) int {
	rest := mailbox
	for len(rest) > 0 && !startsMessage(rest) {
		_, rest = contenttype.CutLine(rest)
	}
	return len(mailbox) - len(rest)
}

// startsMessage requires a header after the separator, since not every program escapes a line of text that starts with "From".
func startsMessage(text []byte) bool {
	if !contenttype.HasMailboxSeparator(text) {
		return false
	}
	line, rest := contenttype.CutLine(text[:min(len(text), contenttype.HeadBytes)])
	return contenttype.DetectType(text) == contenttype.Mail || isEnvelopeLine(line) && fieldStart.Match(rest)
}

func isEnvelopeLine(line []byte) bool {
	return len(line) <= contenttype.HeadBytes && envelopeLine.Match(bytes.ReplaceAll(line, nonBreakingSpace, []byte(" ")))
}

// normalizeMessage undoes what editors and clipboards do to the syntax of a message: it ends each line with LF, and
// replaces the non-breaking spaces that fold a field or occur in a Content field. A message with a NUL may
// have a binary part, and is returned unchanged. The result may use buffer.
func normalizeMessage(encoded, buffer []byte) []byte {
	if bytes.IndexByte(encoded, 0) >= 0 {
		return encoded
	}
	original, normalized := encoded, buffer[:0]
	var line []byte
	for isField, isContentField := false, false; len(encoded) > 0; {
		line, encoded = contenttype.CutLine(encoded)
		if isField && bytes.HasPrefix(line, nonBreakingSpace) {
			normalized = append(normalized, ' ')
		} else if len(line) == 0 || line[0] != ' ' && line[0] != '\t' {
			name, _, hasColon := bytes.Cut(line, []byte(":"))
			isField = hasColon && bytes.IndexByte(name, ' ') < 0
			isContentField = isField && bytes.HasPrefix(bytes.ToLower(name), []byte("content-"))
		}
		if isContentField {
			line = bytes.ReplaceAll(line, nonBreakingSpace, []byte(" "))
		}
		normalized = append(append(normalized, line...), '\n')
	}
	if bytes.HasPrefix(normalized, original) && len(normalized) <= len(original)+1 {
		return original // It lacks at most the final LF. Enclosed messages then share the memory of the outermost one.
	}
	return normalized
}
