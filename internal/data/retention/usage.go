package retention

import (
	"sort"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// maxSummedSpanCount ends a call of SumHistoryBytes.
	maxSummedSpanCount = 256
	// Reading the rows between more than maxErasedRangeCount pending erasures is cheaper than a sum for each gap.
	maxErasedRangeCount = 1024
)

// GetRetainedBytes is the store.Config.GetRowWeight of a replica. A malformed row counts as 0.
func GetRetainedBytes(entry object.Entry) uint64 {
	decoded, _ := decodeRow(entry)
	return decoded.getRetainedBytes()
}

func (r *row) getRetainedBytes() uint64 {
	if r.flags&flagPreviousErased != 0 {
		return 0
	}
	return uint64(object.GetUsage(r.previous.Descriptor).Bytes)
}

// SumHistoryBytes sums the sizes of the retained values that writes at or below through have replaced. Unless
// nextStart is "", the sum covers only the keys below it. The store's sums do not reflect the pending erasures, so it
// reads the rows of their keys.
func (r Reader) SumHistoryBytes(keyRange keyspace.Range, through keyspace.Version) (byteCount int64, nextStart string, err error) {
	erasedRanges := r.Table.erasures.listRanges(keyRange)
	for spanCount, rowBudget := 0, maxQueryRowCount; !keyRange.IsEmpty(); spanCount++ {
		if spanCount == maxSummedSpanCount || rowBudget <= 0 {
			return byteCount, keyRange.Start, nil
		}
		span, hasErasures := cutAtRangeBound(r.Table.findUniformSpan(keyRange), erasedRanges)
		var spanBytes uint64
		switch covered, coverageErr := r.Table.findCoverage(span, r.NowMs); {
		case coverageErr != nil:
		case hasErasures:
			spanBytes, span.End, err = r.scanRetainedBytes(store.RowSelection{Range: span, After: covered.Version, Through: through}, covered.Horizon, &rowBudget)
		default:
			spanBytes, err = r.Rows.SumWeights(span, covered.Version, through, covered.TimeMs)
		}
		if err != nil {
			return 0, "", err
		}
		byteCount, keyRange.Start = byteCount+int64(spanBytes), span.End
	}
	return byteCount, "", nil
}

// findUniformSpan returns the longest start of keyRange whose keys are under the same rules and purges.
func (t *Table) findUniformSpan(keyRange keyspace.Range) keyspace.Range {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, list := range [...]ruleList{t.rules, t.purges} {
		for matching := range list.matchKey(keyRange.Start) {
			keyRange.End = min(keyRange.End, matching.getRange().End)
		}
		if index := list.countRulesBelow(keyspace.GetSuccessor(keyRange.Start)); index < len(list) {
			keyRange.End = min(keyRange.End, list[index].prefix)
		}
	}
	return keyRange
}

// cutAtRangeBound returns the longest start of span that is inside ranges, or outside them.
func cutAtRangeBound(span keyspace.Range, ranges keyspace.RangeSet) (start keyspace.Range, isInside bool) {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > span.Start })
	if index == len(ranges) {
		return span, false
	} else if ranges[index].Start > span.Start {
		return keyspace.Range{Start: span.Start, End: min(span.End, ranges[index].Start)}, false
	}
	return span.Intersect(ranges[index]), true
}

// scanRetainedBytes sums the keys below end. It stops after the key that uses up *rowBudget.
func (r Reader) scanRetainedBytes(selection store.RowSelection, horizon Horizon, rowBudget *int) (byteCount uint64, end string, err error) {
	end = selection.Range.End
	var lastKey string
	err = r.visitRows(selection, func(key string, next *row) string {
		if *rowBudget--; *rowBudget == 0 {
			lastKey = strings.Clone(key)
		} else if *rowBudget < 0 && key != lastKey {
			end = strings.Clone(key)
			return keyspace.MaxBound
		}
		if horizon.retainsRow(next) {
			byteCount += next.getRetainedBytes()
		}
		return ""
	})
	return byteCount, end, err
}
