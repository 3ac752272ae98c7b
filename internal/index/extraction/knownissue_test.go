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

func TestKnownIssuePhraseWithTwoOfThreeBoundariesInvertedIsMissed(t *testing.T) {
	knownissue.ExpectFailure(t, `expected the phrase "10 m2 or 20 m3 yearly 1"`)
	expectPhrase(t, "<html>10 m<sup>2</sup> or 20 m<sup>3</sup> yearly<sup>1</sup>", Variant{}, "10 m2 or 20 m3 yearly 1")
}

func TestKnownIssueLetterDrawnAfterARotatedLineSplitsItsWord(t *testing.T) {
	knownissue.ExpectFailure(t, `expected the phrase "nguyen"`)
	expectPhrase(t, buildStandardPDF("0 1 -1 0 99 300 Tm [(with Nguy)-556(n today)] TJ 52.68 0 Td (e) Tj"), Variant{}, "nguyen")
}

func TestKnownIssuePhraseMatchesAcrossTwoReadingsOfAWholeFile(t *testing.T) {
	knownissue.ExpectFailure(t, "which the text does not show")
	expectNoPhrase(t, `{\rtf1 first ü last}`, "last first")
}
