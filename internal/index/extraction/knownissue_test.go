package extraction

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueBackslashInAPathStartsAnEscape(t *testing.T) {
	knownissue.ExpectFailure(t, "which the text does not show")
	if terms, _ := extractTerms(t, `Open C:\new now`); slices.Contains(terms, "ew") {
		t.Errorf("the terms %q include \"ew\", which the text does not show", terms)
	}
}

func TestKnownIssueShortSpacedWordIsMissed(t *testing.T) {
	knownissue.ExpectFailure(t, "expected the phrase")
	expectPhrase(t, buildMonospacedPDF(drawLetters("no", 13, 0)), Variant{}, "no")
}
