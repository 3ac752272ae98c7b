package builder

import (
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

// bindingOverheadBytes estimates the memory of a binding besides its key and attributes.
const bindingOverheadBytes = 100

// evictionRecord describes what a partition held when it was evicted, so that the leader can split or move it.
type evictionRecord struct {
	// stateBytes is a lower bound of the memory that the partition needs.
	stateBytes  int64
	objectCount uint64
	split       splitPoint
}

// recordEviction takes the bindings of the partition, or if isIncomplete those that a scan has read. set may be nil.
func (p *partition) recordEviction(set *bindings.Set, tableBytes int64, isIncomplete bool) {
	if set == nil {
		return
	}
	record := &evictionRecord{stateBytes: tableBytes + set.GetTreeBytes(), objectCount: set.GetCount()}
	// A scan may end early, when other partitions have taken the memory.
	if previous := p.eviction.Load(); previous == nil || !isIncomplete || record.stateBytes >= previous.stateBytes {
		record.split = findMemorySplitPoint(set, p.keyRange, isIncomplete)
		p.eviction.Store(record)
	}
}

func (p *partition) getEvictedBytes() int64 {
	if record := p.eviction.Load(); record != nil {
		return record.stateBytes
	}
	return 0
}

// findMemorySplitPoint returns a bound of the tenant that holds the median of the memory of set. Repeated splits thus isolate
// a tenant whose keys do not fit, and only then divide it. If isIncomplete, keyRange has further keys above those of set.
func findMemorySplitPoint(set *bindings.Set, keyRange keyspace.Range, isIncomplete bool) splitPoint {
	_, version := set.GetInterval()
	// sumBytes stops at the first key with which the sum exceeds maxBytes.
	sumBytes := func(end string, maxBytes int64) (byteCount int64, lastKey string) {
		set.Scan(version, keyspace.Range{Start: keyRange.Start, End: end}, func(binding bindings.Binding) bool {
			if byteCount += int64(len(binding.Key) + len(binding.Attributes) + bindingOverheadBytes); byteCount > maxBytes {
				lastKey = strings.Clone(binding.Key)
			}
			return lastKey == ""
		})
		return byteCount, lastKey
	}
	const unlimitedBytes = 1 << 62
	totalBytes, _ := sumBytes(keyRange.End, unlimitedBytes)
	if set.GetCount() < 2 {
		return splitPoint{}
	}
	_, median := sumBytes(keyRange.End, totalBytes/2)
	tenant := keyspace.NewPrefixRange(getTenant(median)).Intersect(keyRange)
	bytesBelowStart, _ := sumBytes(tenant.Start, unlimitedBytes)
	bytesBelowEnd, _ := sumBytes(tenant.End, unlimitedBytes)
	switch {
	case bytesBelowStart > 0 && bytesBelowStart >= totalBytes-bytesBelowEnd:
		return splitPoint{key: tenant.Start, lowerFraction: float32(bytesBelowStart) / float32(totalBytes)}
	case bytesBelowEnd < totalBytes, isIncomplete && tenant.End < keyRange.End:
		return splitPoint{key: tenant.End, lowerFraction: float32(bytesBelowEnd) / float32(totalBytes)}
	}
	return splitPoint{key: median, lowerFraction: 0.5}
}
