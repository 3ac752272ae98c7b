package controller

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// exitCheckSilence is the silence of a required member or an index builder from which the leader checks its port.
	exitCheckSilence = 250 * time.Millisecond
	// stoppingPassInterval replaces passInterval while a member waits for the steps of its handover.
	stoppingPassInterval = 200 * time.Millisecond
)

// departureCounts counts the members for which requests or a shutdown wait until a pass has moved their work.
type departureCounts struct{ stoppingCount, exitedCount, downCount int }

// waitForNextPass returns after passInterval, or once a member has departed. It returns false if ctx has ended.
func (c *Controller) waitForNextPass(ctx context.Context) bool {
	for elapsed := suspicionPollInterval; lifetime.SleepUntilTick(ctx, suspicionPollInterval); elapsed += suspicionPollInterval {
		previous, current := c.departures, c.countDepartures()
		c.departures = current
		hasNewDeparture := current.stoppingCount > previous.stoppingCount || current.exitedCount > previous.exitedCount || current.downCount > previous.downCount
		if hasNewDeparture || elapsed >= passInterval || current.stoppingCount > 0 && elapsed >= stoppingPassInterval {
			return true
		}
	}
	return false
}

func (c *Controller) countDepartures() (counts departureCounts) {
	if !c.config.Log.IsLeader() {
		return counts
	}
	clusterMap := c.config.Machine.GetMap()
	for id, observation := range c.config.Heartbeats.ObserveMembers(clusterMap) {
		switch {
		case observation.Report == nil:
		case !observation.IsUp():
			counts.downCount++
		case c.hasRequiredMemberExited(clusterMap, id, observation) || c.hasBuilderExited(clusterMap, id, observation):
			counts.exitedCount++
		case observation.Report.IsStopping:
			counts.stoppingCount++
		}
	}
	return counts
}

// hasRequiredMemberExited returns NodeHealth.HasExited. Silence alone must not count: a group without that member
// may lie in one zone, and a short pause would then put writes there.
func (c *Controller) hasRequiredMemberExited(clusterMap *topologypb.ClusterMap, id topology.NodeID, observation heartbeat.Observation) bool {
	return observation.IsUp() && observation.Silence >= exitCheckSilence &&
		slices.ContainsFunc(clusterMap.BlobGroups, func(group *topologypb.BlobGroup) bool { return group.RequiredMember == id }) &&
		c.config.Peers.GetPeer(id).CheckPortClosed()
}

// hasBuilderExited returns NodeHealth.HasBuilderExited.
func (c *Controller) hasBuilderExited(clusterMap *topologypb.ClusterMap, id topology.NodeID, observation heartbeat.Observation) bool {
	return observation.IsUp() && observation.Silence >= exitCheckSilence &&
		slices.ContainsFunc(clusterMap.IndexPartitions, func(partition *topologypb.IndexPartition) bool { return partition.Builder == id }) &&
		c.config.Peers.GetPeer(id).CheckPortClosed()
}
