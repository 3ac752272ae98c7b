package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// localTimeout is the wait for the local replica after which it counts as lagging. A remote read costs
	// several local ones, so a short wait keeps saturated replicas saturated. See journal/hot-replicas.md.
	localTimeout = 500 * time.Millisecond
	// callTimeout bounds one call, beyond the time for which it asks the replica to wait.
	callTimeout = versionTimeout + time.Second
	// retryWindow is the time during which a read that no replica served is routed again with the
	// latest map, every retryDelay.
	retryWindow = time.Second
	retryDelay  = 25 * time.Millisecond
)

// Router reads from the shard replicas of the whole cluster. Its results may share memory with the
// local replica and must not be modified.
type Router struct {
	env   environment.Environment
	local *Replica
	// missedVersion is the last version that the local replica did not reach within localTimeout.
	// Reads do not wait for the local replica until it is there.
	missedVersion atomic.Uint64
	hedges        hedge.Hedger
	refusals      refusalTable
}

// NewRouter returns a Router that prefers the local replica, which may be nil.
func NewRouter(env environment.Environment, local *Replica) *Router {
	return &Router{env: env, local: local}
}

// GetLocalVersion returns the version through which the local replica is complete at key, or 0 if
// it does not hold key.
func (r *Router) GetLocalVersion(key string) keyspace.Version {
	if r.local == nil || !r.local.ranges.Load().held.Contains(key) {
		return 0
	}
	return r.local.progress.getApplied()
}

// IsLocalCurrent reports whether the local replica holds key and is not known to lag or to be stalled.
func (r *Router) IsLocalCurrent(key string) bool {
	return r.GetLocalVersion(key) != 0 && !r.isLocalLagging() && !r.env.Disk.IsStalled()
}

// isLocalReady reports whether the local replica is complete through version, after a short wait
// unless it is known to lag.
func (r *Router) isLocalReady(ctx context.Context, version keyspace.Version) bool {
	if r.env.Disk.IsStalled() {
		return false
	}
	if r.local.progress.getApplied() >= version {
		return !r.local.isDamaged.Load()
	}
	if r.isLocalLagging() {
		return false
	}
	isReached := r.local.reachVersion(ctx, version, localTimeout)
	if !isReached && ctx.Err() == nil {
		r.missedVersion.Store(version)
	}
	return isReached
}

func (r *Router) isLocalLagging() bool {
	return r.local == nil || r.local.isStalled.Load() || r.local.isDamaged.Load() || r.local.isBelowFeedFloor() ||
		r.local.progress.getApplied() < r.missedVersion.Load()
}

// rotateNodes returns a copy of ids that starts at the index selected by offset.
func rotateNodes(ids []topology.NodeID, offset uint64) []topology.NodeID {
	if len(ids) == 0 {
		return nil
	}
	start := offset % uint64(len(ids))
	return slices.Concat(ids[start:], ids[:start])
}

// orderReplicas returns the nodes of shard in the order in which to ask them: this node unless it
// lags, healthy replicas, joining nodes, and the rest. Different routers start at different replicas.
func (r *Router) orderReplicas(shard *topologypb.Shard) []topology.NodeID {
	getRank := func(id topology.NodeID) int {
		switch {
		case id == r.env.NodeID && r.isLocalLagging():
			return 2
		case id != r.env.NodeID && !r.env.Peers.IsHealthy(id):
			return 4
		case slices.Contains(shard.Joining, id):
			return 3
		case id == r.env.NodeID:
			return 0
		case r.env.View.GetState().IsSlow(id):
			return 2
		}
		return 1
	}
	ids := append(rotateNodes(shard.Replicas, r.env.NodeID+shard.Id), shard.Joining...)
	if r.env.Disk.IsStalled() && len(shard.Replicas) > 1 {
		// A local call cannot be abandoned, so it would hold up the answer of another replica.
		ids = slices.DeleteFunc(ids, func(id topology.NodeID) bool { return id == r.env.NodeID })
	}
	owners := &r.env.View.GetState().Map.ReadOwners
	slices.SortStableFunc(ids, func(a, b topology.NodeID) int {
		return cmp.Or(getRank(a)-getRank(b), owners.GetDistance(r.env.NodeID, a)-owners.GetDistance(r.env.NodeID, b))
	})
	return ids
}

// intersectNodes returns the nodes of preferred that are also in other, if one call to them can
// replace two calls without losing the failover.
func intersectNodes(preferred, other []topology.NodeID) (common []topology.NodeID, isMergeable bool) {
	common = slices.DeleteFunc(slices.Clone(preferred), func(id topology.NodeID) bool { return !slices.Contains(other, id) })
	return common, len(common) > 0 && len(common) >= min(2, len(preferred), len(other))
}

