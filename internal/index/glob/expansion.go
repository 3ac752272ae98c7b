package glob

import (
	"regexp"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// maxExpandedBytes bounds the alternatives that expandGlobstarBraces generates.
const maxExpandedBytes = 4 * MaxPatternBytes

// tokenSyntax matches a run of stars, a character class or a possibly escaped character of a valid pattern.
var tokenSyntax = regexp.MustCompile(`(?s)\*+|\[(?:\\.|[^\]\\])*\]|\\.|.`)

func isGlobstar(token string) bool   { return strings.HasPrefix(token, "**") }
func isBraceToken(token string) bool { return token == "{" || token == "," || token == "}" }

// splitTokens escapes each "," and "}" outside braces, so that isBraceToken holds only for syntax.
func splitTokens(text string) []string {
	tokens, braceDepth := tokenSyntax.FindAllString(text, -1), 0
	for index, token := range tokens {
		switch {
		case token == "{":
			braceDepth++
		case isBraceToken(token) && braceDepth == 0:
			tokens[index] = `\` + token
		case token == "}":
			braceDepth--
		}
	}
	return tokens
}

// hasGlobstarAtBrace reports whether the alternative that is chosen may decide if a "**" is a whole segment.
func hasGlobstarAtBrace(tokens []string) bool {
	for index := range len(tokens) - 1 {
		if isGlobstar(tokens[index]) && slices.Contains(tokens[index:], "/") && (isBraceToken(tokens[index+1]) || index > 0 && isBraceToken(tokens[index-1])) {
			return true
		}
	}
	return false
}

// expandGlobstarBraces returns a pattern equivalent to the valid pattern text, in which no brace separates a "**"
// from the slashes around it. The parser recognizes "**/" only within one alternative.
func expandGlobstarBraces(text string) (string, error) {
	if !strings.Contains(text, "**") || !strings.Contains(text, "{") {
		return text, nil
	}
	tokens := splitTokens(text)
	if !hasGlobstarAtBrace(tokens) {
		return text, nil
	}
	// The tokens outside [start, end) keep the literal prefix and suffix of the pattern.
	start, end := slices.Index(tokens, "{"), len(tokens)
	if start > 0 && isGlobstar(tokens[start-1]) {
		start--
	}
	for tokens[end-1] != "}" {
		end--
	}
	for end < len(tokens) && (isGlobstar(tokens[end]) || tokens[end] == "/") {
		end++
	}
	alternatives, _, isWithinLimit := expandSequence(tokens[start:end])
	if !isWithinLimit {
		return "", errcode.New(errcode.TooLarge, `path pattern %.80q has "**" next to a brace, and its alternatives expand to over %d bytes; `+
			`write "/**/" outside the braces or within one alternative`, text, maxExpandedBytes)
	}
	return strings.Join(tokens[:start], "") + "{" + strings.Join(alternatives, ",") + "}" + strings.Join(tokens[end:], ""), nil
}

// expandSequence returns the patterns without braces for the tokens up to the end of the current alternative, and the other tokens.
func expandSequence(tokens []string) (patterns, rest []string, isWithinLimit bool) {
	patterns = []string{""}
	for len(tokens) > 0 && tokens[0] != "," && tokens[0] != "}" {
		suffixes := tokens[:1]
		if tokens[0] == "{" {
			for suffixes = nil; tokens[0] != "}"; {
				var alternatives []string
				if alternatives, tokens, isWithinLimit = expandSequence(tokens[1:]); !isWithinLimit || len(suffixes) > maxExpandedBytes {
					return nil, nil, false
				}
				suffixes = append(suffixes, alternatives...)
			}
		}
		var extended []string
		byteCount := 0
		for _, prefix := range patterns {
			for _, suffix := range suffixes {
				if strings.HasSuffix(prefix, "*") && strings.HasPrefix(suffix, "*") {
					suffix = "{}" + suffix // Two wildcards must not merge into "**".
				}
				if byteCount += len(prefix) + len(suffix) + len(","); byteCount > maxExpandedBytes {
					return nil, nil, false
				}
				extended = append(extended, prefix+suffix)
			}
		}
		patterns, tokens = extended, tokens[1:]
	}
	return patterns, tokens, true
}
