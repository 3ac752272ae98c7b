package feed

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// maxAttachedBytes bounds the bundles of one page, which shares a connection with bundle writes.
const maxAttachedBytes = 4 << 20

// BundleCache returns, for each of refs, the bundle if it is in memory, and otherwise nil.
type BundleCache func(refs []object.BundleRef) [][]byte

// Relays assigns each node the voter whose feed it follows. Gateways send that voter the node's bundles,
// which then travel with the feed's pages. See journal/feed-relay.md.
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

// attachBundles attaches none if the voter's budget of responses has no capacity. The replica then fetches them from their holders.
func attachBundles(ctx context.Context, response *feedpb.FetchResponse, findBundles BundleCache) error {
	commits, err := decodeCommits(response.Commits)
	refs, byteCount := make([]object.BundleRef, len(commits)), 0
	for index := range commits {
		refs[index] = commits[index].Bundle
	}
	response.Bundles = findBundles(refs)
	for index, bundle := range response.Bundles {
		if byteCount+len(bundle) > maxAttachedBytes {
			response.Bundles = response.Bundles[:index]
			break
		}
		byteCount += len(bundle)
	}
	if transport.ReserveResponse(ctx, byteCount) != nil {
		response.Bundles = nil
	}
	return err
}
