package routing

import (
	"context"
	"sort"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// shardLocations is immutable.
type shardLocations struct {
	shards    []*quirev1.ShardLocation
	fetchTime time.Time
}

// RequestLocations makes the router fetch the locations of the shards, at most once in minDiscoveryInterval.
func (r *Router) RequestLocations() { r.locationRequests.Send() }

func (r *Router) runLocation(ctx context.Context) {
	for r.locationRequests.Wait(ctx) {
		if response, err := Call(ctx, r, &Options{}, api.LocateShards.Call, &quirev1.LocateShardsRequest{}); err == nil {
			r.locations.Store(&shardLocations{response.Shards, time.Now()})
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
	shards := locations.shards
	index := sort.Search(len(shards), func(index int) bool { return string(shards[index].End) > key })
	if index == len(shards) {
		return nil
	}
	return shards[index].Addresses
}

// PickHome returns the replica that holds the turns of folder, or else a commit gateway, which forwards.
func (r *Router) PickHome(folder string) *Gateway {
	addresses := r.FindReplicas(folder)
	if index := turn.FindHome(folder, len(addresses), func(index int) string { return addresses[index] }); index >= 0 {
		home := r.list.Load().byAddress[addresses[index]]
		if home == nil || home.getRank() == rankReportedDown {
			// The endpoints and the locations disagree.
			r.requestRefresh()
			r.RequestLocations()
		} else if home.IsUsable() {
			return home
		}
	}
	// One gateway for each folder keeps its transactions in their order of arrival.
	preferred := r.list.Load().preferred
	if index := turn.FindHome(folder, len(preferred), func(index int) string { return preferred[index].address }); index >= 0 {
		return preferred[index]
	}
	return nil
}
