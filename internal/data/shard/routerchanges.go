package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// ErrJournalGap accompanies an Unavailable error of ReadChanges if a replica has answered that it lacks
// the changes. The error lasts until a node that has them is reachable, or until they expire.
var ErrJournalGap = errors.New("the reachable replicas lack the changes")

// ChangeOptions controls the long poll of ReadChanges.
type ChangeOptions struct {
	// AwaitedVersion, if it is above the version after which changes are read, ends the wait as soon as
	// Through reaches it.
	AwaitedVersion uint64
	// IsSpeculative is set if AwaitedVersion may never be committed, so that a replica must not demand it from the feed.
	IsSpeculative bool
	// MaxWait bounds the wait for a commit.
	MaxWait time.Duration
	// MaxBytes ends the page after the commit that reaches this size. The default is 4 MiB.
	MaxBytes int
	// SizeLimit, unless it is 0, turns a larger page of any replica into a *PageSizeError.
	SizeLimit int
	// OmittedRanges are not read.
	OmittedRanges keyspace.RangeSet
}

// PageSizeError tells the caller of ReadChanges how much memory to reserve before it reads again.
type PageSizeError struct{ ByteCount int }

func (e *PageSizeError) Error() string {
	return fmt.Sprintf("a page of changes has %d bytes, which exceeds ChangeOptions.SizeLimit", e.ByteCount)
}

func isPageSizeError(err error) bool {
	_, ok := errors.AsType[*PageSizeError](err)
	return ok
}

// Changes holds every commit in (after, Through] that writes into a range.
type Changes struct {
	// Commits are in ascending order. Each has all of its mutations in the range, and no others.
	Commits []object.Commit
	Through uint64
	// SourceNodes maps the id of each shard that overlaps the range to the node that was read.
	SourceNodes map[uint64]topology.NodeID
}

// changeSource is the stripes that one call reads, and its result.
type changeSource struct {
	ranges     keyspace.RangeSet
	shardIDs   []uint64
	candidates []topology.NodeID

	node topology.NodeID
	page changejournal.Page
	err  error
}

// ReadChanges returns the commits above after that write into keyRange. It returns as soon as there
// is one, options.AwaitedVersion is reached, or options.MaxWait has passed.
//
// It returns JournalTruncated only if the changes of some shard have expired, or all of its replicas
// report them as truncated.
func (r *Router) ReadChanges(ctx context.Context, keyRange keyspace.Range, after uint64, options ChangeOptions) (changes Changes, err error) {
	ranges := keyspace.NewRangeSet(keyRange.Intersect(keyspace.FullRange)).Subtract(options.OmittedRanges)
	if len(ranges) == 0 {
		return Changes{}, errcode.New(errcode.InvalidArgument, "range %v is empty", keyRange)
	}
	if options.MaxBytes <= 0 {
		options.MaxBytes = maxResponseBytes
	}
	after = max(after, keyspace.InitialVersion)
	deadline := time.Now().Add(options.MaxWait)
	readOnce := func(canMerge bool) error {
		options.MaxWait = max(time.Until(deadline), 0)
		changes, err = r.readSources(ctx, r.planSources(ranges, canMerge), after, options)
		return err
	}
	// After a failure each shard is read from all of its replicas, not only from the common ones.
	if readOnce(true) != nil && ctx.Err() == nil && !isPageSizeError(err) {
		err = retryUnavailable(ctx, func(bool) error { return readOnce(false) })
	}
	return changes, err
}

