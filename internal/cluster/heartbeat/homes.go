package heartbeat

import (
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// balanceHomes updates topology.State.HomePenalties after report. A commit gateway gets none, since the clients
// of its folders take no snapshot elsewhere, and so would not learn of it. It requires the mutex of the leader's Tracker.
func (t *Tracker) balanceHomes(report *topologypb.NodeReport) {
	clusterMap, now := t.env.View.GetState().Map, time.Now()
	for _, latency := range report.HomeLatencies {
		if !clusterMap.FindNode(latency.NodeId).GetIsCommitGateway() {
			t.homes.AddLatency(latency, now)
		}
	}
	t.env.View.SetHomePenalties(t.homes.UpdatePenalties(now))
}
