package blob

import (
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/storage/wal"
)

// packUsage is the part of a pack that index rows point to.
type packUsage struct {
	wal.SegmentInfo
	liveBytes  int64
	entryCount int
	// isUnindexed says that the pack may have further chunks, so it is never removed.
	isUnindexed bool
	// hasTornTail is set only for an erasure.
	hasTornTail bool
}

func (u packUsage) isSparse(livePercent int64) bool {
	if u.isUnindexed {
		// With its readable chunks elsewhere, an operator can remove the file.
		return u.entryCount > 0 && livePercent != fullDiskMaxLivePercent
	}
	recordBytes := u.Bytes - wal.SegmentOverheadBytes
	if livePercent == anyGarbagePercent {
		return u.IsDamaged || u.hasTornTail || u.liveBytes < recordBytes
	}
	return u.IsDamaged || u.liveBytes*100 <= recordBytes*livePercent
}

// packUsages is keyed by pack number.
type packUsages map[uint64]*packUsage

func newPackUsages(packs []wal.SegmentInfo) packUsages {
	usages := make(packUsages, len(packs))
	for _, pack := range packs {
		usages[pack.Number] = &packUsage{SegmentInfo: pack}
	}
	return usages
}

// addEntry counts entry as live, and returns the usage of its pack, or nil.
func (u packUsages) addEntry(entry chunkEntry) *packUsage {
	usage := u[entry.position.Segment]
	if usage != nil {
		usage.liveBytes += wal.RecordOverheadBytes + int64(entry.position.Length)
		usage.entryCount++
	}
	return usage
}

// garbageEstimates has the dead bytes of each pack: those of the last scan of the index, and the chunks swept since.
// An estimate only spares a scan. Compaction chooses its packs, and finds their live chunks, in the index itself.
type garbageEstimates struct {
	mutex sync.Mutex
	// deadBytes is nil while there is no estimate.
	deadBytes map[uint64]int64
}

// clearEstimates precedes a scan of the index, and addMeasurements follows it.
func (g *garbageEstimates) clearEstimates() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deadBytes = map[uint64]int64{}
}

func (g *garbageEstimates) addMeasurements(usages packUsages) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for number, usage := range usages {
		if byteCount := usage.Bytes - wal.SegmentOverheadBytes - usage.liveBytes; byteCount > 0 && g.deadBytes != nil {
			g.deadBytes[number] += byteCount
		}
	}
}

// discardEstimates follows the loss of rows whose positions are unknown.
func (g *garbageEstimates) discardEstimates() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.deadBytes = nil
}

func (g *garbageEstimates) addDeadEntry(entry chunkEntry) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.deadBytes != nil {
		g.deadBytes[entry.position.Segment] += wal.RecordOverheadBytes + int64(entry.position.Length)
	}
}

// mayHaveSparsePack reports whether a scan of the index is likely to find one of packs at or below livePercent.
func (g *garbageEstimates) mayHaveSparsePack(packs []wal.SegmentInfo, livePercent int64) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	activePack := packs[len(packs)-1].Number
	return g.deadBytes == nil || slices.ContainsFunc(packs, func(pack wal.SegmentInfo) bool {
		recordBytes := pack.Bytes - wal.SegmentOverheadBytes
		return (pack.Number != activePack || recordBytes > 0) && packUsage{SegmentInfo: pack, liveBytes: recordBytes - g.deadBytes[pack.Number]}.isSparse(livePercent)
	})
}
