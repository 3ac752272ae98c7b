package history

import (
	"fmt"
	"regexp"
	"strings"
)

// compileGlob translates glob to a regular expression. It accepts only character classes that mean
// the same in both syntaxes, apart from "!".
func compileGlob(glob string) (*regexp.Regexp, error) {
	var expression strings.Builder
	for offset, braceDepth := 0, 0; offset < len(glob); {
		rest := glob[offset:]
		element, byteCount := regexp.QuoteMeta(rest[:1]), 1
		switch {
		case strings.HasPrefix(rest, "**/") && (offset == 0 || glob[offset-1] == '/'):
			element, byteCount = "(?:.*/)?", 3
		case strings.HasPrefix(rest, "**"):
			element, byteCount = ".*", 2
		case rest[0] == '*':
			element = "[^/]*"
		case rest[0] == '?':
			element = "[^/]"
		case rest[0] == '[' && strings.Contains(rest, "]"):
			byteCount = strings.IndexByte(rest, ']') + 1
			element = strings.Replace(rest[:byteCount], "[!", "[^/", 1)
		case rest[0] == '{':
			element, braceDepth = "(?:", braceDepth+1
		case rest[0] == ',' && braceDepth > 0:
			element = "|"
		case rest[0] == '}' && braceDepth > 0:
			element, braceDepth = ")", braceDepth-1
		case rest[0] == '\\' && len(rest) > 1:
			element, byteCount = regexp.QuoteMeta(rest[1:2]), 2
		}
		expression.WriteString(element)
		offset += byteCount
	}
	compiled, err := regexp.Compile("(?s)^" + expression.String() + "$")
	if err != nil {
		return nil, fmt.Errorf("glob %q: %w", glob, err)
	}
	return compiled, nil
}
