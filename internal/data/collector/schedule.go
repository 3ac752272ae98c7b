package collector

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// The pause after a cycle keeps each node's scans at meanScanRate bytes of descriptors per second.
	// It is at least a quarter of the read window, and at most maxPause.
	meanScanRate = 512 << 10
	maxPause     = 10 * time.Minute
	// maxCycleInterval bounds the life of garbage whose hint was lost with a gateway.
	maxCycleInterval  = 6 * time.Hour
	maxThresholdCount = 1024
	// Once a node scans more than maxCheapScanBytes, hints start a cycle only at minGarbagePercent of the referenced bytes.
	maxCheapScanBytes = 16 << 20
	minGarbagePercent = 2
	// requiredBytes is the size of a hint that needs a cycle. It exceeds minGarbagePercent of any cluster, and sums of it do not overflow.
	requiredBytes = 1 << 52
	// minReportedFailureCount consecutive cycles must fail before the status names them, unless the last one timed out.
	minReportedFailureCount = 3
)

// threshold is a floor at which about byteCount bytes become garbage.
type threshold struct {
	floor     uint64
	byteCount int64
}

// thresholds ascends by floor.
type thresholds []threshold

// addThreshold ignores a floor of 0. A full list merges two neighbors at the higher floor, which only delays a cycle.
func (t *thresholds) addThreshold(floor uint64, byteCount int64) {
	if floor == 0 {
		return
	}
	index, exists := slices.BinarySearchFunc(*t, floor, func(other threshold, floor uint64) int { return cmp.Compare(other.floor, floor) })
	if !exists {
		*t = slices.Insert(*t, index, threshold{floor: floor})
	}
	(*t)[index].byteCount = min((*t)[index].byteCount+byteCount, requiredBytes)
	if len(*t) > maxThresholdCount {
		merged := (*t)[maxThresholdCount-1]
		*t = slices.Delete(*t, maxThresholdCount-1, maxThresholdCount)
		t.addThreshold((*t)[maxThresholdCount-1].floor, merged.byteCount)
	}
}

// mergeThrough replaces the thresholds through floor with one, and returns that, or the zero threshold.
func (t *thresholds) mergeThrough(floor uint64) threshold {
	if len(*t) == 0 || (*t)[0].floor > floor {
		return threshold{}
	}
	for ; len(*t) > 1 && (*t)[1].floor <= floor; *t = (*t)[1:] {
		(*t)[1].byteCount = min((*t)[0].byteCount+(*t)[1].byteCount, requiredBytes)
	}
	return threshold{(*t)[0].floor, max(0, (*t)[0].byteCount)}
}

// removeThrough is mergeThrough, and removes the result.
func (t *thresholds) removeThrough(floor uint64) threshold {
	reached := t.mergeThrough(floor)
	if reached.floor != 0 {
		*t = (*t)[1:]
	}
	return reached
}

// schedule decides when the leader runs a cycle. It has no clock and does no I/O.
type schedule struct {
	readFloors, leaseFloors thresholds
	// removalVersion is the highest removal that a cycle has covered, except where a pin kept it.
	removalVersion uint64
	// pins are those that kept such a removal in the last cycle.
	pins []*topologypb.Pin
	// heldEpochs are those that the last cycle skipped.
	heldEpochs topology.EpochSet
	// keptBytes estimates the garbage that the last cycle may have left because of pins, holds and heldEpochs.
	keptBytes int64
	// minGarbageBytes is the estimate at which hints start a cycle.
	minGarbageBytes int64
	// missedHolders did not finish the last sweep.
	missedHolders []topology.NodeID
	// A cycle runs no earlier than earliest, and at latest even without a hint.
	earliest, latest time.Time
	// auditFloor is that of the last cycle. A higher one may start a cycle from earliestAudit, which only limits the scan rate.
	auditFloor    uint64
	earliestAudit time.Time
	cycleTimeout  time.Duration
	// failedCount counts the cycles since the last successful one, and lastResult is that of the newest.
	failedCount int
	lastResult  cycleResult
	// difference is that of the last successful cycle. Cycles repeat while it is not empty.
	difference string
	erasures   erasureTracker
}

// newSchedule assumes every hint that an earlier leader may have had.
func newSchedule(state *topology.State, now time.Time) *schedule {
	s := &schedule{earliest: now.Add(getMinPause(state)), latest: now, removalVersion: state.Watermarks.ReadFloor, cycleTimeout: minCycleTimeout}
	s.addHints(garbageHints{removalVersion: state.Watermarks.Version, uploadEpochBound: state.Watermarks.LogTimeMs/1000 + 1})
	return s
}

func getMinPause(state *topology.State) time.Duration {
	return min(time.Duration(state.Map.Settings.GetReadWindowMs())*time.Millisecond/4, maxPause)
}

func (s *schedule) addHints(hints garbageHints) {
	if hints.isRequired {
		hints.removedBytes, hints.uncommittedBytes = requiredBytes, requiredBytes
	}
	s.readFloors.addThreshold(hints.removalVersion, hints.removedBytes)
	s.leaseFloors.addThreshold(hints.uploadEpochBound, hints.uncommittedBytes)
}

