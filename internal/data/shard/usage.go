package shard

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxUsageCallCount limits the concurrent calls of one sum.
	maxUsageCallCount = 16
	// maxUsageDuration ends a call that has to read many pages. The router asks again for the rest.
	maxUsageDuration = 50 * time.Millisecond
)

var usageMethod = transport.NewMethod[shardpb.UsageRequest, shardpb.UsageResponse]("shard.SumUsage", transport.LaneRead)

// SumUsage sums the objects in keyRange at version.
func (r *Router) SumUsage(ctx context.Context, version keyspace.Version, keyRange keyspace.Range) (object.Usage, error) {
	return r.sumStripes(ctx, version, keyRange, false)
}

// SumHistoryBytes sums the retained values in keyRange that were replaced at or below version.
func (r *Router) SumHistoryBytes(ctx context.Context, version keyspace.Version, keyRange keyspace.Range) (int64, error) {
	usage, err := r.sumStripes(ctx, version, keyRange, true)
	return usage.Bytes, err
}

func (r *Router) sumStripes(ctx context.Context, version keyspace.Version, keyRange keyspace.Range, isHistory bool) (total object.Usage, err error) {
	var mutex sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(maxUsageCallCount)
	for _, part := range r.env.View.GetState().Map.SplitRange(keyRange) {
		calls.Go(func() error {
			for !part.IsEmpty() {
				response, err := r.sumAtOneReplica(ctx, &shardpb.UsageRequest{Version: version, Start: []byte(part.Start), End: []byte(part.End), IsHistory: isHistory})
				if err != nil {
					return err
				}
				mutex.Lock()
				total, part.Start = total.Add(object.Usage{Bytes: response.Bytes, ObjectCount: response.ObjectCount}), string(response.End)
				mutex.Unlock()
			}
			return nil
		})
	}
	err = calls.Wait()
	return total, err
}

func (r *Router) sumAtOneReplica(ctx context.Context, request *shardpb.UsageRequest) (*shardpb.UsageResponse, error) {
	if ctx.Err() != nil {
		return nil, newUnavailableError(ctx, nil, ctx.Err())
	}
	if r.local != nil && r.local.findHeldEnd(string(request.Start)) != "" && r.isLocalReady(ctx, request.Version) {
		if response, err := r.local.handleSumUsage(ctx, request); !errcode.Has(err, errcode.Unavailable) {
			return response, err
		}
	}
	return callShard(ctx, r, string(request.Start), func(ctx context.Context, peer *transport.Peer) (*shardpb.UsageResponse, error) {
		return usageMethod.Call(ctx, peer, request)
	})
}

func (r *Replica) handleSumUsage(ctx context.Context, request *shardpb.UsageRequest) (*shardpb.UsageResponse, error) {
	keyRange := keyspace.Range{Start: string(request.Start), End: string(request.End)}
	held := keyspace.Range{Start: keyRange.Start, End: min(keyRange.End, r.findHeldEnd(keyRange.Start))}
	if held.IsEmpty() {
		return nil, r.newNotHeldError(keyRange)
	}
	err := r.admitRead(ctx, request.Version)
	if err != nil {
		return nil, err
	}
	ticket, err := r.acquireScanSlot(ctx, held.Start)
	if err != nil {
		return nil, err
	}
	defer r.scanSlots.Release(ticket)
	var usage object.Usage
	var nextStart string
	if !request.IsHistory {
		usage, nextStart, err = r.sumObjects(request.Version, held)
	} else if r.retentions.HasRules() {
		err = r.retained.readRange(held, HistoryScope{Snapshot: request.Version}, func(reader retention.Reader) (err error) {
			usage.Bytes, nextStart, err = reader.SumHistoryBytes(held, request.Version)
			return err
		})
	}
	return &shardpb.UsageResponse{Bytes: usage.Bytes, ObjectCount: usage.ObjectCount, End: []byte(cmp.Or(nextStart, held.End))}, err
}

// sumObjects has the results of store.ScanUsage. The replica must be complete through version.
func (r *Replica) sumObjects(version keyspace.Version, keyRange keyspace.Range) (usage object.Usage, nextStart string, err error) {
	deadline := time.Now().Add(maxUsageDuration)
	if err = r.checkReadFloor(keyRange, version); err == nil {
		err = r.readStore(func(state *rangeState) error { return r.checkRange(state, keyRange, version) }, func() (err error) {
			if source, hasSums := r.store.(store.UsageReader); hasSums {
				usage, nextStart, err = source.SumUsage(version, keyRange, deadline)
			} else {
				usage, nextStart, err = store.ScanUsage(getDeadlineScanner(r.store), version, keyRange, deadline)
			}
			return err
		})
	}
	err = r.retained.retryBelowFloor(err, keyRange, HistoryScope{}, func(reader retention.Reader) (err error) {
		usage, nextStart, err = store.ScanUsage(reader, version, keyRange, deadline)
		return err
	})
	return usage, nextStart, err
}
