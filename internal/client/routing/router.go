package routing

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// readSliceDuration is short beside the latency of a read on separate machines; see journal/direct-reads.md.
const readSliceDuration = 2 * time.Millisecond

// ErrClosed is the error of a call on a closed client.
var ErrClosed = errcode.New(errcode.Unavailable, "the client is closed")

// Router holds the configured and the discovered gateways of one client.
type Router struct {
	// ClusterID is set by Connect.
	ClusterID string
	// ReadWindowMs is the cluster's setting as a node last reported it, or 0.
	ReadWindowMs atomic.Uint64
	// Budget pays for all of the client's hedges, and for its retries after a reply.
	Budget hedge.Budget

	pool    *transport.Pool
	tasks   *lifetime.Group
	timeout time.Duration
	seeds   []string
	// readSliceOrigin is random, so that clients do not rotate in step.
	readSliceOrigin  time.Time
	list             atomic.Pointer[gatewayList]
	isDiscovering    atomic.Bool
	refreshRequests  chan struct{}
	locations        atomic.Pointer[shardLocations]
	locationRequests lifetime.Signal
	trials           trialLimiter
	reads            readCounter
	policies         [callKindCount]hedge.Policy
	// answerTime is when any node last answered a small call, since readSliceOrigin.
	answerTime atomic.Int64
	// gatewayAnswerTime is when a commit gateway last served a read or a commit, since readSliceOrigin, or 0.
	gatewayAnswerTime atomic.Int64
	// slowTransferTime is when a transfer that has outlasted the timeout last made progress, or nil.
	slowTransferTime atomic.Pointer[time.Time]
	// otherMemberTime is the time of the last attempt at a member that is no commit gateway.
	otherMemberTime atomic.Pointer[time.Time]
	// fallback is the other member that last answered in place of a failed gateway, or nil.
	fallback atomic.Pointer[Gateway]
	// primaryID is the latest value of routingHints.GetPrimaryNodeId.
	primaryID atomic.Uint64
	// lineage holds the string of GetLineage.
	lineage atomic.Value
}

// NewRouter returns a Router whose calls fail after timeout without progress, and end with tasks.
func NewRouter(pool *transport.Pool, tasks *lifetime.Group, seeds []string, timeout time.Duration) *Router {
	r := &Router{
		pool: pool, tasks: tasks, timeout: timeout, seeds: slices.Clone(seeds), refreshRequests: make(chan struct{}, 1),
		locationRequests: lifetime.NewSignal(), readSliceOrigin: time.Now().Add(-rand.N(time.Hour)),
	}
	r.list.Store(&gatewayList{})
	r.setEndpoints(nil)
	return r
}

// Connect waits for an answer of one seed, and then keeps refreshing the lineage, and the nodes if shouldDiscover.
func (r *Router) Connect(ctx context.Context, shouldDiscover bool) error {
	response, err := r.fetchEndpoints(ctx)
	if errcode.Has(err, errcode.Unauthenticated) && len(r.seeds) > 1 {
		// The seed that refused may belong to another cluster.
		if response = r.queryAllSeeds(ctx); response != nil {
			err = nil
		}
	}
	if err == nil {
		err = r.compareSeeds(ctx, response.ClusterId)
	}
	if err != nil {
		return err
	}
	r.ClusterID = response.ClusterId
	r.ReadWindowMs.Store(response.ReadWindowMs)
	r.pool.SetClusterID(response.ClusterId)
	r.SetLineage(response.Lineage)
	if shouldDiscover {
		r.setEndpoints(response.Endpoints)
		r.isDiscovering.Store(true)
		r.tasks.Start(r.runLocation)
	}
	r.tasks.Start(func(ctx context.Context) { r.runDiscovery(ctx, shouldDiscover) })
	return nil
}

// IsClosed reports whether the client's tasks have been stopped.
func (r *Router) IsClosed() bool { return r.tasks.GetContext().Err() != nil }

// WaitForBudget takes an attempt from the budget. It returns false if ctx ends first, or the client is closed.
func (r *Router) WaitForBudget(ctx context.Context) bool {
	for !r.Budget.TakeAttempt() {
		if r.IsClosed() || !lifetime.Sleep(ctx, lifetime.AddJitter(maxRetryBackoff)) {
			return false
		}
	}
	return true
}

// PickCommitGateway returns current if that is a commit gateway. Otherwise the calls that begin within
// one readSliceDuration get the same one, where they share packets, a read round and a batch. The slices
// rotate over the commit gateways that are not slow for kind.
func (r *Router) PickCommitGateway(current *Gateway, kind CallKind) *Gateway {
	if current != nil && current.discoveredRank.Load() == rankCommitGateway {
		return current
	}
	preferred := r.list.Load().preferred
	if len(preferred) == 0 {
		return r.pickFirst(nil)
	}
	sliceNumber, gatewayCount := uint64(time.Since(r.readSliceOrigin)/readSliceDuration), uint64(len(preferred))
	return r.bypassSlowGateway(preferred[sliceNumber%gatewayCount], kind, sliceNumber/gatewayCount)
}

// PickSnapshotGateway is PickTransactionGateway, unless a random other commit gateway is clearly faster. It is never nil.
// Comparing only two keeps all clients from choosing the same one.
func (r *Router) PickSnapshotGateway() *Gateway {
	first, preferred := r.pickFirst(r.PickTransactionGateway(nil, KindSnapshot)), r.list.Load().preferred
	if len(preferred) == 0 || first == r.getPrimary() {
		return first
	}
	second, now := preferred[rand.IntN(len(preferred))], time.Now()
	if second.IsUsable() && 5*second.latencies[KindSnapshot].GetEstimate(now) < 4*first.latencies[KindSnapshot].GetEstimate(now) {
		return second
	}
	return first
}

// PickGroupGateway returns the same gateway for all commits of the write group with groupID.
func (r *Router) PickGroupGateway(current *Gateway, groupID uint64) *Gateway {
	if preferred := r.list.Load().preferred; len(preferred) > 0 {
		return preferred[groupID%uint64(len(preferred))]
	}
	return current
}

func (r *Router) fetchEndpoints(ctx context.Context) (*quirev1.GetEndpointsResponse, error) {
	return Call(ctx, r, &Options{}, api.GetEndpoints.Call, &quirev1.GetEndpointsRequest{Lineage: r.GetLineage()})
}

// runDiscovery refreshes the lineage, and the gateways if shouldDiscover, periodically and on request, until ctx ends.
func (r *Router) runDiscovery(ctx context.Context, shouldDiscover bool) {
	// A node that has just started does not know the leader yet.
	r.requestRefresh()
	for lifetime.Sleep(ctx, minDiscoveryInterval) {
		interval := maxDiscoveryInterval
		if slices.ContainsFunc(r.list.Load().all, func(target *Gateway) bool { return target.getRank() == rankReportedCommitGateway }) {
			interval = reportedDiscoveryInterval
		}
		select {
		case <-ctx.Done():
			return
		case <-r.refreshRequests:
		case <-time.After(lifetime.AddJitter(interval)):
		}
		if response, err := r.fetchEndpoints(ctx); err == nil {
			if r.SetLineage(response.Lineage); shouldDiscover {
				r.setEndpoints(response.Endpoints)
			}
			r.ReadWindowMs.Store(response.ReadWindowMs)
		}
	}
}