// planSources divides ranges by shard. If canMerge, shards with a common replica are one source, so that
// a node gets at most about one call.
func (r *Router) planSources(ranges keyspace.RangeSet, canMerge bool) (sources []*changeSource) {
	state := r.env.View.GetState()
	// sourcesByNode is keyed by the first candidate.
	sourcesByNode := map[topology.NodeID]*changeSource{}
	for _, part := range state.Map.SplitByShard(ranges) {
		candidates := r.orderReplicas(part.Shard)
		if !canMerge {
			sources = append(sources, &changeSource{ranges: part.Ranges, shardIDs: []uint64{part.Shard.Id}, candidates: candidates})
			continue
		}
		index := slices.IndexFunc(candidates, func(id topology.NodeID) bool {
			return sourcesByNode[id] != nil && slices.Contains(part.Shard.Replicas, id)
		})
		if index < 0 {
			index, sourcesByNode[candidates[0]] = 0, &changeSource{candidates: slices.Clone(candidates)}
			sources = append(sources, sourcesByNode[candidates[0]])
		}
		source := sourcesByNode[candidates[index]]
		source.ranges, source.shardIDs = source.ranges.Union(part.Ranges), append(source.shardIDs, part.Shard.Id)
		source.candidates = slices.DeleteFunc(source.candidates, func(id topology.NodeID) bool { return !slices.Contains(candidates, id) })
	}
	return sources
}

// readSources polls all sources at once. When one has commits, it ends the polls of the others and
// asks them to catch up with it, so an idle shard delays a busy one by a round trip only.
func (r *Router) readSources(ctx context.Context, sources []*changeSource, after keyspace.Version, options ChangeOptions) (Changes, error) {
	if len(sources) == 1 {
		r.readSource(ctx, sources[0], after, options)
		return mergeSources(sources)
	}
	options.MaxBytes = max(options.MaxBytes/len(sources), 1)
	pollContext, cancel := context.WithCancel(ctx)
	defer cancel()
	var polls sync.WaitGroup
	for _, source := range sources {
		polls.Go(func() {
			if r.readSource(pollContext, source, after, options); pollContext.Err() != nil && source.err != nil && ctx.Err() == nil {
				source.page, source.err = changejournal.Page{}, nil
			} else if source.err != nil || len(source.page.Commits) > 0 {
				cancel()
			}
		})
	}
	polls.Wait()
	target := keyspace.Version(math.MaxUint64)
	for _, source := range sources {
		if source.err != nil {
			return mergeSources(sources)
		} else if len(source.page.Commits) > 0 {
			target = min(target, source.page.Through)
		}
	}
	options.AwaitedVersion, options.IsSpeculative, options.MaxWait = target, false, versionTimeout
	for _, source := range sources {
		if target != math.MaxUint64 && source.page.Through < target {
			polls.Go(func() { r.readSource(ctx, source, after, options) })
		}
	}
	polls.Wait()
	return mergeSources(sources)
}

// readSource asks the candidates of source in turn. A long poll cannot be hedged, since a slow
// replica looks like an idle one.
func (r *Router) readSource(ctx context.Context, source *changeSource, after keyspace.Version, options ChangeOptions) {
	deadline := time.Now().Add(options.MaxWait)
	var failures []error
	for _, source.node = range source.candidates {
		if source.page, source.err = r.readReplicaChanges(ctx, source.node, source.ranges, after, options); source.err == nil || isPageSizeError(source.err) {
			return
		}
		if failures = append(failures, source.err); ctx.Err() != nil {
			source.err = newUnavailableError(ctx, source.candidates, errors.Join(failures...))
			return
		}
		options.MaxWait = max(time.Until(deadline), 0)
	}
	source.err = r.combineFailures(ctx, source.candidates, after, failures)
}

// combineFailures returns the error of a read of the changes above after, which all candidates have failed.
func (r *Router) combineFailures(ctx context.Context, candidates []topology.NodeID, after keyspace.Version, failures []error) error {
	truncations := slices.DeleteFunc(slices.Clone(failures), func(err error) bool { return !errcode.Has(err, errcode.JournalTruncated) })
	if len(truncations) > 0 && (len(truncations) == len(failures) || after < r.env.View.GetState().Watermarks.JournalFloor) {
		return errcode.From(slices.MinFunc(truncations, func(a, b error) int { return cmp.Compare(getJournalStart(a), getJournalStart(b)) }))
	}
	err := newUnavailableError(ctx, candidates, errors.Join(failures...))
	if slices.ContainsFunc(failures, func(failure error) bool { return getJournalStart(failure) > after }) {
		return fmt.Errorf("%w: %w", err, ErrJournalGap)
	}
	return err
}