func (s *schedule) isDue(state *topology.State, now time.Time) bool {
	marks := state.Watermarks
	sweepFloor := topology.GetSweepFloor(marks)
	// The first audit of a handoff does not wait for the pause between cycles.
	if slices.ContainsFunc(state.Map.BlobGroups, func(group *topologypb.BlobGroup) bool {
		return topology.CanAuditHandoffs(group, max(marks.LeaseFloor, marks.CheckedLeaseEpoch)) && slices.ContainsFunc(group.PendingHandoffs, state.IsDown) &&
			(!now.Before(s.earliest) || group.HandoffLeaseEpoch > s.auditFloor && !now.Before(s.earliestAudit))
	}) {
		return true
	}
	if sweepFloor == 0 || now.Before(s.earliest) {
		return false
	}
	return !now.Before(s.latest) || s.erasures.selectBarrier(state) != nil || s.hasEnoughGarbage(state) ||
		slices.ContainsFunc(s.missedHolders, func(id topology.NodeID) bool { return !state.IsDown(id) })
}

// hasEnoughGarbage reports whether the hints justify the cost of a scan. Any does while a disk is short of space or a purge is pending.
func (s *schedule) hasEnoughGarbage(state *topology.State) bool {
	removals, uploads := s.readFloors.mergeThrough(state.Watermarks.ReadFloor), s.leaseFloors.mergeThrough(topology.GetSweepFloor(state.Watermarks))
	byteCount, isReleased := removals.byteCount+uploads.byteCount, s.isKeptGarbageReleased(state.Watermarks)
	if isReleased {
		byteCount += s.keptBytes
	}
	return (removals.floor != 0 || uploads.floor != 0 || isReleased) &&
		(byteCount >= s.minGarbageBytes || len(state.FullNodes) > 0 || s.erasures.erasedTimeMs < s.erasures.lastPurgeTimeMs)
}

// isKeptGarbageReleased reports whether one of s.pins, s.heldEpochs or the holds of the last cycle has ended.
func (s *schedule) isKeptGarbageReleased(marks *topologypb.Watermarks) bool {
	if getHoldBound(marks, marks.Version) < s.lastResult.holdBound {
		return true
	}
	return !topology.EpochSet(marks.HeldEpochs).ContainsSet(s.heldEpochs) || slices.ContainsFunc(s.pins, func(previous *topologypb.Pin) bool {
		keyRange := topology.DecodeRange(previous.Range)
		return !slices.ContainsFunc(marks.Pins, func(pin *topologypb.Pin) bool {
			return pin.Version <= previous.Version && topology.DecodeRange(pin.Range).Covers(keyRange)
		})
	})
}

// beginCycle consumes the hints that a cycle at state covers. Later hints need another cycle.
func (s *schedule) beginCycle(state *topology.State) {
	removals, uploads := s.readFloors.removeThrough(state.Watermarks.ReadFloor), s.leaseFloors.removeThrough(topology.GetSweepFloor(state.Watermarks))
	if len(s.pins)+len(s.heldEpochs) == 0 && s.lastResult.holdBound == 0 || s.isKeptGarbageReleased(state.Watermarks) {
		s.keptBytes = 0
	}
	s.removalVersion, s.keptBytes = max(s.removalVersion, removals.floor), min(s.keptBytes+removals.byteCount+uploads.byteCount, requiredBytes)
	s.heldEpochs, s.auditFloor = state.Watermarks.HeldEpochs, max(state.Watermarks.LeaseFloor, state.Watermarks.CheckedLeaseEpoch)
	s.pins = slices.DeleteFunc(slices.Clone(state.Watermarks.Pins), func(pin *topologypb.Pin) bool { return pin.Version >= s.removalVersion })
}

func (s *schedule) endCycle(state *topology.State, result cycleResult, now time.Time) {
	s.missedHolders, s.latest = result.missedHolders, now.Add(maxCycleInterval)
	if s.lastResult = result; result.err != nil {
		s.latest = now
		s.failedCount++
	} else {
		s.failedCount, s.difference, s.minGarbageBytes = 0, result.difference, 0
		if result.maxScannedBytes > maxCheapScanBytes {
			// Without any chunk, a hint must still have a size.
			s.minGarbageBytes = max(1, int64(result.referencedBytes/getMeanReplicaCount(state.Map))*minGarbagePercent/100)
		}
	}
	if s.difference != "" {
		s.latest = now
	}
	if result.hasTimedOut {
		s.cycleTimeout = min(2*s.cycleTimeout, maxCycleTimeout)
	}
	pause := time.Duration(result.maxScannedBytes/meanScanRate) * time.Second
	s.earliestAudit = now.Add(min(pause, maxPause))
	s.earliest = now.Add(min(max(pause, getMinPause(state)), maxPause))
}

func getMeanReplicaCount(clusterMap *topology.Map) uint64 {
	replicaCount := 0
	for _, shard := range clusterMap.Shards {
		replicaCount += len(shard.Replicas)
	}
	return uint64(max(1, replicaCount/max(1, len(clusterMap.Shards))))
}

// listNotices describes a collection that keeps failing, and the operator's next step.
func (s *schedule) listNotices() []string {
	result, remedy := s.lastResult, "check the nodes that the error names, and the leader's log"
	switch {
	case result.err == nil || s.failedCount < minReportedFailureCount && !result.hasTimedOut:
		return nil
	case result.hasTimedOut:
		remedy = fmt.Sprintf("the next one has a timeout of %v, and runs faster under less load", s.cycleTimeout)
	case errors.Is(result.err, errTooFewScans):
		remedy = "start a replica of that shard, or let it be repaired: add a node, or free space on a full disk"
	}
	cause := strings.ReplaceAll(result.err.Error(), "\n", "; ")
	return []string{fmt.Sprintf("the last %d garbage collections have failed, so deletes free no space of bodies: %s; %s", s.failedCount, cause, remedy)}
}
