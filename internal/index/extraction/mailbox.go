package extraction

import (
	"bytes"
	"regexp"

	"github.com/palisade-docs/quire/internal/base/contenttype"
)

var (
	nonBreakingSpace = []byte("\u00a0")
	// datedSeparator matches a line with a time and a year, and the name of a field in the next line.
	datedSeparator = regexp.MustCompile(`^[^\r\n]*\d:\d\d[^\r\n]*\d{4}[^\r\n]*(\r*\n|\r)[\w-]+:`)
)

// extractMailbox extracts one message, or each message of an mbox file.
func (e *extractor) extractMailbox(body []byte, charset string) SkipReason {
	body, charset = applyByteOrderMark(body, charset)
	if !contenttype.HasMailboxSeparator(body) {
		if e.nestingDepth == 0 {
			return e.extractMessage(body, charset)
		}
		e.extractEnclosedMessage(body, charset)
		return ""
	}
	for len(body) > 0 && e.err == nil {
		_, body = contenttype.CutLine(body)
		end := findMessageEnd(body)
		e.extractEnclosedMessage(body[:end], charset)
		body = body[end:]
	}
	return ""
}

// extractEnclosedMessage writes a damaged message as plain text, since its reason would exclude the rest of the body.
func (e *extractor) extractEnclosedMessage(encoded []byte, charset string) {
	if e.extractMessage(encoded, charset) != "" {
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
	return contenttype.HasMailboxSeparator(text) &&
		(contenttype.DetectType(text) == contenttype.Mail || datedSeparator.Match(text[:min(len(text), contenttype.HeadBytes)]))
}

// normalizeMessage undoes what editors and clipboards do to the syntax of a message: it ends each line with LF, and
// replaces the non-breaking spaces that fold a field or occur in a Content field. A message with a NUL may
// have a binary part, and is returned unchanged.
func normalizeMessage(encoded []byte) []byte {
	if bytes.IndexByte(encoded, 0) >= 0 {
		return encoded
	}
	normalized := make([]byte, 0, len(encoded)+1)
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
	return normalized
}
