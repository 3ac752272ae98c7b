package collector

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/data/retention"
)

// A node that has rewritten its files could receive purged bytes again, from a repair or a move. So the leader first establishes
// a barrier: every member has released the purges, and a collection that began afterward has swept all their chunks on every holder.
// A barrier holds only for the processes that answered, since a restart may be on an old disk image.

// barrier covers the purges through the commit time timeMs.
type barrier struct {
	// version is at or above the commits of those purges, and epochBound above the lease epochs of their chunks.
	timeMs, version, epochBound uint64
	// incarnations is nil until every member has released the purges.
	incarnations map[topology.NodeID]uint64
}

// erasureTracker is the leader's view of the erasures. It has no clock and does no I/O.
type erasureTracker struct {
	lastPurgeTimeMs uint64
	// pending awaits the releases, and then a collection. It is nil if no member needs it. passed is the last one that has had both.
	pending, passed *barrier
	// responses are those of the last poll, with nil for each member that did not answer.
	responses map[topology.NodeID]*collectorpb.ErasureResponse
	// erasedTimes has the last answer of each member that is not new, and erasedTimeMs their minimum.
	erasedTimes  map[topology.NodeID]uint64
	erasedTimeMs uint64
}

// buildRequest returns the next poll of the member id.
func (t *erasureTracker) buildRequest(id topology.NodeID) *collectorpb.ErasureRequest {
	request := &collectorpb.ErasureRequest{Incarnation: t.responses[id].GetIncarnation(), ClusterErasedTimeMs: t.erasedTimeMs}
	if t.pending != nil {
		request.PurgeTimeMs, request.Version = t.pending.timeMs, t.pending.version
	}
	if t.passed != nil && t.passed.incarnations[id] == request.Incarnation {
		request.BarrierTimeMs = t.passed.timeMs
	}
	return request
}

// addResponses takes the answers of all members to buildRequest. marks were read after lastPurgeTimeMs.
func (t *erasureTracker) addResponses(responses map[topology.NodeID]*collectorpb.ErasureResponse, marks *topologypb.Watermarks) {
	t.responses = responses
	t.updateErasedTimes()
	incarnations, needsBarrier, hasRestart := map[topology.NodeID]uint64{}, false, false
	for id, response := range responses {
		if response.GetIsReleased() {
			incarnations[id] = response.Incarnation
		}
		isCovered := func(b *barrier) bool {
			return b != nil && (response == nil || b.incarnations[id] == response.Incarnation)
		}
		hasRestart = hasRestart || !isCovered(t.pending)
		if !response.GetIsNew() && t.erasedTimes[id] < t.lastPurgeTimeMs && (!isCovered(t.passed) || t.passed.timeMs < t.lastPurgeTimeMs) {
			needsBarrier = true
		}
	}
	switch {
	case !needsBarrier:
		t.pending = nil
	case t.pending == nil && marks.CommitTimeMs > t.lastPurgeTimeMs:
		t.pending = &barrier{timeMs: t.lastPurgeTimeMs, version: marks.Version, epochBound: marks.LogTimeMs/1000 + 1}
	case t.pending != nil && hasRestart:
		// A later transfer needs no new barrier, since every source has released the purges. A running cycle keeps the previous value.
		if t.pending = new(*t.pending); len(incarnations) < len(responses) {
			incarnations = nil
		}
		t.pending.incarnations = incarnations
	}
}

// updateErasedTimes derives erasedTimes and erasedTimeMs from responses.
func (t *erasureTracker) updateErasedTimes() {
	var assumedTimeMs uint64
	for _, response := range t.responses {
		assumedTimeMs = max(assumedTimeMs, response.GetClusterErasedTimeMs())
	}
	times := map[topology.NodeID]uint64{}
	for id, response := range t.responses {
		switch knownTimeMs, isKnown := t.erasedTimes[id]; {
		case response.GetIsNew():
		case response != nil:
			times[id] = response.ErasedTimeMs
		case isKnown:
			times[id] = knownTimeMs
		default:
			times[id] = assumedTimeMs
		}
	}
	if t.erasedTimes, t.erasedTimeMs = times, 0; len(times) > 0 {
		t.erasedTimeMs = slices.Min(slices.Collect(maps.Values(times)))
	}
}

// selectBarrier returns nil, or the barrier that a complete cycle at state would pass.
func (t *erasureTracker) selectBarrier(state *topology.State) *barrier {
	if t.pending == nil || t.pending.incarnations == nil || t.describeUnsweptChunks(state) != "" {
		return nil
	}
	return t.pending
}

// describeUnsweptChunks returns "", or the reason for which a cycle at state may leave a chunk of the pending barrier.
func (t *erasureTracker) describeUnsweptChunks(state *topology.State) string {
	marks := state.Watermarks
	if slices.Min(append([]uint64{topology.GetSweepFloor(marks)}, marks.HeldEpochs...)) < t.pending.epochBound {
		return "the end of earlier upload leases"
	}
	if getHoldBound(marks, marks.Version) > 0 {
		return "the end of a backup"
	}
	if slices.ContainsFunc(state.Map.BlobGroups, func(group *topologypb.BlobGroup) bool {
		return group.MoveEpoch != 0 || len(group.PendingHandoffs)+len(group.Coding.GetSuccessors()) > 0
	}) {
		return "the end of the moves of blob groups"
	}
	return ""
}

// endCycle passes selected, a result of selectBarrier, if its cycle has swept every holder.
func (t *erasureTracker) endCycle(selected *barrier, result cycleResult, state *topology.State) {
	if selected != nil && selected == t.selectBarrier(state) && result.err == nil && result.difference == "" && len(result.missedHolders) == 0 && result.holdBound == 0 {
		t.pending, t.passed = nil, selected
	}
}

// hasSameFragmentHolders is false if a sweep between the two maps may have missed a node that has received fragments meanwhile.
func hasSameFragmentHolders(before, after *topology.Map) bool {
	return !slices.ContainsFunc(after.BlobGroups, func(group *topologypb.BlobGroup) bool {
		return group.Coding.GetEpoch() != before.FindBlobGroup(group.Id).GetCoding().GetEpoch()
	})
}

// describeObstacle returns what the purges above erasedTimeMs wait for.
func (t *erasureTracker) describeObstacle(state *topology.State) string {
	for _, id := range slices.Sorted(maps.Keys(t.responses)) {
		if t.responses[id] == nil {
			return fmt.Sprintf("node %d, which is down or runs an earlier release", id)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(t.responses)) {
		switch response := t.responses[id]; {
		case response.Obstacle != "":
			return fmt.Sprintf("node %d: %s", id, response.Obstacle)
		case t.pending != nil && !response.IsReleased:
			return fmt.Sprintf("node %d: the end of the journal retention, of earlier snapshots, and of its transfers", id)
		}
	}
	if t.pending == nil {
		return "the next poll of the nodes"
	}
	return cmp.Or(t.describeUnsweptChunks(state), "a garbage collection")
}

// listNotices describes the pending purges.
func (t *erasureTracker) listNotices(state *topology.State) []string {
	if t.erasedTimeMs >= t.lastPurgeTimeMs || t.responses == nil {
		return nil
	}
	interval := "through " + retention.FormatTime(t.lastPurgeTimeMs)
	if t.erasedTimeMs > 0 {
		interval = "after " + retention.FormatTime(t.erasedTimeMs) + " and " + interval
	}
	return []string{fmt.Sprintf("the purges %s are pending, so their bytes may still be on disk; they wait for %s", interval, t.describeObstacle(state))}
}
