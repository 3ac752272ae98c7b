package controller

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// The log that a forced recovery retains may end with entries that the dropped history never committed, and whose bundles
// it has reclaimed. Their holders may be fenced during the recovery, so the leader decides afterward: it confirms each
// commit that a replica has applied, and discards each that none can apply. No outcome is reported before that.

const confirmationInterval = 250 * time.Millisecond

func (c *Controller) confirmRetainedCommits(ctx context.Context) {
	if !c.config.Log.IsLeader() || !slices.ContainsFunc(c.config.Machine.GetMap().VersionGaps, (*topologypb.VersionGap).GetHasUnconfirmedCommits) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, passTimeout)
	defer cancel()
	var discardedVersions []keyspace.Version
	_, err := c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) {
		for index, gap := range input.Map.VersionGaps {
			if !gap.HasUnconfirmedCommits {
				continue
			}
			commits, err := c.config.Feed.DescribeCommits(ctx, topology.GetLastProvenVersion(gap), gap.LastAssigned, c.config.Log)
			if err != nil {
				return nil, err
			}
			var isPending bool
			if discardedVersions, isPending = c.findLostCommits(ctx, input, commits); isPending && len(discardedVersions) == 0 {
				continue
			}
			next := input.Map.CloneVT()
			next.Epoch++
			next.VersionGaps[index].HasUnconfirmedCommits = isPending
			next.VersionGaps[index].DiscardedVersions = slices.Sorted(slices.Values(slices.Concat(gap.DiscardedVersions, discardedVersions)))
			return next, nil
		}
		return input.Map, nil
	})
	if err != nil {
		c.config.Logger.Debug("confirming the retained commits failed", "error", err)
	} else if len(discardedVersions) > 0 {
		c.config.Logger.Warn("discarded commits that a forced recovery had retained, because no node has their writes", "versions", discardedVersions)
	}
}

// findLostCommits returns the versions of commits that must be discarded. isPending reports that another one is still unapplied.
func (c *Controller) findLostCommits(ctx context.Context, input placement.Input, commits []feed.CommitDescription) (versions []keyspace.Version, isPending bool) {
	replicas, isBatchLost := placement.NewReplicaProgress(input), map[object.BatchRef]bool{}
	// A commit at or below keptSnapshot may have been read by one that stays.
	var keptSnapshot keyspace.Version
	for _, commit := range slices.Backward(commits) {
		if topology.IsCommitDiscarded(input.Map, commit.Version) {
			continue
		}
		isApplied, isStuck := replicas.AssessCommit(commit.Version, commit.MayWriteInto)
		if isStuck && commit.Version > keptSnapshot {
			if _, isKnown := isBatchLost[commit.Batch]; !isKnown {
				isBatchLost[commit.Batch] = c.isBatchLost(ctx, input, commit.Batch)
			}
			if isBatchLost[commit.Batch] {
				versions = append(versions, commit.Version)
				continue
			}
		}
		keptSnapshot, isPending = max(keptSnapshot, commit.Snapshot), isPending || !isApplied
	}
	return versions, isPending
}

// isBatchLost reports whether each node that could supply batch answers that it has no copy.
func (c *Controller) isBatchLost(ctx context.Context, input placement.Input, batch object.BatchRef) bool {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	ids, areAllUp := placement.ListBatchSources(input, batch.GroupID)
	return areAllUp && callEach(ctx, ids, func(ctx context.Context, id topology.NodeID) error {
		return blob.CheckBatchAbsent(ctx, c.config.Peers.GetPeer(id), batch)
	}) == nil
}
