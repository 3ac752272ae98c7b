package history

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// The parameters of BM25.
const (
	bm25K1 = 1.2
	bm25B  = 0.75
)

// Operator is the type of an Expression.
type Operator string

// The operators.
const (
	// OperatorPhrase matches Terms at consecutive positions. A word is a phrase of one term.
	OperatorPhrase Operator = "phrase"
	OperatorAnd    Operator = "and"
	OperatorOr     Operator = "or"
	// OperatorNot has one operand.
	OperatorNot Operator = "not"
)

// Expression is a text query over terms. The recorder states the terms of queries and bodies, so the
// checker shares neither a parser nor a tokenizer with the server.
type Expression struct {
	Operator Operator `json:"operator"`
	Terms    []string `json:"terms,omitempty"`
	// IsPrefix makes the last of Terms match every term that starts with it.
	IsPrefix bool          `json:"is_prefix,omitempty"`
	Operands []*Expression `json:"operands,omitempty"`
}

func (e *Expression) validateFields() error {
	switch {
	case e == nil:
		return errors.New("a text search lacks an expression")
	case e.Operator == OperatorPhrase && len(e.Terms) > 0:
	case e.Operator == OperatorAnd || e.Operator == OperatorOr || e.Operator == OperatorNot && len(e.Operands) == 1:
	default:
		return fmt.Errorf("expression has operator %q with %d terms and %d operands", e.Operator, len(e.Terms), len(e.Operands))
	}
	for _, operand := range e.Operands {
		if err := operand.validateFields(); err != nil {
			return err
		}
	}
	return nil
}

// countOccurrences returns the number of positions of terms at which the phrase e starts.
func (e *Expression) countOccurrences(terms []string) (count int) {
	last := len(e.Terms) - 1
	for end := last; end < len(terms); end++ {
		isLastEqual := terms[end] == e.Terms[last] || e.IsPrefix && strings.HasPrefix(terms[end], e.Terms[last])
		if isLastEqual && slices.Equal(terms[end-last:end], e.Terms[:last]) {
			count++
		}
	}
	return count
}

// listNameTerms returns the terms of the last segment of key, in which only ASCII letters and digits form words.
func listNameTerms(key string) []string {
	return strings.FieldsFunc(strings.ToLower(key[strings.LastIndexByte(key, '/')+1:]), func(character rune) bool {
		return (character < 'a' || character > 'z') && (character < '0' || character > '9')
	})
}

func (e *Expression) matchesTerms(terms, nameTerms []string) bool {
	switch e.Operator {
	case OperatorPhrase:
		return e.countOccurrences(terms) > 0 || e.countOccurrences(nameTerms) > 0
	case OperatorNot:
		return !e.Operands[0].matchesTerms(terms, nameTerms)
	case OperatorOr:
		return slices.ContainsFunc(e.Operands, func(operand *Expression) bool { return operand.matchesTerms(terms, nameTerms) })
	default:
		return !slices.ContainsFunc(e.Operands, func(operand *Expression) bool { return !operand.matchesTerms(terms, nameTerms) })
	}
}

// listScoringPhrases returns the phrases that are not negated, given whether e itself is.
func (e *Expression) listScoringPhrases(isNegated bool) (phrases []*Expression) {
	if e.Operator == OperatorPhrase && !isNegated {
		return []*Expression{e}
	}
	for _, operand := range e.Operands {
		phrases = append(phrases, operand.listScoringPhrases(isNegated != (e.Operator == OperatorNot))...)
	}
	return phrases
}

// scoreObjects returns the objects that match e, with BM25 over the text objects of objects. A phrase in
// the name adds its inverse frequency. An object that is not text has no phrase in its body.
func (e *Expression) scoreObjects(objects []Object, termsByHash map[string][]string) (matches []match) {
	phrases := e.listScoringPhrases(false)
	occurrenceCounts, containingCounts := make([][]int, len(objects)), make([]float64, len(phrases))
	bodyTerms := make([][]string, len(objects))
	var objectCount, termCount float64
	for objectIndex, object := range objects {
		if object.IsText {
			bodyTerms[objectIndex] = termsByHash[object.Hash]
			objectCount, termCount = objectCount+1, termCount+float64(len(bodyTerms[objectIndex]))
		}
		for index, phrase := range phrases {
			count := phrase.countOccurrences(bodyTerms[objectIndex])
			occurrenceCounts[objectIndex] = append(occurrenceCounts[objectIndex], count)
			containingCounts[index] += float64(min(count, 1))
		}
	}
	for objectIndex, object := range objects {
		terms, nameTerms := bodyTerms[objectIndex], listNameTerms(object.Key)
		if !e.matchesTerms(terms, nameTerms) {
			continue
		}
		found := match{Hit: Hit{Key: object.Key, Size: object.Size, Version: object.Version}}
		var namedIndexes []int
		for index, count := range occurrenceCounts[objectIndex] {
			inverseFrequency := math.Log(1 + (objectCount-containingCounts[index]+0.5)/(containingCounts[index]+0.5))
			if count > 0 {
				relativeLength := float64(len(terms)) / (termCount / objectCount)
				found.Score += inverseFrequency * float64(count) * (bm25K1 + 1) / (float64(count) + bm25K1*(1-bm25B+bm25B*relativeLength))
			}
			if phrases[index].countOccurrences(nameTerms) > 0 {
				found.Score, namedIndexes = found.Score+inverseFrequency, append(namedIndexes, index)
			}
		}
		if found.Score > 0 {
			found.scoreInputs = fmt.Sprint(len(terms), occurrenceCounts[objectIndex], namedIndexes)
		}
		matches = append(matches, found)
	}
	return matches
}
