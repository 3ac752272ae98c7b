package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	maxComparedSeedCount = 8
	// seedComparisonTimeout is the delay that a silent seed adds to Connect.
	seedComparisonTimeout = 100 * time.Millisecond
)

// queryAllSeeds returns the first answer within probeTimeout, or nil.
func (r *Router) queryAllSeeds(ctx context.Context) *quirev1.GetEndpointsResponse {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	var first atomic.Pointer[quirev1.GetEndpointsResponse]
	var queries sync.WaitGroup
	for _, target := range r.list.Load().all {
		queries.Go(func() {
			if response, err := api.GetEndpoints.Call(ctx, target.peer, &quirev1.GetEndpointsRequest{}); err == nil && first.CompareAndSwap(nil, response) {
				cancel()
			}
		})
	}
	queries.Wait()
	return first.Load()
}

// compareSeeds fails if a seed of a cluster other than clusterID accepts the client too, since chance would select the cluster.
func (r *Router) compareSeeds(ctx context.Context, clusterID string) error {
	seeds := r.list.Load().all
	if len(seeds) == 1 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, seedComparisonTimeout)
	defer cancel()
	var queries errgroup.Group
	for _, seed := range seeds[:min(len(seeds), maxComparedSeedCount)] {
		queries.Go(func() error {
			if response, err := api.GetEndpoints.Call(ctx, seed.peer, &quirev1.GetEndpointsRequest{}); err == nil && response.ClusterId != clusterID {
				return errcode.New(errcode.InvalidArgument, "endpoint %s belongs to cluster %s, and another endpoint to cluster %s", seed.address, response.ClusterId, clusterID)
			}
			return nil
		})
	}
	return queries.Wait()
}
