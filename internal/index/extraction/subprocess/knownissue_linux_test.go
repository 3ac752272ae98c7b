package subprocess

import (
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueLargePDFExceedsTheSmallestNode(t *testing.T) {
	knownissue.ExpectFailure(t, "expected at most the smallest --memory-mib")
	content := "BT /F1 12 Tf (word) Tj ET" + strings.Repeat(" ", 120<<20)
	expectPeakWithinSmallestNode(t, string(extractiontest.BuildPDFFromStream(content, "", "")))
}
