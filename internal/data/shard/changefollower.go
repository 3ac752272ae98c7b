package shard

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// FeedTail is the source of the recent commits that reach this node. See feed.Tail.
type FeedTail interface {
	ReadPage(ctx context.Context, ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (page feed.Page, isAvailable bool)
}

// FollowChanges is ReadChanges for a reader that stays current. It takes the commits from tail, which needs no call,
// and then names this node as the source of every shard. It reads the journals if tail lacks the next commit or
// its bundle, and if this node's own journal covers keyRange. tail may be nil.
func (r *Router) FollowChanges(ctx context.Context, tail FeedTail, keyRange keyspace.Range, after keyspace.Version, options ChangeOptions) (Changes, error) {
	isLocal := r.local != nil && r.local.ranges.Load().held.Covers(keyRange)
	if tail != nil && !isLocal && options.MaxWait > 0 {
		if changes, isAvailable := readTail(ctx, tail, keyspace.NewRangeSet(keyRange).Subtract(options.OmittedRanges), after, options.MaxBytes); isAvailable {
			changes.SourceNodes = r.listLocalSources(keyRange)
			return changes, nil
		}
	}
	return r.ReadChanges(ctx, keyRange, after, options)
}

func (r *Router) listLocalSources(keyRange keyspace.Range) map[uint64]topology.NodeID {
	clusterMap, sourceNodes := r.env.View.GetState().Map, map[uint64]topology.NodeID{}
	for !keyRange.IsEmpty() {
		shard, shardRange := clusterMap.FindShard(keyRange.Start)
		sourceNodes[shard.Id], keyRange.Start = r.env.NodeID, shardRange.End
	}
	return sourceNodes
}

// readTail returns the commits of one page of tail, up to the first without a bundle and through the one that reaches maxBytes.
func readTail(ctx context.Context, tail FeedTail, ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (changes Changes, isAvailable bool) {
	page, isAvailable := tail.ReadPage(ctx, ranges, after, maxBytes)
	if !isAvailable || len(page.Commits) > 0 && page.Commits[0].Content == nil {
		return Changes{}, false
	}
	bundles := make([][]byte, 0, len(page.Commits))
	for _, commit := range page.Commits {
		if commit.Content == nil || maxBytes <= 0 && len(bundles) > 0 {
			page.Through = commit.Version - 1
			break
		}
		bundles, maxBytes = append(bundles, commit.Content), maxBytes-object.GetDecodedBundleBytes(commit.Content)
	}
	commits, _, err := decodeCommits(page.Commits[:len(bundles)], bundles, ranges)
	return Changes{Commits: commits, Through: page.Through}, err == nil
}
