package routing

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/stripe"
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
	readOwnerIDs      map[string]uint64
	allowsDirectReads bool
}

// unpackLocations decodes packed, which omits the content of knownSegments.
func unpackLocations(packed *quirev1.PackedLocations, knownSegments map[uint64][]byte) (locations *shardLocations, err error) {
	locations = &shardLocations{segments: map[uint64][]byte{}, addresses: map[uint64][]string{}, fetchTime: time.Now(), allowsDirectReads: packed.GetAllowsDirectReads()}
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

// findReplicas returns the addresses of the replicas of key's shard, or none while they are not known.
// Only a client that calls it fetches locations.
func (r *Router) findReplicas(key string) []string {
	locations := r.locations.Load()
	if locations == nil || time.Since(locations.fetchTime) > maxDiscoveryInterval {
		r.RequestLocations()
	}
	if locations == nil {
		return nil
	}
	return locations.addresses[locations.stripes[locations.stripes.FindIndex(key)].ShardID]
}
