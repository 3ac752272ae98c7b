package chaos

import (
	"strings"

	"github.com/palisade-docs/quire/internal/testing/history"
)

// word is a spelling with the terms that the documented tokenizer must make of it.
type word struct{ spelling, terms string }

// vocabulary begins with the most frequent words.
var vocabulary = [...]word{
	{"the", "the"}, {"The", "the"}, {"budget", "budget"}, {"BUDGET", "budget"}, {"report", "report"}, {"Reports", "reports"},
	{"reporting", "reporting"}, {"annual", "annual"}, {"2026", "2026"}, {"3.14", "3 14"}, {"e-mail", "e mail"}, {"mail", "mail"},
	{"Straße", "strasse"}, {"STRASSE", "strasse"}, {"München", "munchen"}, {"Mu\u0308nchen", "munchen"}, {"Münze", "munze"},
	{"Бюджет", "бюджет"}, {"бюджета", "бюджета"}, {"ОТЧЁТ", "отчет"}, {"ΟΔΟΣ", "οδοσ"}, {"οδος", "οδοσ"},
	{"東京", "東 京"}, {"京都", "京 都"}, {"東京の予算", "東 京 の 予 算"}, {"年度预算", "年 度 预 算"}, {"报告", "报 告"},
	{"ＢＵＤＧＥＴ", "budget"}, {"ﬁnal", "final"}, {"final", "final"}, {"ميزانية", "ميزانية"}, {"보고서", "보고서"},
}

var separators = [...]string{" ", " ", " ", ", ", ". ", "\n", " — "}

// chooseWord prefers the start of the vocabulary.
func (g *generator) chooseWord() word { return vocabulary[g.IntN(1+g.IntN(len(vocabulary)))] }

// generateTextPut returns a put of at least size bytes of words. It uses only some of the vocabulary,
// so that long bodies differ in the words that they contain.
func (g *generator) generateTextPut(key string, size int) Write {
	words := make([]word, 1+g.IntN(12))
	for index := range words {
		words[index] = g.chooseWord()
	}
	var body []byte
	var terms []string
	for len(body) < size {
		next := words[g.IntN(len(words))]
		body = append(append(body, next.spelling...), separators[g.IntN(len(separators))]...)
		terms = append(terms, next.terms)
	}
	// A quarter of the bodies are documents, which pass through the extractor and the tenants' queues.
	if len(body)%4 == 3 {
		body = append([]byte("<html>"), body...)
	}
	put := NewTextPut(key, string(body), strings.Join(terms, " "))
	if g.drawPercent(50) {
		put.ContentType = "" // The server detects it.
	}
	return put
}

// chooseTextQuery returns a query of at most the given depth, and its meaning.
func (g *generator) chooseTextQuery(depth int) (string, *history.Expression) {
	if depth == 0 || g.drawPercent(35) {
		return g.choosePhrase()
	}
	left, leftExpression := g.chooseTextQuery(depth - 1)
	right, rightExpression := g.chooseTextQuery(depth - 1)
	expression := &history.Expression{Operator: history.OperatorAnd, Operands: []*history.Expression{leftExpression, rightExpression}}
	switch draw := g.IntN(100); {
	case draw < 15:
		return "(NOT " + left + ")", &history.Expression{Operator: history.OperatorNot, Operands: expression.Operands[:1]}
	case draw < 35:
		expression.Operands[1] = &history.Expression{Operator: history.OperatorNot, Operands: []*history.Expression{rightExpression}}
		return "(" + left + " NOT " + right + ")", expression
	case draw < 70:
		expression.Operator = history.OperatorOr
		return "(" + left + " OR " + right + ")", expression
	default:
		return "(" + left + []string{" ", " AND "}[g.IntN(2)] + right + ")", expression
	}
}

// choosePhrase returns a word, the prefix of a term, or a quoted phrase.
func (g *generator) choosePhrase() (string, *history.Expression) {
	chosen := vocabulary[g.IntN(len(vocabulary))]
	phrase := &history.Expression{Operator: history.OperatorPhrase, Terms: strings.Fields(chosen.terms)}
	switch draw := g.IntN(100); {
	case draw < 20 && chosen.terms != "3.14":
		characters := []rune(phrase.Terms[0])
		phrase.Terms, phrase.IsPrefix = []string{string(characters[:1+g.IntN(len(characters))])}, true
		return phrase.Terms[0] + "*", phrase
	case draw < 50:
		first, second := g.chooseWord(), g.chooseWord()
		phrase.Terms = strings.Fields(first.terms + " " + second.terms)
		return `"` + first.spelling + " " + second.spelling + `"`, phrase
	default:
		return chosen.spelling, phrase
	}
}
