package shard

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// maxParallelCalls bounds the concurrent calls of one Get.
	maxParallelCalls = 16
	// maxCallKeyCount bounds the keys of one call.
	maxCallKeyCount = 4096
	// getStepKeyCount bounds the keys of one read of the store, whose descriptors may each have 500 KB.
	getStepKeyCount = 8
)

// keyGroup is the keys of a Get that one call serves.
type keyGroup struct {
	candidates []topology.NodeID
	// indexes are positions in the result of the Get.
	indexes []int
	// allowsOlderVersion is that of the request. olderVersion is the oldest that a replica has chosen then, or 0.
	allowsOlderVersion bool
	olderVersion       uint64
}

// Get returns the state of keys at version, in the order of keys.
func (r *Router) Get(ctx context.Context, version uint64, keys []string) ([]object.Entry, error) {
	return r.GetMetered(ctx, version, keys, func(int) error { return nil })
}

// GetMetered is Get that loads the descriptors in bounded steps, and calls chargeBytes with the size of each.
// The calls are serial. It stops at an error of chargeBytes, and returns it.
func (r *Router) GetMetered(ctx context.Context, version uint64, keys []string, chargeBytes func(int) error) ([]object.Entry, error) {
	entries := newEntries(keys)
	if len(keys) == 0 {
		return entries, nil
	}
	if ctx.Err() != nil {
		return nil, newUnavailableError(ctx, nil, ctx.Err())
	}
	if startTime, scope := time.Now(), GetHistoryScope(ctx); r.holdsLocally(keys) && r.isLocalReady(ctx, scope.getRequiredVersion(version)) {
		if err := r.getLocalEntries(version, scope, entries, chargeBytes); err == nil {
			r.local.observeRead(startTime)
			return entries, nil
		} else if !errcode.Has(err, errcode.Unavailable) {
			return nil, err
		}
	}
	_, err := r.getFromReplicas(ctx, version, false, keys, entries, chargeBytes)
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// GetAtAppliedVersion is GetMetered without a wait for the replicas to reach maxVersion. Each entry is the state of its key
// at some version from minVersion through maxVersion.
func (r *Router) GetAtAppliedVersion(ctx context.Context, maxVersion uint64, keys []string, chargeBytes func(int) error) (entries []object.Entry, minVersion uint64, err error) {
	entries = newEntries(keys)
	minVersion, err = r.getFromReplicas(ctx, maxVersion, true, keys, entries, chargeBytes)
	return entries, minVersion, err
}

// getFromReplicas sets entries, and returns the oldest version that was read.
func (r *Router) getFromReplicas(ctx context.Context, version uint64, allowsOlderVersion bool, keys []string, entries []object.Entry, chargeBytes func(int) error) (uint64, error) {
	// chargeBytes may wait for a timer, and a goroutine that waits for a sync.Mutex stops the clock of package synctest.
	lock := make(chan struct{}, 1)
	chargeSerially := func(byteCount int) error {
		lock <- struct{}{}
		defer func() { <-lock }()
		return chargeBytes(byteCount)
	}
	var groups []*keyGroup
	err := retryUnavailable(ctx, func(isRetry bool) error {
		groups = r.groupKeys(keys, !isRetry)
		for _, group := range groups {
			group.allowsOlderVersion = allowsOlderVersion
		}
		if len(groups) == 1 {
			return r.getGroup(ctx, version, groups[0], entries, chargeSerially)
		}
		calls, callContext := errgroup.WithContext(ctx)
		calls.SetLimit(maxParallelCalls)
		for _, group := range groups {
			calls.Go(func() error { return r.getGroup(callContext, version, group, entries, chargeSerially) })
		}
		return calls.Wait()
	})
	for _, group := range groups {
		version = min(version, cmp.Or(group.olderVersion, version))
	}
	return version, err
}

func (r *Router) getLocalEntries(version uint64, scope HistoryScope, entries []object.Entry, chargeBytes func(int) error) error {
	for step := range slices.Chunk(entries, getStepKeyCount) {
		if err := r.local.getEntries(version, scope, step); err != nil {
			return err
		}
		if err := chargeBytes(sumDescriptorBytes(step)); err != nil {
			return err
		}
	}
	return nil
}

func sumDescriptorBytes(entries []object.Entry) (byteCount int) {
	for _, entry := range entries {
		byteCount += len(entry.Descriptor)
	}
	return byteCount
}

func (r *Router) holdsLocally(keys []string) bool {
	if r.local == nil {
		return false
	}
	held := r.local.ranges.Load().held
	return !slices.ContainsFunc(keys, func(key string) bool { return !held.Contains(key) })
}

// groupKeys divides keys by shard. If canMerge, shards with common replicas share a group.
func (r *Router) groupKeys(keys []string, canMerge bool) []*keyGroup {
	clusterMap := r.env.View.GetState().Map
	var groups []*keyGroup
	groupsByShard := map[uint64]*keyGroup{}
	for index, key := range keys {
		shard, _ := clusterMap.FindShard(key)
		group := groupsByShard[shard.Id]
		if group == nil {
			candidates := r.orderReplicas(shard)
			if canMerge {
				group = mergeIntoGroup(groups, candidates)
			}
			if group == nil {
				group = &keyGroup{candidates: candidates, indexes: make([]int, 0, min(len(keys), 16))}
				groups = append(groups, group)
			}
			groupsByShard[shard.Id] = group
		}
		group.indexes = append(group.indexes, index)
	}
	return groups
}

// mergeIntoGroup returns a group that can also serve a shard with the given candidates, after
// narrowing it to the common ones, or nil.
func mergeIntoGroup(groups []*keyGroup, candidates []topology.NodeID) *keyGroup {
	for _, group := range groups {
		if common, isMergeable := intersectNodes(group.candidates, candidates); isMergeable {
			group.candidates = common
			return group
		}
	}
	return nil
}

// getGroup sets the entries of group.
func (r *Router) getGroup(ctx context.Context, version uint64, group *keyGroup, entries []object.Entry, chargeBytes func(int) error) error {
	scope := GetHistoryScope(ctx)
	for indexes := group.indexes; len(indexes) > 0; {
		request := &shardpb.GetRequest{
			Version: version, HistorySnapshot: scope.Snapshot, PurgeVersion: scope.PurgeVersion, Keys: make([]string, min(len(indexes), maxCallKeyCount)),
			AllowsOlderVersion: group.allowsOlderVersion,
		}
		for position := range request.Keys {
			request.Keys[position] = entries[indexes[position]].Key
		}
		type answer struct {
			entries      []object.Entry
			olderVersion uint64
		}
		first, err := callReplicas(ctx, r, group.candidates, func(ctx context.Context, peer *transport.Peer) (answer, error) {
			method := getMethod
			if request.AllowsOlderVersion {
				method = promptGetMethod
			}
			response, err := method.Call(ctx, peer, request)
			if err != nil {
				return answer{}, err
			}
			found, err := decodeEntries(response.Entries)
			if len(found) == 0 || len(found) > len(request.Keys) {
				return answer{}, codec.ErrMalformed
			}
			return answer{found, response.OlderVersion}, err
		})
		found := first.entries
		if first.olderVersion != 0 {
			group.olderVersion = min(first.olderVersion, cmp.Or(group.olderVersion, version))
		}
		if err == nil {
			err = chargeBytes(sumDescriptorBytes(found))
		}
		if err != nil {
			return err
		}
		for position, entry := range found {
			entry.Key = request.Keys[position]
			entries[indexes[position]] = entry
		}
		indexes = indexes[len(found):]
	}
	return nil
}