// callReplicas returns the first answer among the candidates. SnapshotTooOld is an answer, since
// floors follow the log; every other failure becomes Unavailable.
func callReplicas[T any](ctx context.Context, r *Router, candidates []topology.NodeID, call func(context.Context, *transport.Peer) (T, error)) (T, error) {
	return hedgeReplicas(ctx, r, &r.hedges, candidates, call)
}

// hedgeReplicas is callReplicas for calls whose latencies hedger measures.
func hedgeReplicas[T any](ctx context.Context, r *Router, hedger *hedge.Hedger, candidates []topology.NodeID, call func(context.Context, *transport.Peer) (T, error)) (T, error) {
	type answer struct {
		value   T
		refusal error
	}
	callContext, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var isRefused, lacksMemory atomic.Bool
	first, err := hedge.Run(callContext, hedger, len(candidates), 0, func(ctx context.Context, index int) (answer, error) {
		if r.refusals.isRefusing(candidates[index]) {
			isRefused.Store(true)
			return answer{}, errBacklogged
		}
		value, err := call(ctx, r.env.Peers.GetPeer(candidates[index]))
		if errcode.Has(err, errcode.SnapshotTooOld) {
			return answer{refusal: err}, nil
		}
		if errcode.Has(err, errcode.Overloaded) {
			isRefused.Store(true)
			r.refusals.recordRefusal(candidates[index])
		}
		if errcode.Has(err, errcode.TooLarge) {
			lacksMemory.Store(true)
		}
		return answer{value: value}, err
	})
	if err != nil && lacksMemory.Load() && ctx.Err() == nil {
		return first.value, errcode.New(errcode.Overloaded, "the shard replicas on nodes %v have no free memory for the result; retry later", candidates)
	}
	if err != nil && isRefused.Load() && ctx.Err() == nil {
		return first.value, errBacklogged
	}
	if err != nil {
		return first.value, newUnavailableError(ctx, candidates, err)
	}
	return first.value, first.refusal
}

// CallReplicas returns the first answer of the replicas of key, as a read of the Router would get it. It makes no second round.
func CallReplicas[T any](ctx context.Context, r *Router, hedger *hedge.Hedger, key string, call func(context.Context, *transport.Peer) (T, error)) (T, error) {
	shard, _ := r.env.View.GetState().Map.FindShard(key)
	return hedgeReplicas(ctx, r, hedger, r.orderReplicas(shard), call)
}

// WaitForLocalVersion returns the version through which the local replica of key is complete, once that is at least minVersion.
// It fails as a read of that replica would.
func (r *Router) WaitForLocalVersion(ctx context.Context, key string, minVersion keyspace.Version) (keyspace.Version, error) {
	if !r.IsLocalCurrent(key) {
		return 0, errcode.New(errcode.Unavailable, "node %d has no current replica of key %q", r.env.NodeID, key)
	}
	err := r.local.admitRead(ctx, minVersion)
	return r.local.progress.getApplied(), err
}

// callShard is callReplicas for the shard of key, with retries under the latest map.
func callShard[T any](ctx context.Context, r *Router, key string, call func(context.Context, *transport.Peer) (T, error)) (answer T, err error) {
	err = retryUnavailable(ctx, func(bool) (err error) {
		answer, err = CallReplicas(ctx, r, &r.hedges, key, call)
		return err
	})
	return answer, err
}

// newUnavailableError reports that no candidate answered. It wraps the error of an ended ctx.
func newUnavailableError(ctx context.Context, candidates []topology.NodeID, cause error) error {
	text := strings.ReplaceAll(fmt.Sprint(cause), "\n", "; ")
	err := errcode.New(errcode.Unavailable, "no shard replica among nodes %v answered: %s", candidates, text)
	if ctx.Err() != nil {
		return fmt.Errorf("%w: %w", err, ctx.Err())
	}
	return err
}

// retryUnavailable repeats attempt while it returns Unavailable, until retryWindow has passed.
func retryUnavailable(ctx context.Context, attempt func(isRetry bool) error) error {
	startTime := time.Now()
	for isRetry := false; ; isRetry = true {
		err := attempt(isRetry)
		if !errcode.Has(err, errcode.Unavailable) || time.Since(startTime) >= retryWindow || isRetry && !lifetime.Sleep(ctx, retryDelay) {
			return err
		}
	}
}
