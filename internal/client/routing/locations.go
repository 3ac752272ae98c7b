package routing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/homebalance"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// shardLocations is immutable.
type shardLocations struct {
	stripes stripe.Table
	// segments and addresses are by the id of the segment and of the shard.
	segments  map[uint64][]byte
	addresses map[uint64][]string
	fetchTime time.Time
	// readOwnerIDs is by the address of a replica.
	readOwnerIDs map[string]uint64
}

// unpackLocations decodes packed, which omits the content of knownSegments.
func unpackLocations(packed *quirev1.PackedLocations, knownSegments map[uint64][]byte) (locations *shardLocations, err error) {
	locations = &shardLocations{segments: map[uint64][]byte{}, addresses: map[uint64][]string{}, fetchTime: time.Now()}
	segments := make([][]byte, len(packed.GetSegments()))
	for index, segment := range packed.GetSegments() {
		if segments[index] = segment.Stripes; len(segment.Stripes) == 0 {
			segments[index] = knownSegments[segment.Id]
		}
		locations.segments[segment.Id] = segments[index]
	}
	for _, shard := range packed.GetShards() {
		for _, index := range shard.AddressIndexes {
			if uint64(index) >= uint64(len(packed.Addresses)) {
				return nil, codec.ErrMalformed
			}
			locations.addresses[shard.Id] = append(locations.addresses[shard.Id], packed.Addresses[index])
		}
	}
	locations.readOwnerIDs = map[string]uint64{}
	for index := range min(len(packed.GetAddresses()), len(packed.GetReadOwnerIds())) {
		locations.readOwnerIDs[packed.Addresses[index]] = packed.ReadOwnerIds[index]
	}
	locations.stripes, err = stripe.DecodeSegments(segments)
	return locations, err
}

// RequestLocations makes the router fetch the locations of the shards, at most once in minDiscoveryInterval.
func (r *Router) RequestLocations() { r.locationRequests.Send() }

func (r *Router) runLocation(ctx context.Context) {
	var knownSegments map[uint64][]byte
	for r.locationRequests.Wait(ctx) {
		request := &quirev1.LocateShardsRequest{IsPacked: true, KnownSegmentIds: slices.Collect(maps.Keys(knownSegments))}
		if response, err := Call(ctx, r, &Options{}, api.LocateShards.Call, request); err == nil {
			if locations, err := unpackLocations(response.Packed, knownSegments); err == nil {
				knownSegments = locations.segments
				r.locations.Store(locations)
			}
		}
		r.locationRequests.Clear()
		lifetime.Sleep(ctx, minDiscoveryInterval)
	}
}

// FindReplicas returns the addresses of the replicas of key's shard, or none while they are not known.
// Only a client that calls it fetches locations.
func (r *Router) FindReplicas(key string) []string {
	locations := r.locations.Load()
	if locations == nil || time.Since(locations.fetchTime) > maxDiscoveryInterval {
		r.RequestLocations()
	}
	if locations == nil {
		return nil
	}
	return locations.addresses[locations.stripes[locations.stripes.FindIndex(key)].ShardID]
}

// SetHomePenalties records the penalties that a gateway has reported.
func (r *Router) SetHomePenalties(penalties homebalance.Penalties) { r.homePenalties.Store(penalties) }

// PickHome returns the replica that holds the turns of folder, or else a commit gateway, which forwards.
func (r *Router) PickHome(folder string) *Gateway {
	addresses := r.FindReplicas(folder)
	if primary := r.getPrimary(); primary != nil && slices.Contains(addresses, primary.address) {
		return primary
	}
	list := r.list.Load()
	if index := r.findHomeIndex(folder, addresses); index >= 0 {
		home := list.byAddress[addresses[index]]
		if home == nil || home.IsUsable() && home.isReported() {
			// The endpoints and the locations disagree.
			r.requestRefresh()
			r.RequestLocations()
		} else if home.IsUsable() {
			return home
		}
	}
	// One gateway for each folder keeps its transactions in their order of arrival.
	return r.findOwner(folder)
}

// findHomeIndex returns the index of folder's home among the addresses of its replicas, or -1.
func (r *Router) findHomeIndex(folder string, addresses []string) int {
	nodeIDs := r.list.Load().nodeIDs
	penalties, _ := r.homePenalties.Load().(homebalance.Penalties)
	return turn.FindBalancedHome(folder, penalties, len(addresses), func(index int) (string, uint64) { return addresses[index], nodeIDs[addresses[index]] })
}
