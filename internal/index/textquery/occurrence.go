package textquery

import (
	"slices"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

// termSequence gives the terms of a text in order. Some may be joined terms; see analysis.JoinMarker.
type termSequence[Term string | []byte] func(index int) Term

func getBatchTerms(batch *analysis.Batch) termSequence[[]byte] {
	return func(index int) []byte { return batch.GetTerm(batch.Tokens[index]) }
}

func (s termSequence[Term]) isMarker(index int) bool {
	return index >= 0 && string(s(index)) == analysis.JoinMarker
}

// isOrdinary reports whether the term at index is neither a marker nor a joined term.
func (s termSequence[Term]) isOrdinary(index int) bool {
	return !s.isMarker(index) && !s.isMarker(index-1)
}

// findStart returns the index of the first fragment of the term at index. It is negative if that precedes the sequence.
func (s termSequence[Term]) findStart(index int) int {
	remainingCount := 1
	for ; index >= 0 && !s.isOrdinary(index); index-- {
		if s.isMarker(index) {
			remainingCount++
		}
	}
	for ; index >= 0; index-- {
		if s.isOrdinary(index) {
			if remainingCount--; remainingCount == 0 {
				break
			}
		}
	}
	return index
}

// findOccurrence returns the indexes of the terms of an occurrence of c that ends with the term at lastIndex, or nil.
func (s termSequence[Term]) findOccurrence(c *clause, lastIndex int) []int {
	term, expected := s(lastIndex), c.terms[len(c.terms)-1]
	if c.isPrefix {
		term = term[:min(len(term), len(expected))]
	}
	if string(term) != expected {
		return nil
	}
	indexes := append(make([]int, 0, 8), lastIndex)
	for _, expected := range slices.Backward(c.terms[:len(c.terms)-1]) {
		// The terms that end at one point differ, so at most one of them is expected.
		index := s.findStart(indexes[len(indexes)-1]) - 1
		for ; index >= 0 && string(s(index)) != expected; index-- {
			if s.isOrdinary(index) {
				return nil
			}
		}
		if index < 0 {
			return nil
		}
		indexes = append(indexes, index)
	}
	slices.Reverse(indexes)
	return indexes
}

// countOccurrences returns the number of terms at which an occurrence of c ends.
func (c *clause) countOccurrences(terms []string) (count int) {
	sequence := termSequence[string](func(index int) string { return terms[index] })
	for index := range terms {
		if sequence.findOccurrence(c, index) != nil {
			count++
		}
	}
	return count
}
