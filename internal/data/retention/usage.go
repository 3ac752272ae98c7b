package retention

import (
	"cmp"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// segmentCostRowCount is the cost of one segment without a scanned row, in rows.
const segmentCostRowCount = 128

// SumHistoryBytes sums the sizes of the retained values that writes at or below through have replaced. Unless
// nextStart is "", the sum covers only the keys below it. It reads only the rows that cache does not describe.
// dropCount must change before rows are removed or replaced other than by a sweep or an import.
func (r Reader) SumHistoryBytes(cache *SumCache, dropCount uint64, keyRange keyspace.Range, through keyspace.Version) (byteCount int64, nextStart string, err error) {
	lastImport := r.Table.GetImport()
	if lastImport.GetIsInProgress() || lastImport.GetLastStepVersion() > r.AppliedVersion {
		cache = &SumCache{}
	}
	s := summation{
		Reader: r, cache: cache, through: through, maxRowCount: cmp.Or(cache.segmentRowCount, maxQueryRowCount),
		epoch: sumEpoch{dropCount: dropCount, importVersion: lastImport.GetLastStepVersion()},
	}
	for ; !keyRange.IsEmpty(); s.rowCount += segmentCostRowCount {
		if s.rowCount >= s.maxRowCount {
			return byteCount, keyRange.Start, nil
		}
		span, segmentBytes := r.Table.findUniformSpan(keyRange), int64(0)
		if covered, coverageErr := r.Table.findCoverage(span, r.NowMs); coverageErr != nil {
			keyRange.Start = span.End
		} else if segmentBytes, keyRange.Start, err = s.sumFirstSegment(span, covered.Horizon); err != nil {
			return 0, "", err
		}
		byteCount += segmentBytes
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

// summation is the state of one call of SumHistoryBytes.
type summation struct {
	Reader
	cache                 *SumCache
	epoch                 sumEpoch
	through               keyspace.Version
	rowCount, maxRowCount int
}

// sumFirstSegment sums the keys of span below end.
func (s *summation) sumFirstSegment(span keyspace.Range, horizon Horizon) (byteCount int64, end string, err error) {
	s.epoch.erasureCount = s.Table.erasures.countChanges(span)
	sum := s.cache.getSum(span)
	if sum.epoch == s.epoch && sum.through != 0 {
		if byteCount, isExact, err := s.updateSum(span, sum, horizon); isExact || err != nil {
			return byteCount, sum.end, err
		}
	}
	previousEnd := cmp.Or(sum.end, span.End)
	sizes, end, err := s.collectSizes(store.RowSelection{Range: keyspace.Range{Start: span.Start, End: previousEnd}, Through: s.through}, horizon)
	if err != nil {
		return 0, "", err
	}
	if end < previousEnd {
		// The following segments keep their bounds, and thus their sums.
		s.cache.putSum(keyspace.Range{Start: end, End: span.End}, segmentSum{end: previousEnd})
	}
	sum = newSegmentSum(sizes)
	sum.end, sum.epoch, sum.through, sum.horizon = end, s.epoch, s.through, horizon
	s.cache.putSum(span, sum)
	return sumRetainedSizes(sizes, horizon), end, nil
}

// updateSum corrects sum by the rows between its version and s.through.
func (s *summation) updateSum(span keyspace.Range, sum segmentSum, horizon Horizon) (byteCount int64, isExact bool, err error) {
	var sizes []rowSize
	if sum.through != s.through {
		selection := store.RowSelection{Range: keyspace.Range{Start: span.Start, End: sum.end}, After: min(sum.through, s.through), Through: max(sum.through, s.through)}
		var end string
		if sizes, end, err = s.collectSizes(selection, sum.horizon); err != nil || end < sum.end {
			return 0, false, err
		}
	}
	if sum.through < s.through {
		sum.addRecentRows(sizes)
		sum.through, sizes = s.through, nil
		s.cache.putSum(span, sum)
	}
	byteCount, isExact = sum.computeRetainedBytes(horizon)
	return byteCount - sumRetainedSizes(sizes, horizon), isExact, nil
}

// collectSizes returns the selected rows below end that horizon retains and that have bytes.
func (s *summation) collectSizes(selection store.RowSelection, horizon Horizon) (sizes []rowSize, end string, err error) {
	end, maxRowCount := selection.Range.End, s.rowCount+s.maxRowCount
	var lastKey string
	err = s.visitRows(selection, func(key string, next *row) string {
		if s.rowCount++; s.rowCount == maxRowCount {
			lastKey = strings.Clone(key)
		} else if s.rowCount > maxRowCount && key != lastKey {
			end = strings.Clone(key)
			return keyspace.MaxBound
		}
		if byteCount := object.GetUsage(next.previous.Descriptor).Bytes; byteCount > 0 && horizon.retainsRow(next) && next.flags&flagPreviousErased == 0 {
			sizes = append(sizes, rowSize{version: next.version, timeMs: next.timeMs, byteCount: byteCount})
		}
		return ""
	})
	return sizes, end, err
}
