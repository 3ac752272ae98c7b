package contenttype

import (
	"mime"
	"strings"
	"unicode"
)

// EncodeHeaderValue applies RFC 2047 to a stored type or metadata value with control characters, which
// would make an HTTP response unparsable.
func EncodeHeaderValue(value string) string {
	if strings.ContainsFunc(value, unicode.IsControl) {
		return mime.BEncoding.Encode("UTF-8", value)
	}
	return value
}
