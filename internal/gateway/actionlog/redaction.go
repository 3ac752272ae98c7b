package actionlog

import (
	"regexp"

	"github.com/palisade-docs/quire/internal/rpc/auth"
)

const redactedText = "(redacted)"

// tokenFieldPattern matches a JSON field that should hold an access key id. The text may end within it.
var tokenFieldPattern = regexp.MustCompile(`("(?:access_key_id|replaces)":")((?:[^"\\]|\\.)*)`)

// redactSecrets removes from the JSON of a request the secrets that a caller has passed by mistake.
func redactSecrets(request string) string {
	request = tokenFieldPattern.ReplaceAllStringFunc(request, func(field string) string {
		if match := tokenFieldPattern.FindStringSubmatch(field); !auth.IsAccessKeyID(match[2]) {
			return match[1] + redactedText
		}
		return field
	})
	return auth.TokenSecretPattern.ReplaceAllLiteralString(request, redactedText)
}
