package analysis

import (
	"strings"
	"testing"
)

func TestFragmentsAreFollowedByTheirJoinedTerms(t *testing.T) {
	// In a text, "|" is a separating and "=" a joining boundary. In the terms, "+" is a marker.
	boundaries := strings.NewReplacer("|", string(SeparatingBoundary), "=", string(JoiningBoundary))
	for text, expected := range map[string]string{
		"pure H=2=O now": "pure h 2 +h2 o +2o +h2o now",
		"(Stra=ße), m|²": "stra sse +strasse m 2",
		"東|京 x|½":        "東 京 x 1 2",
		"|a| b||c":       "a b c",
		"a=b=c=d=e=f=g":  "a b +ab c +bc +abc d +cd +bcd +abcd e +de +cde +bcde +abcde f +ef +def +cdef +bcdef g +fg +efg +defg +cdefg ++abcdefg",
		"a=b=c=d=e=f|g":  "a b +ab c +bc +abc d +cd +bcd +abcd e +de +cde +bcde +abcde f +ef +def +cdef +bcdef +abcdef g +fg +efg +defg +cdefg ++abcdefg",
	} {
		terms := strings.Join(ListTerms([]byte(boundaries.Replace(text)), ""), " ")
		if terms = strings.ReplaceAll(terms, JoinMarker+" ", "+"); terms != expected {
			t.Errorf("%q has the terms %q, expected %q", text, terms, expected)
		}
	}
}

func TestJoinedTermsGrowLinearly(t *testing.T) {
	const fragmentCount, maxTermsPerFragment = 40_000, 11
	if termCount := len(ListTerms([]byte(strings.Repeat("a"+string(JoiningBoundary), fragmentCount)), "")); termCount > maxTermsPerFragment*fragmentCount {
		t.Errorf("%d fragments have %d terms, expected at most %d each", fragmentCount, termCount, maxTermsPerFragment)
	}
}
