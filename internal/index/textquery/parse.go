package textquery

import (
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/analysis"
)

// Limits of a query. Parse refuses a larger one with errcode.TooLarge.
const (
	MaxQueryBytes = 4096
	// MaxDepth bounds the nesting of parentheses and NOT operators.
	MaxDepth = 32
	// MaxClauses bounds the words and phrases.
	MaxClauses = 64
	// MaxClauseTerms bounds the terms of one word or phrase.
	MaxClauseTerms = 64
)

// filterSyntax matches the start of name:value. It does not match a time, a URL, a Windows path, "std::sort" or a final colon.
var filterSyntax = regexp.MustCompile(`^\+?([A-Za-z][\pL\pN_.-]*):(?:[^\s\pZ:/\\)]|/[^/])`)

// lexeme is an operator, a parenthesis, a clause, or the end of the query.
type lexeme struct {
	offset int
	// symbol is empty for a clause and for the end.
	symbol string
	clause *clause
}

// Parse parses this grammar, or returns errcode.InvalidArgument with a byte offset:
//
//	or     = and {"OR" and}
//	and    = unary {["AND"] unary}
//	unary  = ("NOT" | "-") unary | "(" or ")" | clause
//	clause = (word | '"' phrase '"') ["*"]
func Parse(text string) (*Query, error) {
	if len(text) > MaxQueryBytes {
		return nil, errcode.New(errcode.TooLarge, "text query has %d bytes; the limit is %d", len(text), MaxQueryBytes)
	}
	for offset, character := range text {
		if character == utf8.RuneError && !strings.HasPrefix(text[offset:], "\ufffd") {
			return nil, newSyntaxError(offset, "invalid UTF-8")
		}
	}
	lexemes, err := splitLexemes(text)
	if err != nil {
		return nil, err
	}
	p := parser{lexemes: lexemes}
	if p.query.root, err = p.parseOr(0, true); err != nil {
		return nil, err
	}
	if len(p.lexemes) > 1 {
		return nil, newSyntaxError(p.lexemes[0].offset, "unmatched closing parenthesis")
	}
	return &p.query, nil
}

func newSyntaxError(offset int, format string, arguments ...any) error {
	return errcode.New(errcode.InvalidArgument, "text query at position %d: %s", offset, fmt.Sprintf(format, arguments...))
}

// isQuote accepts every mark at both ends of a phrase, since languages pair them differently.
func isQuote(character rune) bool { return strings.ContainsRune(`"“”„‟«»＂`, character) }

func isWordEnd(character rune) bool {
	return unicode.IsSpace(character) || strings.ContainsRune(`()*`, character)
}

func isDelimiter(character rune) bool { return isWordEnd(character) || isQuote(character) }

func isAlphanumeric(character rune) bool {
	return unicode.IsLetter(character) || unicode.IsNumber(character)
}

// cutAtQuote is strings.Cut at the first quotation mark.
func cutAtQuote(text string) (before, after string, isFound bool) {
	index := strings.IndexFunc(text, isQuote)
	if index < 0 {
		return text, "", false
	}
	_, size := utf8.DecodeRuneInString(text[index:])
	return text[:index], text[index+size:], true
}

// findWordEnd returns the length of the unquoted word that starts text. A quotation mark in it is
// punctuation, as in 5", unless it starts a phrase that has a closing mark.
func findWordEnd(text string) int {
	var previous rune
	for index, character := range text {
		rest := text[index+utf8.RuneLen(character):]
		following, _ := utf8.DecodeRuneInString(rest)
		if isWordEnd(character) || isQuote(character) && !unicode.IsNumber(previous) && isAlphanumeric(following) && strings.ContainsFunc(rest, isQuote) {
			return index
		}
		previous = character
	}
	return len(text)
}

// startsWithNegation reports whether text starts with a minus sign that is attached to an operand.
func startsWithNegation(text string) bool {
	following, _ := utf8.DecodeRuneInString(text[1:])
	return text[0] == '-' && (isAlphanumeric(following) || isQuote(following) || following == '(')
}

func splitLexemes(text string) ([]lexeme, error) {
	var lexemes []lexeme
	clauseCount := 0
	for rest := text; ; {
		rest = strings.TrimLeftFunc(rest, unicode.IsSpace)
		next := lexeme{offset: len(text) - len(rest)}
		if rest == "" {
			return append(lexemes, next), nil
		}
		var err error
		if rest, err = next.scanText(rest); err != nil {
			return nil, err
		}
		if next.clause != nil {
			if clauseCount++; clauseCount > MaxClauses {
				return nil, errcode.New(errcode.TooLarge, "text query has more than %d words and phrases", MaxClauses)
			}
		}
		if next.clause != nil || next.symbol != "" {
			lexemes = append(lexemes, next)
		}
	}
}

