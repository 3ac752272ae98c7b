package retention

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// A segmentSum lists 1/listedRowDivisor of its rows, so its segment is read again whenever that share has expired.
	listedRowDivisor = 64
	// A SumCache takes at most the node's memory divided by sumMemoryDivisor.
	sumMemoryDivisor = 128
	sumOverheadBytes = 256
)

// rowSize is the size of the value that a row has replaced.
type rowSize struct {
	version   keyspace.Version
	timeMs    uint64
	byteCount int64
}

func (s rowSize) isRetained(horizon Horizon) bool {
	return horizon.retainsRow(&row{version: s.version, timeMs: s.timeMs})
}

func sumRetainedSizes(sizes []rowSize, horizon Horizon) (byteCount int64) {
	for _, size := range sizes {
		if size.isRetained(horizon) {
			byteCount += size.byteCount
		}
	}
	return byteCount
}

// sumEpoch changes when retained rows do. A sweep needs no change, since it removes only rows below the horizon.
type sumEpoch struct{ dropCount, erasureCount, importVersion uint64 }

// segmentSum describes the rows of adjacent keys under the same rules: those at or below through that horizon retains.
type segmentSum struct {
	end   string
	epoch sumEpoch
	// through is 0 if only end is known.
	through keyspace.Version
	horizon Horizon
	// oldestRows is immutable. recentRows has the lowest version, the lowest time and the summed size of the other rows.
	oldestRows []rowSize
	recentRows rowSize
}

// newSegmentSum reorders sizes.
func newSegmentSum(sizes []rowSize) segmentSum {
	slices.SortFunc(sizes, func(a, b rowSize) int { return cmp.Compare(a.version, b.version) })
	listedCount := len(sizes) / listedRowDivisor
	sum := segmentSum{oldestRows: slices.Clone(sizes[:listedCount]), recentRows: rowSize{version: math.MaxUint64, timeMs: math.MaxUint64}}
	sum.addRecentRows(sizes[listedCount:])
	return sum
}

func (s *segmentSum) addRecentRows(sizes []rowSize) {
	for _, size := range sizes {
		s.recentRows = rowSize{min(s.recentRows.version, size.version), min(s.recentRows.timeMs, size.timeMs), s.recentRows.byteCount + size.byteCount}
	}
}

func (s *segmentSum) computeRetainedBytes(horizon Horizon) (byteCount int64, isExact bool) {
	return sumRetainedSizes(s.oldestRows, horizon) + s.recentRows.byteCount,
		horizon.Version >= s.horizon.Version && horizon.TimeMs >= s.horizon.TimeMs && s.recentRows.isRetained(horizon)
}

func (s *segmentSum) getMemoryBytes(span keyspace.Range) int64 {
	return int64(sumOverheadBytes + len(span.Start) + len(span.End) + len(s.end) + len(s.oldestRows)*int(unsafe.Sizeof(rowSize{})))
}

// SumCache has the sums of earlier calls of SumHistoryBytes. The zero value is empty. It is safe for concurrent use.
type SumCache struct {
	// segmentRowCount replaces maxQueryRowCount, unless it is 0.
	segmentRowCount int

	mutex sync.Mutex
	// sums has the first segment of each span.
	sums        map[keyspace.Range]segmentSum
	memoryBytes int64
}

func (c *SumCache) getSum(span keyspace.Range) segmentSum {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.sums[span]
}

// putSum evicts random sums. With LRU, a periodic pass over more tenants than fit would never hit.
func (c *SumCache) putSum(span keyspace.Range, sum segmentSum) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.sums == nil {
		c.sums = map[keyspace.Range]segmentSum{}
	}
	c.removeSumLocked(span)
	c.memoryBytes += sum.getMemoryBytes(span)
	for evicted := range c.sums {
		if c.memoryBytes <= heapsize.GetMemoryLimit()/sumMemoryDivisor {
			break
		}
		c.removeSumLocked(evicted)
	}
	c.sums[span] = sum
}

func (c *SumCache) removeSumLocked(span keyspace.Range) {
	if sum, isCached := c.sums[span]; isCached {
		c.memoryBytes -= sum.getMemoryBytes(span)
		delete(c.sums, span)
	}
}
