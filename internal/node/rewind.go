package node

import (
	"context"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const unverifiedRewindFormatVersion = 1

// getUnverifiedRewindName returns the name of the marker file of a rewind that may have removed commits which gap retains.
func getUnverifiedRewindName(gap *topologypb.VersionGap) string {
	return fmt.Sprint("unverified-rewind-", gap.End)
}

// rewindStorage carries out identity.Rewind before any component runs, and returns the new identity. The
// voter copies its state from the leader again. The blobs of dropped commits are left to the collection.
func (n *Node) rewindStorage(ctx context.Context, identity *membershippb.Identity) (*membershippb.Identity, error) {
	env := environment.Environment{
		NodeID: identity.NodeId, FS: n.config.FS, Disk: n.disk, View: topology.NewView(topology.NewMap(identity.Map)),
		Logger: n.config.Logger, MemoryBytes: n.config.MemoryBytes, OnFatal: n.recordError,
	}
	// The replica may have the only copy of the retained commits above the version of the rewind.
	shouldPreserve := false
	for _, gap := range identity.Rewind.Answer.GetMap().GetVersionGaps() {
		if gap.LastAssigned <= identity.Rewind.Version {
			continue
		}
		if shouldPreserve = true; identity.Rewind.IsUnverified {
			if err := durable.WriteFile(env.FS, n.getPath(getUnverifiedRewindName(gap)), unverifiedRewindFormatVersion, nil); err != nil {
				return nil, err
			}
		}
	}
	if err := shard.RewindReplica(ctx, env, n.getPath(shardDirectory), n.getShardOptions(), identity.Rewind.Version, shouldPreserve); err != nil {
		return nil, fmt.Errorf("discard the commits that `quire cluster recover` dropped: %w; if that lasts, empty %s to join as a new member, "+
			"once `quire cluster status` reports no unavailable data", err, n.config.DataDirectory)
	}
	if err := errors.Join(env.FS.RemoveAll(n.getPath(voterDirectory)), env.FS.RemoveAll(n.getPath(indexDirectory)), durable.SyncDirectory(env.FS, n.config.DataDirectory)); err != nil {
		return nil, err
	}
	env.Logger.Warn("discarded what a forced recovery dropped", "version", identity.Rewind.Version)
	return n.member.FinishRewind(ctx)
}

// newRewindReporter returns a function that sets NodeReport.RewindProblems without any disk access.
// The leader discards no retained commit while a node reports one.
func (n *Node) newRewindReporter(view *topology.View) func(*topologypb.NodeReport) {
	unrewound := shard.GetUnrewoundDirectory(shardDirectory)
	hasUnrewoundReplica := n.hasPath(unrewound)
	isUnverified := map[uint64]bool{}
	for _, gap := range view.GetState().Map.VersionGaps {
		isUnverified[gap.Id] = gap.HasUnconfirmedCommits && n.hasPath(getUnverifiedRewindName(gap))
	}
	return func(report *topologypb.NodeReport) {
		for _, gap := range view.GetState().Map.VersionGaps {
			if gap.HasUnconfirmedCommits && isUnverified[gap.Id] {
				report.RewindProblems = append(report.RewindProblems, fmt.Sprintf("cannot tell whether it had applied the versions %d to %d that `quire cluster recover` retained; "+
					"if their shards stay unavailable while all nodes run, delete %s and restart the node to give up those commits", gap.LastShared+1, gap.LastAssigned, n.getPath(getUnverifiedRewindName(gap))))
			}
		}
		if hasUnrewoundReplica {
			report.RewindProblems = append(report.RewindProblems, fmt.Sprintf("ran for over a read window in a history that `quire cluster recover` dropped, so objects "+
				"that were overwritten or deleted there may be unreadable; check with a backup, then delete %s and restart the node", n.getPath(unrewound)))
		}
		if addresses := n.member.GetDroppedHolders(); len(addresses) > 0 {
			report.RewindProblems = append(report.RewindProblems, fmt.Sprintf("has seen data move to %d nodes whose joins `quire cluster recover` dropped, such as %s; "+
				"start each at its address, on an empty directory only if its disk is gone", len(addresses), addresses[0]))
		}
	}
}
