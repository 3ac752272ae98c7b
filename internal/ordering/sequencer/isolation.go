package sequencer

import (
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// contactLifetime is how long an answer of a leader with a majority disproves isolation.
const contactLifetime = 100 * time.Millisecond

// CheckIsolation returns Unavailable at once if any other leader, and half of the voters or more, are unhealthy or suspected.
func (c *Client) CheckIsolation() error {
	isSilent := func(id topology.NodeID) bool {
		peer := c.leader.peers.GetPeer(id)
		return peer.IsSuspected() || !peer.IsHealthy()
	}
	state := c.leader.view.GetState()
	if state.LeaderID != c.nodeID && !isSilent(state.LeaderID) {
		return nil
	}
	voterIDs, silentCount := state.Map.GetVoterIDs(), 0
	for _, id := range voterIDs {
		if isSilent(id) {
			silentCount++
		}
	}
	if 2*silentCount < len(voterIDs) {
		return nil
	}
	// After `cluster resume`, a leader needs no majority of the voters in the map. The caller's retry then passes.
	c.BeginReadVersion()
	refusal := c.leader.describeOutage(errcode.New(errcode.Unavailable, "this node cannot reach a leader with a majority: %d of %d voters do not answer it", silentCount, len(voterIDs)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clock.GetAge(c.heardAt) < contactLifetime {
		return nil
	}
	return refusal
}
