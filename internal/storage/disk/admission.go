package disk

import (
	"math"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// An accepted put takes its space in steps: in the bundle log, in the change journal, and at the next checkpoint in the
// shard store. The later steps must not use up the reserve, which deletes need.

// putCopyCount is the number of those steps.
const putCopyCount = 3

// recentPuts has the bytes that AdmitPuts and AdmitDeletes have accepted in the last poll intervals, which the usage may lack.
type recentPuts struct {
	mutex      sync.Mutex
	byteCounts [2]uint64
}

func (r *recentPuts) beginInterval() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.byteCounts = [2]uint64{0, r.byteCounts[0]}
}

// AddPendingBytes changes the size of the data that is in memory and will be written. A nil Guard is allowed.
func (g *Guard) AddPendingBytes(difference int) {
	if g != nil && difference != 0 {
		g.pendingBytes.Add(int64(difference))
	}
}

// computeEffectiveUsage counts the pending bytes as used, except in the part of the reserve that decides
// whether deletes are accepted. There the ballast counts as free.
func (g *Guard) computeEffectiveUsage(usage vfs.DiskUsage) vfs.DiskUsage {
	deleteBytes := min(usage.AvailBytes+uint64(g.measureSettledBallast()), getMaxBallastBytes(usage))
	usage.AvailBytes = uint64(max(int64(usage.AvailBytes)-g.pendingBytes.Load(), int64(deleteBytes)))
	return usage
}

// AdmitPuts reports whether keys and descriptors of byteCount bytes leave half of the reserve free. Gateways refuse
// puts as soon as they use the reserve, but learn of that only after two heartbeats. A nil Guard is allowed.
func (g *Guard) AdmitPuts(byteCount uint64) bool {
	return g.admitWrites(byteCount, func(usage vfs.DiskUsage, _ uint64) uint64 { return GetReservedBytes(usage) / 2 })
}

// AdmitDeletes reports whether deleted keys of byteCount bytes fit into the Raft log, the bundle log and the change journal.
// They free nothing until the Raft log has advanced the floors, so they must leave space for that. A nil Guard is allowed.
func (g *Guard) AdmitDeletes(byteCount uint64) bool {
	return g.admitWrites(byteCount, func(usage vfs.DiskUsage, copyBytes uint64) uint64 {
		return getExhaustedBytes(usage) + min(copyBytes, getMaxBallastBytes(usage)/2)
	})
}

// maxRecoveryBytes exceeds the bundle of a purge of the longest prefix.
const maxRecoveryBytes = 4 << 10

// AdmitRecovery reports whether a bundle of byteCount bytes may use the remainder of a disk at SpaceExhausted. Gateways that
// know that level send only purges and changes of retentions. The others get at most maxRecoveryBytes in two poll intervals.
func (g *Guard) AdmitRecovery(byteCount uint64) bool {
	return GetSpaceLevel(g.GetUsage()) == SpaceExhausted && g.admitWrites(byteCount, func(usage vfs.DiskUsage, copyBytes uint64) uint64 {
		if copyBytes > putCopyCount*maxRecoveryBytes {
			return usage.TotalBytes
		}
		return getExhaustedBytes(usage) / 4
	})
}

// admitWrites accepts byteCount if the result of getMarginBytes stays free after its copies and those of the recent writes.
func (g *Guard) admitWrites(byteCount uint64, getMarginBytes func(usage vfs.DiskUsage, copyBytes uint64) uint64) bool {
	usage := g.GetUsage()
	if usage.TotalBytes == 0 {
		return true
	}
	recent := &g.recentPuts
	recent.mutex.Lock()
	defer recent.mutex.Unlock()
	copyBytes := putCopyCount * (recent.byteCounts[0] + recent.byteCounts[1] + byteCount)
	isAdmitted := usage.AvailBytes >= copyBytes+getMarginBytes(usage, copyBytes)
	if isAdmitted {
		recent.byteCounts[0] += byteCount
	}
	return isAdmitted
}

// GetPendingBytes returns the sum of the arguments of AddPendingBytes. A nil Guard is allowed.
func (g *Guard) GetPendingBytes() int64 {
	if g == nil {
		return 0
	}
	return g.pendingBytes.Load()
}

// EstimateSpace returns the free space after the pending bytes and the writes since the last poll, and the reserve.
// Another program may have taken space, so it measures again for each 16th of the reserve in new pending bytes. A nil Guard is allowed.
func (g *Guard) EstimateSpace() (freeBytes, reservedBytes int64) {
	usage := g.GetUsage()
	if usage.TotalBytes == 0 {
		return math.MaxInt64, 0
	}
	pendingBytes, reservedBytes := g.pendingBytes.Load(), int64(GetReservedBytes(usage))
	if pendingBytes-g.measuredPendingBytes.Load() > reservedBytes/16 {
		_, _ = g.measureUsage() // After an error the previous result applies.
	}
	return g.maxWrittenBytes.Load() - g.writtenBytes.Load() - pendingBytes, reservedBytes
}

// HasRoomForCopy reports whether the free space and the ballast suffice for byteCount bytes, and for the logs
// meanwhile. A copy that does not fit frees nothing, and takes the space of deletes. A nil Guard is allowed.
func (g *Guard) HasRoomForCopy(byteCount int64) bool {
	if g == nil {
		return true
	}
	usage, err := g.GetDiskUsage(g.config.Directory)
	return err != nil || usage.TotalBytes == 0 || int64(usage.AvailBytes)+g.measureBallast() >= byteCount+min(byteCount, int64(getExhaustedBytes(usage)))
}

// HasRoomForEviction reports whether the disk has more space than the logs need for deletes and for a start.
// Otherwise data that exceeds a memory budget must stay in memory. A nil Guard is allowed.
func (g *Guard) HasRoomForEviction() bool {
	return g.HasRoomForCopy(2 * int64(getMaxBallastBytes(g.GetUsage())))
}
