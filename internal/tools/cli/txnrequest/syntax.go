package txnrequest

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strings"
	"unicode/utf8"
)

// explainSyntaxError names the cause of the mistakes that editors and people commonly make. offset
// is that of the byte that the parser refused.
func explainSyntaxError(input []byte, offset int, err *json.SyntaxError) string {
	character, _ := utf8.DecodeRune(input[offset:])
	switch message := err.Error(); {
	case strings.Contains(message, "unexpected end"):
		return message + "; a closing quote, bracket or brace is missing"
	case character == 0:
		return "found a NUL byte, as in UTF-16 without a byte order mark or UTF-32; save the request as UTF-8"
	case strings.Contains(message, "escape"):
		return `invalid escape sequence; write a backslash as \\, or use / in a path`
	case strings.Contains(message, "in string literal"):
		return `a string contains a control character; write a line break as \n and a tab as \t, or add the closing quote`
	case character == '`':
		return "remove the Markdown code fence"
	case character == '/' || character == '#':
		return "JSON does not allow comments"
	case strings.ContainsRune("'‘’“”„", character):
		return "found the quote " + string(character) + `; JSON needs the straight double quote "`
	case character >= utf8.RuneSelf:
		return fmt.Sprintf("unexpected character %#U outside a string", character)
	case (character == '}' || character == ']') && bytes.HasSuffix(bytes.TrimSpace(input[:offset]), []byte(",")):
		return "remove the trailing comma before " + string(character)
	case character == '{' && strings.Contains(message, "after top-level value"):
		return `a second request follows; send one at a time, or join their "writes"`
	default:
		return message
	}
}
