package contenttype

import (
	"bytes"
	"slices"
)

var mailFieldNames = []string{
	"from", "received", "return-path", "delivered-to", "mime-version", "message-id", "dkim-signature", "arc-seal", "x-mozilla-status", "content-transfer-encoding",
}

// commonFieldPrefixes start the other fields that may fill the head of a message. They are case-sensitive,
// since YAML has keys such as "references" and "x-defaults".
var commonFieldPrefixes = []string{"X-", "References:", "Subject:", "Date:", "Sender:", "Bcc:", "BCC:", "CC:", "TO:", "Comments:", "Keywords:", "Face:", "List-", "Content-"}

// specificFieldPrefixes are like commonFieldPrefixes, but match in any case.
var specificFieldPrefixes = []string{
	"references: <", "in-reply-to:", "reply-to:", "resent-", "received-spf:", "authentication-results", "arc-message-", "arc-authentication-", "thread-index:", "thread-topic:",
	"autocrypt", "domainkey-", "dkim-", "ironport-", "feedback-id:", "list-unsubscribe", "msip_labels:", "x-ms-", "x-microsoft-", "x-forefront-", "x-gm-", "x-spam-",
}

func startsWithCommonField(text []byte) bool {
	return slices.ContainsFunc(commonFieldPrefixes, func(prefix string) bool { return bytes.HasPrefix(text, []byte(prefix)) }) ||
		slices.ContainsFunc(specificFieldPrefixes, func(prefix string) bool { return bytes.EqualFold(text[:min(len(text), len(prefix))], []byte(prefix)) })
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
// If isTruncated and the header continues beyond head, a recipient field is sufficient, as are common fields in half of head.
// After an mbox separator, a malformed line may follow the fields.
func hasMailHeader(head []byte, isTruncated bool) bool {
	isMailbox := HasMailboxSeparator(head)
	if isMailbox {
		_, head = CutLine(head)
	}
	fieldCount, hasMailField, hasRecipientField := 0, false, false
	headBytes, commonFieldBytes, isCommonField := len(head), 0, false
	skipLine := func() {
		_, rest := CutLine(head)
		if isCommonField {
			commonFieldBytes += len(head) - len(rest)
		}
		head = rest
	}
	for ; len(head) > 0; skipLine() {
		if isContinuation := fieldCount > 0 && hasLeadingBlank(head); isContinuation {
			continue
		}
		nameBytes := slices.IndexFunc(head, func(value byte) bool { return value <= ' ' || value > '~' || value == ':' })
		if nameBytes < 0 {
			break
		}
		if nameBytes == 0 || head[nameBytes] != ':' {
			return hasMailField && fieldCount > 1 && (isMailbox || head[0] == '\r' || head[0] == '\n')
		}
		fieldCount++
		isCommonField = startsWithCommonField(head)
		hasRecipientField = hasRecipientField || bytes.HasPrefix(head, []byte("To:")) || bytes.HasPrefix(head, []byte("Cc:"))
		hasMailField = hasMailField || slices.ContainsFunc(mailFieldNames, func(name string) bool { return bytes.EqualFold(head[:nameBytes], []byte(name)) })
	}
	return hasMailField && fieldCount > 1 || isTruncated && (hasMailField || hasRecipientField || commonFieldBytes > headBytes/2)
}
