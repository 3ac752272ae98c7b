package controller

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// exitCheckSilence is the silence of a required member from which the leader checks its port.
const exitCheckSilence = 250 * time.Millisecond

// hasRequiredMemberExited returns NodeHealth.HasExited. Silence alone must not count: a group without that member
// may lie in one zone, and a short pause would then put writes there.
func (c *Controller) hasRequiredMemberExited(clusterMap *topologypb.ClusterMap, id topology.NodeID, observation heartbeat.Observation) bool {
	return observation.IsUp() && observation.Silence >= exitCheckSilence &&
		slices.ContainsFunc(clusterMap.BlobGroups, func(group *topologypb.BlobGroup) bool { return group.RequiredMember == id }) &&
		c.config.Peers.GetPeer(id).CheckPortClosed()
}
