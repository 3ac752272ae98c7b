package segment

import (
	"cmp"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"
)

const (
	// tierFactor is the size ratio of adjacent tiers, and the number of segments that fills a tier.
	tierFactor = 10
	// firstTierBytes is the live size below which all segments are in one tier.
	firstTierBytes = 64 << 10
	// maxMergeInputs bounds the read buffers of one merge.
	maxMergeInputs = 3 * tierFactor
	// minReclaimBytes is the garbage that justifies rewriting a segment by itself. Smaller segments
	// wait for their tier to fill, by which time more of their documents are dead.
	minReclaimBytes = 4 << 20
)

// PlanMerge returns the segments to pass to Merge next, or nil if no merge is due. keep holds the
// live documents, and nil means all. In order of priority, it selects:
//   - the segments without a live document, which Merge does not read;
//   - the lowest tier that has tierFactor segments, tiers being by live size;
//   - the segment with the most garbage, if that is over half of it and at least minReclaimBytes.
//
// Repeated planning and merging terminates. Then each tier has fewer than tierFactor segments, and
// a byte has been rewritten about once per tier.
func PlanMerge(segments []*Segment, keep *roaring.Bitmap) []*Segment {
	var dead, reclaimed []*Segment
	var tiers [16][]*Segment
	maxGarbageBytes := int64(minReclaimBytes - 1)
	for _, s := range segments {
		// Intersects would allocate the intersection of a run container.
		if s.GetDocumentCount() == 0 || (keep != nil && s.documents.AndCardinality(keep) == 0) {
			dead = append(dead, s)
			continue
		}
		liveBytes, tier := estimateLiveBytes(s, keep), 0
		for size := liveBytes; size >= firstTierBytes; size /= tierFactor {
			tier++
		}
		tiers[tier] = append(tiers[tier], s)
		if garbageBytes := s.bodyBytes - liveBytes; garbageBytes > max(liveBytes, maxGarbageBytes) {
			reclaimed, maxGarbageBytes = []*Segment{s}, garbageBytes
		}
	}
	// A single empty segment is what merging dead segments produces.
	if len(dead) > 1 || (len(dead) == 1 && dead[0].GetDocumentCount() > 0) {
		return dead
	}
	for _, tier := range tiers {
		if len(tier) >= tierFactor {
			slices.SortFunc(tier, func(a, b *Segment) int { return cmp.Compare(a.documents.Minimum(), b.documents.Minimum()) })
			return append(tier[:min(len(tier), maxMergeInputs)], dead...)
		}
	}
	return reclaimed
}

// estimateLiveBytes returns the share of the body that belongs to the documents in keep. Documents
// count as equal in size, except for the large ones.
func estimateLiveBytes(s *Segment, keep *roaring.Bitmap) int64 {
	if keep == nil || s.tokenCount == 0 {
		return s.bodyBytes
	}
	liveCount := s.documents.AndCardinality(keep)
	var largeTokens, liveTokens uint64
	for _, large := range s.largeDocuments {
		largeTokens += uint64(large.tokenCount)
		if keep.Contains(large.id) {
			liveTokens += uint64(large.tokenCount)
			liveCount--
		}
	}
	meanTokens := float64(s.tokenCount-largeTokens) / float64(s.GetDocumentCount()-len(s.largeDocuments))
	return int64(float64(s.bodyBytes) * (float64(liveTokens) + meanTokens*float64(liveCount)) / float64(s.tokenCount))
}
