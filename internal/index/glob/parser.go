package glob

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// parser translates a glob to a regular expression.
type parser struct {
	text   string
	offset int
}

// sequence is a parsed pattern or brace alternative.
type sequence struct {
	expression string
	// literals are the possibly empty texts before, between and after the wildcards and braces.
	literals          []string
	braceRequirements []Requirement
	// endsWithSegmentStar is set if the last wildcard is "*" or "**" at the start of a segment.
	endsWithSegmentStar bool
	// namePrefix starts the part of every match after its last "/".
	namePrefix string
}

// parsePattern parses text before any expansion, so that the offset of a syntax error refers to text.
func parsePattern(text string) (sequence, error) {
	parsed, err := (&parser{text: text}).parseSequence(0, true)
	if err != nil {
		return sequence{}, err
	}
	expanded, err := expandGlobstarBraces(text)
	if err != nil || expanded == text {
		return parsed, err
	}
	return (&parser{text: expanded}).parseSequence(0, true)
}

func (p *parser) newSyntaxError(offset int, problem string) error {
	return errcode.New(errcode.InvalidArgument, "path pattern %.80q: %s at byte %d", p.text, problem, offset)
}

func (p *parser) consumePrefix(prefix string) bool {
	hasPrefix := strings.HasPrefix(p.text[p.offset:], prefix)
	if hasPrefix {
		p.offset += len(prefix)
	}
	return hasPrefix
}

// parseSequence parses to the end of the text or, inside braces, of the alternative.
func (p *parser) parseSequence(braceDepth int, isSegmentStart bool) (sequence, error) {
	var parsed sequence
	var expression, literal strings.Builder
	isLiteralAtSegmentStart := isSegmentStart
	finishLiteral := func() {
		if index := strings.LastIndexByte(literal.String(), '/'); index >= 0 || isLiteralAtSegmentStart {
			parsed.namePrefix = literal.String()[index+1:]
		}
		parsed.literals = append(parsed.literals, literal.String())
		expression.WriteString(regexp.QuoteMeta(literal.String()))
		literal.Reset()
	}
	for p.offset < len(p.text) && (braceDepth == 0 || p.text[p.offset] != ',' && p.text[p.offset] != '}') {
		var element string
		var err error
		isSegmentStar := isSegmentStart && p.text[p.offset] == '*'
		switch p.text[p.offset] {
		case '*':
			element, isSegmentStart = p.parseStars(isSegmentStart)
		case '?':
			p.offset++
			element, isSegmentStart = "[^/]", false
		case '[':
			element, err = p.parseClass()
			isSegmentStart = false
		case '{':
			var requirement Requirement
			if element, requirement, err = p.parseBraces(braceDepth+1, isSegmentStart); requirement != nil {
				parsed.braceRequirements = append(parsed.braceRequirements, requirement)
			}
			isSegmentStart = false
		default:
			var character rune
			character, err = p.parseCharacter()
			literal.WriteRune(character)
			isSegmentStart = character == '/'
		}
		if err != nil {
			return sequence{}, err
		}
		if element != "" {
			finishLiteral()
			expression.WriteString(element)
			parsed.endsWithSegmentStar = isSegmentStar && !isSegmentStart
			// Only "*", "?" and classes translate to a class, and no class matches "/".
			if isLiteralAtSegmentStart = isSegmentStart; element[0] != '[' {
				parsed.namePrefix = ""
			}
		}
	}
	finishLiteral()
	parsed.expression = expression.String()
	return parsed, nil
}

// parseCharacter parses one possibly escaped character. At least one byte remains.
func (p *parser) parseCharacter() (rune, error) {
	if p.consumePrefix(`\`) && p.offset == len(p.text) {
		return 0, p.newSyntaxError(p.offset-1, "backslash without a following character")
	}
	character, length := utf8.DecodeRuneInString(p.text[p.offset:])
	p.offset += length
	return character, nil
}

// parseStars treats more than two stars as two.
func (p *parser) parseStars(isSegmentStart bool) (expression string, endsSegment bool) {
	starCount := 0
	for p.consumePrefix("*") {
		starCount++
	}
	switch {
	case starCount == 1:
		return "[^/]*", false
	case isSegmentStart && p.consumePrefix("/"):
		return "(?:.*/)?", true
	}
	return ".*", false
}

func (p *parser) parseClass() (string, error) {
	start := p.offset
	p.offset++
	isNegated := p.consumePrefix("!") || p.consumePrefix("^")
	var ranges strings.Builder
	appendRange := func(low, high rune) {
		if low <= high {
			fmt.Fprintf(&ranges, `\x{%x}-\x{%x}`, low, high)
		}
	}
	for !p.consumePrefix("]") {
		if p.offset == len(p.text) {
			return "", p.newSyntaxError(start, `"[" without "]"`)
		}
		rangeOffset := p.offset
		low, err := p.parseCharacter()
		high := low
		if rest := p.text[p.offset:]; err == nil && len(rest) > 1 && rest[0] == '-' && rest[1] != ']' {
			p.offset++
			high, err = p.parseCharacter()
		}
		if err != nil {
			return "", err
		}
		if high < low {
			return "", p.newSyntaxError(rangeOffset, "descending character range")
		}
		appendRange(low, min(high, '/'-1))
		appendRange(max(low, '/'+1), high)
	}
	switch {
	case ranges.Len() == 0:
		return "", p.newSyntaxError(start, `character class without a character other than "/"`)
	case isNegated:
		return "[^/" + ranges.String() + "]", nil
	}
	return "[" + ranges.String() + "]", nil
}

// parseBraces returns a nil Requirement if some alternative has no literal.
func (p *parser) parseBraces(braceDepth int, isSegmentStart bool) (string, Requirement, error) {
	start := p.offset
	if braceDepth > MaxBraceDepth {
		return "", nil, errcode.New(errcode.TooLarge, "path pattern %.80q nests braces deeper than %d at byte %d", p.text, MaxBraceDepth, start)
	}
	p.offset++
	var expressions []string
	var requirement Requirement
	for hasNext := true; hasNext; hasNext = p.consumePrefix(",") {
		alternative, err := p.parseSequence(braceDepth, isSegmentStart)
		if err != nil {
			return "", nil, err
		}
		expressions = append(expressions, alternative.expression)
		if fragments := splitLiterals(alternative.literals); len(fragments) > 0 {
			requirement = append(requirement, slices.MaxFunc(fragments, func(a, b []byte) int { return len(a) - len(b) }))
		}
	}
	if !p.consumePrefix("}") {
		return "", nil, p.newSyntaxError(start, `"{" without "}"`)
	}
	if len(requirement) < len(expressions) {
		requirement = nil
	}
	return "(?:" + strings.Join(expressions, "|") + ")", requirement, nil
}

// splitLiterals returns the non-empty parts of literals between slashes.
func splitLiterals(literals []string) [][]byte {
	return bytes.FieldsFunc([]byte(strings.Join(literals, "/")), func(character rune) bool { return character == '/' })
}
