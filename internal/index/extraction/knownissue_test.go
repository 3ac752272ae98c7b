package extraction

import (
	"errors"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueDamagedPDFStreamWithoutChecksumIsComplete(t *testing.T) {
	knownissue.ExpectFailure(t, "expected Partial")
	body := buildTwoPagePDF(encodePDFStream("", strings.Replace(secondPageOperators, "(second) Tj", "\x9c\xe1\x07\xb3\xf0\x8a\x11\xc4\xd9\x82\xee", 1)))
	if terms, err := extractTerms(t, body); !errors.Is(err, Partial) {
		t.Errorf("terms %q and error %v, expected Partial", terms, err)
	}
}
