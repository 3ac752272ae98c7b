package textquery

import (
	"fmt"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// The deadline of expiringContext is an amount of work, which one document in scope does not reach.
func TestKnownIssueTermsOutsideTheScopeTimeOutAPrefix(t *testing.T) {
	knownissue.ExpectFailure(t, "a prefix query over one document failed")
	segments := buildSegment(t, 100_000, func(id uint32) string { return fmt.Sprint("inv", id) })
	if _, err := parseQuery(t, "inv*").Evaluate(&expiringContext{Context: t.Context()}, segments, Scope{Documents: roaring.BitmapOf(1)}); err != nil {
		t.Errorf("a prefix query over one document failed: %v", err)
	}
}