// scanText fills the lexeme from the start of text and returns the rest. It leaves the lexeme
// empty for punctuation that stands alone.
func (l *lexeme) scanText(text string) (rest string, err error) {
	var content string
	first, firstSize := utf8.DecodeRuneInString(text)
	isQuoted := isQuote(first)
	switch {
	case startsWithNegation(text):
		l.symbol = "NOT"
		return text[1:], nil
	case text[0] == '(' || text[0] == ')':
		l.symbol = text[:1]
		return text[1:], nil
	case isQuoted:
		var isClosed bool
		if content, rest, isClosed = cutAtQuote(text[firstSize:]); !isClosed {
			return "", newSyntaxError(l.offset, "the phrase has no closing quotation mark")
		}
	default:
		end := findWordEnd(text)
		content, rest = text[:end], text[end:]
		if match := filterSyntax.FindStringSubmatch(text); match != nil {
			return "", newSyntaxError(l.offset, `the filter %s: is not supported in the query; use the filter options of the search. To search for the text itself, put it in quotation marks: "%s"`,
				match[1], strings.Join(strings.FieldsFunc(content, isQuote), " "))
		}
	}
	rest, isPrefix := strings.CutPrefix(rest, "*")
	if following, size := utf8.DecodeRuneInString(rest); isPrefix && size > 0 && !isDelimiter(following) {
		return "", newSyntaxError(l.offset+len(text)-len(rest)-1, "* is allowed only at the end of a word")
	}
	if !isQuoted && !isPrefix && (content == "AND" || content == "OR" || content == "NOT") {
		l.symbol = content
		return rest, nil
	}
	switch terms := analysis.ListNameTerms([]byte(content)); {
	case len(terms) > MaxClauseTerms:
		return "", errcode.New(errcode.TooLarge, "text query at position %d: the phrase has %d terms; the limit is %d", l.offset, len(terms), MaxClauseTerms)
	case isPrefix && len(terms) > 0 && len(terms[len(terms)-1]) > analysis.MaxLiteralTermBytes:
		return "", errcode.New(errcode.TooLarge, "text query at position %d: the prefix has more than %d bytes; shorten it or remove the *", l.offset, analysis.MaxLiteralTermBytes)
	case len(terms) > 0:
		l.clause = &clause{terms: terms, isPrefix: isPrefix, scoringIndex: -1}
	case isQuoted || isPrefix:
		return "", newSyntaxError(l.offset, "a phrase or a prefix needs a letter or a digit")
	}
	return rest, nil
}

type parser struct {
	// lexemes holds the unread input. Its last element, the end, is never consumed.
	lexemes []lexeme
	query   Query
}

func (p *parser) acceptSymbol(symbol string) bool {
	if p.lexemes[0].symbol != symbol {
		return false
	}
	p.lexemes = p.lexemes[1:]
	return true
}

func (p *parser) parseOr(depth int, isScoring bool) (*node, error) {
	var children []*node
	for len(children) == 0 || p.acceptSymbol("OR") {
		child, err := p.parseAnd(depth, isScoring)
		if err != nil {
			return nil, err
		}
		children = append(children, child)
	}
	return combineNodes(operatorOr, children), nil
}

func (p *parser) parseAnd(depth int, isScoring bool) (*node, error) {
	var children []*node
	for len(children) == 0 || p.acceptSymbol("AND") || p.lexemes[0].clause != nil || p.lexemes[0].symbol == "NOT" || p.lexemes[0].symbol == "(" {
		child, err := p.parseUnary(depth, isScoring)
		if err != nil {
			return nil, err
		}
		children = append(children, child)
	}
	return combineNodes(operatorAnd, children), nil
}

func combineNodes(operator operator, children []*node) *node {
	if len(children) == 1 {
		return children[0]
	}
	return &node{operator: operator, children: children}
}

func (p *parser) parseUnary(depth int, isScoring bool) (*node, error) {
	next := p.lexemes[0]
	switch {
	case depth > MaxDepth:
		return nil, errcode.New(errcode.TooLarge, "text query at position %d: nesting exceeds %d levels", next.offset, MaxDepth)
	case next.clause != nil:
		p.lexemes = p.lexemes[1:]
		if isScoring {
			next.clause.scoringIndex = len(p.query.scoringClauses)
			p.query.scoringClauses = append(p.query.scoringClauses, next.clause)
		} else {
			p.query.negatedClauses = append(p.query.negatedClauses, next.clause)
		}
		return &node{clause: next.clause}, nil
	case p.acceptSymbol("NOT"):
		child, err := p.parseUnary(depth+1, !isScoring)
		return &node{operator: operatorNot, children: []*node{child}}, err
	case p.acceptSymbol("("):
		child, err := p.parseOr(depth+1, isScoring)
		if err == nil && !p.acceptSymbol(")") {
			err = newSyntaxError(next.offset, "unmatched opening parenthesis")
		}
		return child, err
	case next.symbol == "":
		return nil, newSyntaxError(next.offset, "expected a word, a phrase, NOT or (, found the end of the query")
	}
	return nil, newSyntaxError(next.offset, "expected a word, a phrase, NOT or (, found %s", next.symbol)
}
