package controller

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	// exitCheckDelay is the lateness of a heartbeat of a required member or an index builder from which the leader checks its port.
	exitCheckDelay = 50 * time.Millisecond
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
		c.hasUnplannedDeparture = c.hasUnplannedDeparture || hasNewDeparture || current.stoppingCount > 0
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
	critical := c.getCriticalMembers(clusterMap)
	for id, observation := range c.config.Heartbeats.ObserveMembers(clusterMap) {
		switch {
		case observation.Report == nil || observation.IsUndecided():
		case !observation.IsUp():
			counts.downCount++
		case c.hasExited(critical.requiredIDs, clusterMap, id, observation) || c.hasExited(critical.builderIDs, clusterMap, id, observation):
			counts.exitedCount++
		case observation.Report.IsStopping:
			counts.stoppingCount++
		}
	}
	return counts
}

// criticalMembers has the required members of the blob groups of clusterMap, and the builders of its index partitions.
type criticalMembers struct {
	clusterMap              *topologypb.ClusterMap
	requiredIDs, builderIDs map[topology.NodeID]bool
}

func (c *Controller) getCriticalMembers(clusterMap *topologypb.ClusterMap) *criticalMembers {
	if cached := c.criticalIDs.Load(); cached != nil && cached.clusterMap == clusterMap {
		return cached
	}
	critical := &criticalMembers{clusterMap, map[topology.NodeID]bool{}, map[topology.NodeID]bool{}}
	for _, group := range clusterMap.BlobGroups {
		critical.requiredIDs[group.RequiredMember] = true
	}
	for _, partition := range clusterMap.IndexPartitions {
		critical.builderIDs[partition.Builder] = true
	}
	c.criticalIDs.Store(critical)
	return critical
}

// hasExited reports whether id is among ids, still counts as up, and has a closed port. Silence alone must not count: a group
// without its required member may lie in one zone, and a short pause would then put writes there.
func (c *Controller) hasExited(ids map[topology.NodeID]bool, clusterMap *topologypb.ClusterMap, id topology.NodeID, observation heartbeat.Observation) bool {
	return observation.IsUp() && observation.Silence >= heartbeat.GetInterval(len(clusterMap.Nodes))+exitCheckDelay && ids[id] && c.config.Peers.GetPeer(id).CheckPortClosed()
}
