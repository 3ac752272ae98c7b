package gateway

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// LocateShards returns the replicas of the stripes under a prefix.
func (g *Gateway) LocateShards(_ context.Context, request *quirev1.LocateShardsRequest) (*quirev1.LocateShardsResponse, error) {
	if err := keyspace.ValidatePrefix(request.Prefix); err != nil {
		return nil, err
	}
	state, response := g.config.View.GetState(), &quirev1.LocateShardsResponse{}
	if request.IsPacked {
		response.Packed = packLocations(state, request)
		return response, nil
	}
	for shard, keyRange := range state.Map.SplitRange(keyspace.NewPrefixRange(request.Prefix)) {
		response.Shards = append(response.Shards, &quirev1.ShardLocation{End: []byte(keyRange.End), Addresses: listUsableReplicas(state, shard)})
	}
	return response, nil
}

func listUsableReplicas(state *topology.State, shard *topologypb.Shard) (addresses []string) {
	for _, id := range shard.Replicas {
		if !state.IsDown(id) && !state.IsSlow(id) {
			addresses = append(addresses, state.Map.FindNode(id).Address)
		}
	}
	return addresses
}

func packLocations(state *topology.State, request *quirev1.LocateShardsRequest) *quirev1.PackedLocations {
	packed, stripes := &quirev1.PackedLocations{}, state.Map.PackStripes(request.Prefix)
	packed.AllowsDirectReads = topology.GetClusterVersion(state.Map.ClusterMap) >= release.ClusterVersion7
	knownIDs, addressIndexes := slices.Sorted(slices.Values(request.KnownSegmentIds)), map[string]uint32{}
	for _, segment := range stripes.Segments {
		sent := &quirev1.PackedLocations_Segment{Id: segment.Id}
		if _, isKnown := slices.BinarySearch(knownIDs, segment.Id); !isKnown {
			sent.Stripes = segment.Stripes
		}
		packed.Segments = append(packed.Segments, sent)
	}
	for _, shard := range state.Map.Shards {
		if !stripes.HasShard[shard.Id] {
			continue
		}
		sent := &quirev1.PackedLocations_Shard{Id: shard.Id}
		for _, address := range listUsableReplicas(state, shard) {
			if _, isListed := addressIndexes[address]; !isListed {
				addressIndexes[address] = uint32(len(packed.Addresses))
				packed.Addresses = append(packed.Addresses, address)
			}
			sent.AddressIndexes = append(sent.AddressIndexes, addressIndexes[address])
		}
		packed.Shards = append(packed.Shards, sent)
	}
	packed.ReadOwnerIds = make([]uint64, len(packed.Addresses))
	for _, node := range state.Map.Nodes {
		if index, isListed := addressIndexes[node.Address]; isListed {
			packed.ReadOwnerIds[index] = state.Map.ReadOwners.FindOwner(node.Id)
		}
	}
	return packed
}
