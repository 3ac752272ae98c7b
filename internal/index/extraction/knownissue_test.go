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

func TestKnownIssuePhraseWithFourMixedBoundariesIsMissed(t *testing.T) {
	knownissue.ExpectFailure(t, `expected the phrase "10 m2 or 20 m3 yearly 1 and daily 2"`)
	expectPhrase(t, "<html>10 m<sup>2</sup> or 20 m<sup>3</sup> yearly<sup>1</sup> and daily<sup>2</sup>", Variant{}, "10 m2 or 20 m3 yearly 1 and daily 2")
}

func TestKnownIssueShortSpacedWordIsMissed(t *testing.T) {
	knownissue.ExpectFailure(t, "expected the phrase")
	expectPhrase(t, buildMonospacedPDF(drawLetters("no", 13, 0)), Variant{}, "no")
}

// Chromium rounds the advances of synthesized small capitals, which leaves such gaps.
func TestKnownIssueUnevenGapsSplitAWordBetweenDrawnSpaces(t *testing.T) {
	knownissue.ExpectFailure(t, "expected the phrase")
	expectPhrase(t, buildMonospacedPDF("[(our valu)-220(ed partners)] TJ"), Variant{}, "our valued partners")
}
