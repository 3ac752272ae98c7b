package contenttype

import (
	"bytes"
	"regexp"
	"slices"
)

var mailFieldNames = []string{
	"from", "received", "return-path", "delivered-to", "mime-version", "message-id", "dkim-signature", "arc-seal", "x-mozilla-status", "content-transfer-encoding",
}

// CutLine splits text at its first line end: LF, CR, CRLF, or the CRCRLF that a second conversion to CRLF leaves.
func CutLine(text []byte) (line, rest []byte) {
	end := bytes.IndexAny(text, "\r\n")
	if end < 0 {
		return text, nil
	}
	for _, lineEnd := range []string{"\r\r\n", "\r\n"} {
		if rest, isFound := bytes.CutPrefix(text[end:], []byte(lineEnd)); isFound {
			return text[:end], rest
		}
	}
	return text[:end], text[end+1:]
}

func hasLeadingBlank(text []byte) bool {
	return len(text) > 0 && (text[0] == ' ' || text[0] == '\t') || bytes.HasPrefix(text, []byte("\u00a0"))
}

// HasMailboxSeparator reports whether text starts like the line that precedes each message of an mbox file.
func HasMailboxSeparator(text []byte) bool {
	rest, isFound := bytes.CutPrefix(text, []byte("From"))
	return isFound && hasLeadingBlank(rest)
}

// hasMailHeader reports whether head starts with at least two header fields, one of them specific to mail.
// If isTruncated and the header continues beyond head, a recipient field is sufficient.
// After an mbox separator, a malformed line may follow the fields.
func hasMailHeader(head []byte, isTruncated bool) bool {
	isMailbox := HasMailboxSeparator(head)
	if isMailbox {
		_, head = CutLine(head)
	}
	fieldCount, hasMailField, hasRecipientField := 0, false, false
	for ; len(head) > 0; _, head = CutLine(head) {
		if isContinuation := fieldCount > 0 && hasLeadingBlank(head); isContinuation {
			continue
		}
		nameBytes := findFieldNameEnd(head)
		if nameBytes < 0 {
			break
		}
		if nameBytes == 0 || head[nameBytes] != ':' {
			return hasMailField && fieldCount > 1 && (isMailbox || head[0] == '\r' || head[0] == '\n')
		}
		fieldCount++
		hasRecipientField = hasRecipientField || bytes.HasPrefix(head, []byte("To:")) || bytes.HasPrefix(head, []byte("Cc:"))
		hasMailField = hasMailField || containsFieldName(mailFieldNames, head[:nameBytes])
	}
	return hasMailField && fieldCount > 1 || isTruncated && (hasMailField || hasRecipientField)
}

func findFieldNameEnd(text []byte) int {
	return slices.IndexFunc(text, func(value byte) bool { return value <= ' ' || value > '~' || value == ':' })
}

func containsFieldName(names []string, name []byte) bool {
	return slices.ContainsFunc(names, func(candidate string) bool { return bytes.EqualFold(name, []byte(candidate)) })
}

// multipartField is the only field specific to mail in some drafts.
var multipartField = regexp.MustCompile(`^(?i)content-type:\s*multipart/(alternative|mixed|related)\b`)

// MaxMailHeadBytes is the length of the start of a body that HasLongMailHeader reads.
const MaxMailHeadBytes = 64 << 10

// HasLongMailHeader recognizes the mail that DetectType misses, since its first HeadBytes have only other fields. Logs
// and YAML also consist of fields, so it requires an empty line after a field specific to mail and one further
// indicator: a different such field, a recipient, a subject or an mbox separator.
// After an mbox separator, a malformed line may follow the fields, as in hasMailHeader.
func HasLongMailHeader(body []byte) bool {
	head := decodeHead(body[:min(len(body), MaxMailHeadBytes)])
	isMailbox := HasMailboxSeparator(head)
	hasIndicator, fieldCount := isMailbox, 0
	if isMailbox {
		_, head = CutLine(head)
	}
	var name, mailFieldName []byte
	for ; len(head) > 0; _, head = CutLine(head) {
		if name != nil && hasLeadingBlank(head) {
			continue
		}
		nameBytes := findFieldNameEnd(head)
		if nameBytes <= 0 || head[nameBytes] != ':' {
			return mailFieldName != nil && hasIndicator && (head[0] == '\r' || head[0] == '\n')
		}
		if name = head[:nameBytes]; containsFieldName(mailFieldNames, name) || multipartField.Match(head) {
			hasIndicator, mailFieldName = hasIndicator || mailFieldName != nil && !bytes.EqualFold(name, mailFieldName), name
		}
		hasIndicator = hasIndicator || string(name) == "To" || string(name) == "Subject"
		if fieldCount++; isMailbox && mailFieldName != nil && fieldCount > 1 {
			return true
		}
	}
	return false
}
