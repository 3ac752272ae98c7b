package feed

import (
	"slices"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// Relays assigns each node the voter whose feed it follows. Gateways send that voter the node's bundles,
// which then travel with the frames. See journal/feed-relay.md.
type Relays struct{ voters, followers []topology.NodeID }

// NewRelays spares the leader, which is the busiest voter, and the voters that are down or slow.
func NewRelays(state *topology.State) Relays {
	voters := state.Map.GetVoterIDs()
	followers := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool {
		return id == state.LeaderID || state.IsDown(id) || state.IsSlow(id)
	})
	if len(followers) == 0 {
		followers = voters
	}
	return Relays{voters, followers}
}

// FindRelay returns id itself for a voter.
func (r Relays) FindRelay(id topology.NodeID) topology.NodeID {
	if slices.Contains(r.voters, id) {
		return id
	}
	return r.followers[id%uint64(len(r.followers))]
}

// relayCache retains the Relays of the last state, since NewRelays visits every node.
type relayCache struct{ last atomic.Pointer[cachedRelays] }

type cachedRelays struct {
	state  *topology.State
	relays Relays
}

func (c *relayCache) getRelays(state *topology.State) Relays {
	cached := c.last.Load()
	if cached == nil || cached.state != state {
		cached = &cachedRelays{state, NewRelays(state)}
		c.last.Store(cached)
	}
	return cached.relays
}
