package pintable

import (
	"github.com/RaduBerinde/btreemap"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// MaxSummaryCount bounds the summary, which every heartbeat reply carries.
const MaxSummaryCount = 256

// IsSummaryStale reports whether BuildSummary could return other extents than at its last call.
func (t *Table) IsSummaryStale() bool { return t.isSummaryStale }

// BuildSummary returns extents that cover every pin, in key order. Up to MaxSummaryCount distinct
// ranges it is exact. Above that it joins the adjacent ranges with the longest common prefixes, so the
// many pins of one tenant are joined with each other before any is joined with those of another.
// It takes linear time.
func (t *Table) BuildSummary() []Extent {
	t.isSummaryStale = false
	var gapCountByLength [keyspace.MaxKeyBytes + 2]int
	t.visitRanges(func(_ Extent, sharedLength int) { gapCountByLength[sharedLength]++ })
	// A range starts an entry if it shares less than joinLength bytes with its predecessor. Of those
	// that share exactly joinLength, spareCount start one too, at equal intervals.
	joinLength, spareCount := 0, MaxSummaryCount
	for ; joinLength < len(gapCountByLength) && gapCountByLength[joinLength] <= spareCount; joinLength++ {
		spareCount -= gapCountByLength[joinLength]
	}
	var summary []Extent
	gapIndex := 0
	t.visitRanges(func(extent Extent, sharedLength int) {
		startsEntry := sharedLength < joinLength
		if sharedLength == joinLength {
			startsEntry = gapIndex*spareCount%gapCountByLength[joinLength] < spareCount
			gapIndex++
		}
		if startsEntry {
			summary = append(summary, extent)
		} else {
			last := &summary[len(summary)-1]
			last.Range.End, last.Version = max(last.Range.End, extent.Range.End), min(last.Version, extent.Version)
		}
	})
	return summary
}

// visitRanges calls visit with each distinct range at its lowest version, and with the length of the
// prefix that its start shares with the previous start.
func (t *Table) visitRanges(visit func(extent Extent, sharedLength int)) {
	var previous keyspace.Range
	for extent := range t.countByExtent.Ascend(btreemap.Min[Extent](), btreemap.Max[Extent]()) {
		if extent.Range != previous {
			visit(extent, keyspace.GetCommonPrefixLength(previous.Start, extent.Range.Start))
			previous = extent.Range
		}
	}
}
