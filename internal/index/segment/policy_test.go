package segment

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"
)

// newSizedSegment returns a segment that has only what PlanMerge reads, with one byte per token.
func newSizedSegment(ids []uint32, getTokenCount func(id uint32) uint32) *Segment {
	s, tokenCounts := &Segment{}, []uint32(nil)
	for _, id := range ids {
		tokenCounts = append(tokenCounts, getTokenCount(id))
	}
	s.setDocuments(ids, tokenCounts)
	s.initialize()
	s.bodyBytes = int64(s.tokenCount)
	return s
}

func TestPlanMergeBoundsCountAndRewrites(t *testing.T) {
	const documentBytes, flushCount = 2000, 1500
	getTokenCount := func(uint32) uint32 { return documentBytes }
	for _, deletesPerFlush := range []int{0, 90, 300} {
		random, keep := rand.New(rand.NewPCG(5, 6)), roaring.New()
		var segments []*Segment
		var addedBytes, mergedBytes, totalBytes int64
		for nextID, flush := uint64(1), 0; flush < flushCount; flush++ {
			added := roaring.New()
			added.AddRange(nextID, nextID+1+random.Uint64N(200))
			nextID += added.GetCardinality()
			keep.Or(added)
			for range deletesPerFlush {
				keep.Remove(uint32(random.Uint64N(nextID)))
			}
			segments = append(segments, newSizedSegment(added.ToArray(), getTokenCount))
			addedBytes += int64(added.GetCardinality()) * documentBytes
			for plan := PlanMerge(segments, keep); plan != nil; plan = PlanMerge(segments, keep) {
				union := roaring.New()
				for _, s := range plan {
					union.Or(roaring.And(s.documents, keep))
				}
				segments = slices.DeleteFunc(segments, func(s *Segment) bool { return slices.Contains(plan, s) })
				segments = append(segments, newSizedSegment(union.ToArray(), getTokenCount))
				mergedBytes += int64(union.GetCardinality()) * documentBytes
			}
			if len(segments) > 4*tierFactor {
				t.Fatalf("%d segments after flush %d", len(segments), flush)
			}
		}
		for _, s := range segments {
			totalBytes += s.bodyBytes
		}
		liveBytes := int64(keep.GetCardinality()) * documentBytes
		t.Logf("%d deletes per flush: %d segments, %.2f rewrites, %.2f times the live size", deletesPerFlush, len(segments), float64(mergedBytes)/float64(addedBytes), float64(totalBytes)/float64(liveBytes))
		if mergedBytes > 4*addedBytes || totalBytes > 2*liveBytes {
			t.Errorf("%d bytes added, %d merged, %d stored, %d live", addedBytes, mergedBytes, totalBytes, liveBytes)
		}
	}
}

func TestPlanMergeReclaimsDeadDocuments(t *testing.T) {
	all := roaring.New()
	all.AddRange(1, 101)
	segments := []*Segment{newSizedSegment(all.ToArray(), func(id uint32) uint32 { return 100 + id/100*(300<<20) })}
	for name, test := range map[string]struct {
		keep          *roaring.Bitmap
		expectedCount int
	}{
		"all live": {all, 0}, "all dead": {roaring.New(), 1},
		"only the large document is live": {roaring.BitmapOf(100), 0},
		"only the large document is dead": {roaring.AndNot(all, roaring.BitmapOf(100)), 1},
	} {
		if plan := PlanMerge(segments, test.keep); len(plan) != test.expectedCount {
			t.Errorf("%s: the plan has %d segments, expected %d", name, len(plan), test.expectedCount)
		}
	}
	if plan := PlanMerge([]*Segment{newSizedSegment(nil, nil)}, all); plan != nil {
		t.Error("the plan merges a single empty segment")
	}
}
