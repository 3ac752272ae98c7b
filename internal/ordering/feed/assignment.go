package feed

import (
	"slices"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// maxSubscribersPerRelay is the capacity of a relay. With 74 subscribers at 25,000 commits/s, a follower was half idle.
const maxSubscribersPerRelay = 100

// Relays assigns each node the voter whose feed it follows. Gateways push every batch to all serving voters,
// so any of them can attach the bundles to a frame or a page. See journal/waiting-readers.md and journal/voter-isolation.md.
type Relays struct {
	voters, serving []topology.NodeID
	// pushTargets are the serving voters, and those whose replica follows their own feed.
	pushTargets []topology.NodeID
	// isLegacy selects the assignment of release 0.6.0, in which each change of serving moves most nodes.
	isLegacy bool
}

// NewRelays spares the voters that are down or catching up. It spares slow followers, and the leader, which is the
// busiest voter, while the others have the capacity.
func NewRelays(state *topology.State) Relays {
	voters := state.Map.GetVoterIDs()
	subscriberCount := len(state.Map.Nodes) - len(voters) - len(state.DownNodes)
	countForLoad := max(1, (subscriberCount+maxSubscribersPerRelay-1)/maxSubscribersPerRelay)
	var serving, slow []topology.NodeID
	for _, id := range voters {
		switch {
		case id == state.LeaderID || state.IsDown(id) || slices.Contains(state.CatchingUpNodes, id):
		case state.IsSlow(id):
			slow = append(slow, id)
		default:
			serving = append(serving, id)
		}
	}
	if missingCount := countForLoad - len(serving); missingCount > 0 {
		serving = append(serving, slow[:min(missingCount, len(slow))]...)
	}
	if len(serving) < min(countForLoad, 2) && slices.Contains(voters, state.LeaderID) {
		serving = append(serving, state.LeaderID)
	}
	if slices.Sort(serving); len(serving) == 0 {
		serving = voters
	}
	pushTargets := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool {
		return !slices.Contains(serving, id) && (state.IsDown(id) || !state.Map.FindNode(id).GetIsStorage())
	})
	return Relays{voters, serving, pushTargets, topology.GetClusterVersion(state.Map.ClusterMap) < release.ClusterVersion7}
}

// FindRelay returns id itself for a voter. Each other node has a fixed voter, which it leaves only while that does not serve.
func (r Relays) FindRelay(id topology.NodeID) topology.NodeID {
	switch fixedID := r.voters[id%uint64(len(r.voters))]; {
	case slices.Contains(r.voters, id):
		return id
	case r.isLegacy:
		return r.serving[id%uint64(len(r.serving))]
	case slices.Contains(r.serving, fixedID):
		return fixedID
	default:
		return r.serving[r.getSubstituteIndex(id, len(r.serving))]
	}
}

// getSubstituteIndex spreads the nodes with the same fixed voter evenly over substituteCount others.
func (r Relays) getSubstituteIndex(id topology.NodeID, substituteCount int) uint64 {
	return id / uint64(len(r.voters)) % uint64(substituteCount)
}

// listVoters returns all voters, in the order in which the node id asks them while it follows relayID. The serving ones
// precede the others, to which gateways push no bundles.
func (r Relays) listVoters(id, relayID topology.NodeID) []topology.NodeID {
	ordered := append(make([]topology.NodeID, 0, len(r.voters)), relayID)
	if others := slices.DeleteFunc(slices.Clone(r.serving), func(other topology.NodeID) bool { return other == relayID }); len(others) > 0 {
		first := r.getSubstituteIndex(id, len(others))
		ordered = append(append(ordered, others[first:]...), others[:first]...)
	}
	for _, other := range r.voters {
		if !slices.Contains(ordered, other) {
			ordered = append(ordered, other)
		}
	}
	return ordered
}

// relayCache retains the Relays of the last state, since NewRelays visits every node.
type relayCache struct{ last atomic.Pointer[cachedRelays] }

type cachedRelays struct {
	state  *topology.State
	relays Relays
}

// NewPushTargets returns a function that lists the nodes to which a gateway pushes each batch. Its results are immutable.
func NewPushTargets(view *topology.View) func() []topology.NodeID {
	cache := new(relayCache)
	return func() []topology.NodeID { return cache.getRelays(view.GetState()).pushTargets }
}

func (c *relayCache) getRelays(state *topology.State) Relays {
	cached := c.last.Load()
	if cached == nil || cached.state != state {
		cached = &cachedRelays{state, NewRelays(state)}
		c.last.Store(cached)
	}
	return cached.relays
}
