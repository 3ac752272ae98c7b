package heartbeat

import (
	"time"

	"github.com/palisade-docs/quire/internal/cluster/outlier"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// verdictsPerInterval bounds how often the verdict is computed in one heartbeat interval.
const verdictsPerInterval = 2

// updateVerdict computes without the mutex, because that takes milliseconds for hundreds of members and
// commits wait for CheckMajority.
func (t *Tracker) updateVerdict() {
	if !t.verdictMutex.TryLock() {
		return
	}
	defer t.verdictMutex.Unlock()
	clusterMap, now := t.state.GetMap(), time.Now()
	if now.Sub(t.verdictTime) < GetInterval(len(clusterMap.Nodes))/verdictsPerInterval {
		return
	}
	t.verdictTime = now
	input := outlier.Input{Map: clusterMap, Signals: make(map[topology.NodeID]*topologypb.NodeSignals, len(clusterMap.Nodes)), Now: now}
	for id, observation := range t.ObserveMembers(clusterMap) {
		if observation.IsUp() {
			input.Signals[id] = observation.Report.Signals
		}
	}
	previous := *t.verdict.Load()
	if !t.log.IsLeader() {
		t.verdict.Store(new(outlier.FollowVerdict(previous, t.env.View.GetState().SlowNodes, input)))
		return
	}
	next := outlier.ComputeVerdict(previous, input)
	t.verdict.Store(&next)
	for _, id := range next.SlowNodes {
		if evidence := next.FindEvidence(id); previous.FindEvidence(id) == nil {
			t.env.Logger.Warn("a node is slow", "id", id, "cause", evidence.Cause, "reason", evidence.DescribeReason())
		}
	}
	for _, id := range previous.SlowNodes {
		if next.FindEvidence(id) == nil {
			t.env.Logger.Info("a node is no longer marked as slow", "id", id)
		}
	}
}