func (r *Router) readReplicaChanges(ctx context.Context, id topology.NodeID, ranges keyspace.RangeSet, after keyspace.Version, options ChangeOptions) (changejournal.Page, error) {
	if id == r.env.NodeID && r.local != nil {
		return r.local.readChanges(ctx, ranges, after, options)
	}
	return callReadChanges(ctx, r.env.Peers.GetPeer(id), ranges, after, options)
}

func callReadChanges(ctx context.Context, peer *transport.Peer, ranges keyspace.RangeSet, after keyspace.Version, options ChangeOptions) (changejournal.Page, error) {
	ctx, cancel := context.WithTimeout(ctx, options.MaxWait+callTimeout)
	defer cancel()
	response, err := changesMethod.Call(ctx, peer, &shardpb.ChangesRequest{
		Ranges: topology.EncodeRangeSet(ranges), After: after, AwaitedVersion: options.AwaitedVersion, IsSpeculative: options.IsSpeculative,
		MaxWaitUs: uint64(options.MaxWait.Microseconds()), MaxBytes: uint64(options.MaxBytes), SizeLimit: uint64(options.SizeLimit),
	})
	if err != nil {
		return changejournal.Page{}, err
	}
	if response.OmittedBytes > 0 {
		return changejournal.Page{}, &PageSizeError{ByteCount: int(response.OmittedBytes)}
	}
	commits, err := changejournal.DecodeCommits(response.Commits)
	return changejournal.Page{Commits: commits, Through: response.Through}, err
}

// mergeSources combines the pages of sources through the version that all
// of them have reached.
func mergeSources(sources []*changeSource) (Changes, error) {
	changes := Changes{Through: math.MaxUint64, SourceNodes: map[uint64]topology.NodeID{}}
	var failure error
	for _, source := range sources {
		if source.err != nil && (failure == nil || errcode.From(source.err).OldestVersion > errcode.From(failure).OldestVersion) {
			failure = source.err
		}
		changes.Through = min(changes.Through, source.page.Through)
		for _, shardID := range source.shardIDs {
			changes.SourceNodes[shardID] = source.node
		}
	}
	if failure != nil {
		return Changes{}, failure
	}
	lists := make([][]object.Commit, len(sources))
	for index, source := range sources {
		lists[index], _ = changejournal.SplitCommits(source.page.Commits, changes.Through)
	}
	changes.Commits = mergeCommitLists(lists)
	return changes, nil
}

// mergeCommitLists is mergeCommits for one or more lists.
func mergeCommitLists(lists [][]object.Commit) []object.Commit {
	for len(lists) > 1 {
		lists = append(lists[2:], mergeCommits(lists[0], lists[1]))
	}
	return lists[0]
}

// mergeCommits merges two ascending lists of commits that have no key in common.
func mergeCommits(low, high []object.Commit) []object.Commit {
	if len(low) == 0 {
		return high
	} else if len(high) == 0 {
		return low
	}
	merged := make([]object.Commit, 0, len(low)+len(high))
	for len(low) > 0 && len(high) > 0 {
		switch {
		case low[0].Version < high[0].Version:
			merged, low = append(merged, low[0]), low[1:]
		case low[0].Version > high[0].Version:
			merged, high = append(merged, high[0]), high[1:]
		default:
			commit := low[0]
			commit.Mutations = slices.Concat(commit.Mutations, high[0].Mutations)
			slices.SortFunc(commit.Mutations, func(a, b object.Mutation) int { return strings.Compare(a.Key, b.Key) })
			merged, low, high = append(merged, commit), low[1:], high[1:]
		}
	}
	return append(append(merged, low...), high...)
}
