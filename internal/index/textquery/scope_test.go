package textquery

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/index/documentset"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// buildSegment returns one segment with the documents 1 through documentCount.
func buildSegment(t failer, documentCount uint32, getBody func(id uint32) string) []*segment.Segment {
	writer := segment.NewWriter()
	for id := uint32(1); id <= documentCount; id++ {
		writer.AddBytes(id, []byte(getBody(id)), "")
	}
	built, err := writer.Finish()
	requireNoError(t, err)
	return []*segment.Segment{built}
}

func TestTermsOutsideTheScopeChangeNoAnswer(t *testing.T) {
	const documentCount = 120_003
	bodiesInScope := map[uint32]string{1: "paid invoice", 60_000: "inventory of paid invoices", documentCount: "paid"}
	scope := bitmapScope{Documents: roaring.BitmapOf(1, 60_000, documentCount)}
	isolated := buildSegment(t, documentCount, func(id uint32) string { return bodiesInScope[id] })
	shared := buildSegment(t, documentCount, func(id uint32) string {
		if body, isInScope := bodiesInScope[id]; isInScope {
			return body
		}
		return fmt.Sprintf("paid inv%d", id)
	})
	for _, text := range []string{"inv*", `"paid inv"*`, "paid NOT inv*", strings.Repeat(`"paid i"* `, 8)} {
		t.Run(text, func(t *testing.T) {
			query := parseQuery(t, text)
			actual, expected := searchPartitions(t, query, shared, scope), searchPartitions(t, query, isolated, scope)
			if len(expected) == 0 || !maps.Equal(actual, expected) {
				t.Errorf("scores %v, expected the non-empty %v", actual, expected)
			}
		})
	}
}

// The deadline of expiringContext is an amount of work, which one document in scope does not reach.
func TestTermsOutsideTheScopeDoNotTimeOutAPrefix(t *testing.T) {
	segments := buildSegment(t, 100_000, func(id uint32) string { return fmt.Sprint("inv", id) })
	if _, err := parseQuery(t, "inv*").evaluateBitmap(&expiringContext{Context: t.Context()}, segments, bitmapScope{Documents: roaring.BitmapOf(1)}); err != nil {
		t.Errorf("a prefix query over one document failed: %v", err)
	}
}

// The summaries of random terms have no runs, so reading them all would reach the deadline.
func TestRandomTermsOutsideTheScopeDoNotTimeOutAPrefix(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	segments := buildSegment(t, 100_000, func(uint32) string { return fmt.Sprint("inv", random.Uint64()) })
	if _, err := parseQuery(t, "inv*").evaluateBitmap(&expiringContext{Context: t.Context()}, segments, bitmapScope{Documents: roaring.BitmapOf(1)}); err != nil {
		t.Errorf("a prefix query over one document failed: %v", err)
	}
}

// Objects outside a scope decide where its partitions split, so no limit may apply per partition.
func TestPartitionBoundariesChangeNoAnswer(t *testing.T) {
	const documentCount = 260_000
	segments := buildSegment(t, documentCount, func(uint32) string { return "a" })
	query, lower, upper := parseQuery(t, strings.Repeat("a ", MaxClauses)), roaring.New(), roaring.New()
	lower.AddRange(1, documentCount/2)
	upper.AddRange(documentCount/2, documentCount+1)
	expected := searchPartitions(t, query, segments, bitmapScope{Documents: lower}, bitmapScope{Documents: upper})
	actual := searchPartitions(t, query, segments, bitmapScope{Documents: roaring.Or(lower, upper)})
	if len(expected) != documentCount || !maps.Equal(actual, expected) {
		t.Errorf("the %d scores of one partition differ from the %d of two, expected %d equal scores", len(actual), len(expected), documentCount)
	}
}

// BenchmarkPrefixOutsideScope expands a prefix to a million terms, of which one is in scope.
func BenchmarkPrefixOutsideScope(b *testing.B) {
	const documentCount = 1_000_000
	segments := buildSegment(b, documentCount, func(id uint32) string { return fmt.Sprintf("paid inv%d", id) })
	for _, text := range []string{"inv*", `"paid inv"*`} {
		b.Run(text, func(b *testing.B) {
			query := parseQuery(b, text)
			for b.Loop() {
				searchPartitions(b, query, segments, bitmapScope{Documents: roaring.BitmapOf(documentCount / 2)})
			}
		})
	}
}

// bitmapScope is a Scope that supports set operations.
type bitmapScope struct {
	Documents   *roaring.Bitmap
	ExtraCounts map[uint32]uint32
}

func (q *Query) evaluateBitmap(ctx context.Context, segments []*segment.Segment, scope bitmapScope) (*Matches, error) {
	return q.Evaluate(ctx, segments, Scope{Documents: documentset.BuildSet(scope.Documents.ToArray()...), ExtraCounts: scope.ExtraCounts})
}
