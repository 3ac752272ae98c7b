package feed

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// minNamedRangeCount is the size from which a voter retains the ranges of a node's fetches. A replica has hundreds,
// and fetches most when the voters are congested.
const minNamedRangeCount = 16

// namedRanges is a range set with a random id.
type namedRanges struct {
	id     uint64
	ranges keyspace.RangeSet
	// voterIDs has the voters that have received ranges.
	voterIDs sync.Map
}

// nameRanges returns the same result while ranges are unchanged. The id of a small set is 0.
func (f *fetcher) nameRanges(ranges keyspace.RangeSet) *namedRanges {
	if len(ranges) < minNamedRangeCount {
		return &namedRanges{ranges: ranges}
	}
	named := f.lastRanges.Load()
	if named == nil || !named.ranges.IsEqual(ranges) {
		named = &namedRanges{id: rand.Uint64() | 1, ranges: ranges}
		f.lastRanges.Store(named)
	}
	return named
}

// callVoter sends a copy of request, with the ranges of named unless the voter has them.
func (f *fetcher) callVoter(ctx context.Context, voterID topology.NodeID, request *feedpb.FetchRequest, named *namedRanges) (*feedpb.FetchResponse, error) {
	peer := f.env.Peers.GetPeer(voterID)
	defer peer.WatchSilence(ctx).Stop()
	request = request.CloneVT()
	request.NodeId, request.RangesId = f.env.NodeID, named.id
	if _, isKnown := named.voterIDs.LoadOrStore(voterID, true); isKnown {
		if response, err := fetchMethod.Call(ctx, peer, request); !response.GetNeedsRanges() {
			return response, err
		}
		request = request.CloneVT()
	}
	request.Ranges = topology.EncodeRangeSet(named.ranges)
	return fetchMethod.Call(ctx, peer, request)
}

// rangeRegistry has a voter's latest namedRanges of each node.
type rangeRegistry struct{ byNodeID sync.Map }

func (r *rangeRegistry) resolveRanges(request *feedpb.FetchRequest) (ranges keyspace.RangeSet, isKnown bool) {
	if ranges = topology.DecodeRangeSet(request.Ranges); request.RangesId == 0 {
		return ranges, true
	}
	if len(ranges) > 0 {
		r.byNodeID.Store(request.NodeId, &namedRanges{id: request.RangesId, ranges: ranges})
		return ranges, true
	}
	stored, _ := r.byNodeID.Load(request.NodeId)
	if named, isFound := stored.(*namedRanges); isFound && named.id == request.RangesId {
		return named.ranges, true
	}
	return nil, false
}
