package collector

import (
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
	// minReportedFailureCount consecutive cycles must fail before the status names them, unless the last one timed out.
	minReportedFailureCount = 3
)

// thresholds is an ascending list of floors at which garbage may appear.
type thresholds []uint64

// add ignores 0. A full list replaces its highest value, which only delays a cycle.
func (t *thresholds) add(floor uint64) {
	if index, exists := slices.BinarySearch(*t, floor); floor > 0 && !exists {
		if *t = slices.Insert(*t, index, floor); len(*t) > maxThresholdCount {
			*t = slices.Delete(*t, maxThresholdCount-1, maxThresholdCount)
		}
	}
}

func (t thresholds) isReached(floor uint64) bool { return len(t) > 0 && t[0] <= floor }

// removeThrough returns the highest removed value, or 0.
func (t *thresholds) removeThrough(floor uint64) (highest uint64) {
	for ; t.isReached(floor); *t = (*t)[1:] {
		highest = (*t)[0]
	}
	return highest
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
	s.addHints(state.Watermarks.Version, state.Watermarks.LogTimeMs/1000+1)
	return s
}

func getMinPause(state *topology.State) time.Duration {
	return min(time.Duration(state.Map.Settings.GetReadWindowMs())*time.Millisecond/4, maxPause)
}

func (s *schedule) addHints(removalVersion, uploadEpochBound uint64) {
	s.readFloors.add(removalVersion)
	s.leaseFloors.add(uploadEpochBound)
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
	isReleased := func(previous *topologypb.Pin) bool {
		keyRange := topology.DecodeRange(previous.Range)
		return !slices.ContainsFunc(marks.Pins, func(pin *topologypb.Pin) bool {
			return pin.Version <= previous.Version && topology.DecodeRange(pin.Range).Covers(keyRange)
		})
	}
	return !now.Before(s.latest) || s.erasures.selectBarrier(state) != nil || s.readFloors.isReached(marks.ReadFloor) || s.leaseFloors.isReached(sweepFloor) ||
		!topology.EpochSet(marks.HeldEpochs).ContainsSet(s.heldEpochs) ||
		slices.ContainsFunc(s.pins, isReleased) || slices.ContainsFunc(s.missedHolders, func(id topology.NodeID) bool { return !state.IsDown(id) })
}

// beginCycle consumes the hints that a cycle at state covers. Later hints need another cycle.
func (s *schedule) beginCycle(state *topology.State) {
	s.removalVersion = max(s.removalVersion, s.readFloors.removeThrough(state.Watermarks.ReadFloor))
	s.leaseFloors.removeThrough(topology.GetSweepFloor(state.Watermarks))
	s.heldEpochs, s.auditFloor = state.Watermarks.HeldEpochs, max(state.Watermarks.LeaseFloor, state.Watermarks.CheckedLeaseEpoch)
	s.pins = slices.DeleteFunc(slices.Clone(state.Watermarks.Pins), func(pin *topologypb.Pin) bool { return pin.Version >= s.removalVersion })
}

func (s *schedule) endCycle(state *topology.State, result cycleResult, now time.Time) {
	s.missedHolders, s.latest = result.missedHolders, now.Add(maxCycleInterval)
	if s.lastResult = result; result.err != nil {
		s.latest = now
		s.failedCount++
	} else {
		s.failedCount, s.difference = 0, result.difference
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
