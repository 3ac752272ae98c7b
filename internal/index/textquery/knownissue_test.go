package textquery

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// The deadline of expiringContext is an amount of work. The summaries of random terms have no runs, and reach it.
func TestKnownIssueSummariesOutsideTheScopeTimeOutAPrefix(t *testing.T) {
	knownissue.ExpectFailure(t, "a prefix query over one document failed")
	random := rand.New(rand.NewPCG(1, 2))
	segments := buildSegment(t, 100_000, func(uint32) string { return fmt.Sprint("inv", random.Uint64()) })
	if _, err := parseQuery(t, "inv*").Evaluate(&expiringContext{Context: t.Context()}, segments, Scope{Documents: roaring.BitmapOf(1)}); err != nil {
		t.Errorf("a prefix query over one document failed: %v", err)
	}
}
