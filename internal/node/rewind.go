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
// voter copies its state from the leader again. The previous state stays in the result of preserveHistory.
func (n *Node) rewindStorage(ctx context.Context, identity *membershippb.Identity) (*membershippb.Identity, error) {
	env := environment.Environment{
		NodeID: identity.NodeId, FS: n.config.FS, Disk: n.disk, View: topology.NewView(topology.NewMap(identity.Map)),
		Logger: n.config.Logger, MemoryBytes: n.config.MemoryBytes, OnFatal: n.recordError,
	}
	preservedPath, err := n.preserveHistory(nil, voterDirectory)
	if err != nil {
		return nil, fmt.Errorf("preserve the commits that `quire cluster recover` dropped: %w; check the disk and start the node again", err)
	}
	for _, gap := range identity.Rewind.Answer.GetMap().GetVersionGaps() {
		// The replica may have the only copy of the retained commits above the version of the rewind.
		if identity.Rewind.IsUnverified && gap.LastAssigned > identity.Rewind.Version {
			if err := durable.WriteFile(env.FS, n.getPath(getUnverifiedRewindName(gap)), unverifiedRewindFormatVersion, nil); err != nil {
				return nil, err
			}
		}
	}
	if err := n.rewindQuarantinedStore(env); err != nil {
		return nil, err
	}
	if err := shard.RewindReplica(ctx, env, n.getPath(shardDirectory), n.getShardOptions(), identity.Rewind.Version, env.FS.PathJoin(preservedPath, shardDirectory)); err != nil {
		return nil, fmt.Errorf("discard the commits that `quire cluster recover` dropped: %w; if that lasts, empty %s to join as a new member, "+
			"once `quire cluster status` reports no unavailable data", err, n.config.DataDirectory)
	}
	if err := errors.Join(env.FS.RemoveAll(n.getPath(voterDirectory)), env.FS.RemoveAll(n.getPath(indexDirectory)), durable.SyncDirectory(env.FS, n.config.DataDirectory)); err != nil {
		return nil, err
	}
	env.Logger.Warn("moved what a forced recovery dropped to another directory", "version", identity.Rewind.Version, "directory", preservedPath)
	return n.member.FinishRewind(ctx)
}

// rewindQuarantinedStore runs shard.RewindQuarantinedStore before the replica is opened.
func (n *Node) rewindQuarantinedStore(env environment.Environment) error {
	preserved := durable.Quarantine{FS: env.FS, Directory: n.getPath(droppedHistoryPrefix + shardDirectory), HistoryID: n.getHistoryID()}.SelectUnusedPath()
	if err := shard.RewindQuarantinedStore(n.tasks.GetContext(), env, n.getPath(shardDirectory), n.getShardOptions(), preserved.GetPath()); err != nil {
		return fmt.Errorf("restore the quarantined shard store: %w", err)
	}
	return nil
}

// newRewindReporter returns a function that sets NodeReport.RewindProblems and DroppedHistoryPaths without any disk access.
// The leader discards no retained commit while a node reports a problem.
func (n *Node) newRewindReporter(view *topology.View) func(*topologypb.NodeReport) {
	unrewound := shard.GetUnrewoundDirectory(shardDirectory)
	hasUnrewoundReplica := n.hasPath(unrewound)
	isUnverified := map[uint64]bool{}
	for _, gap := range view.GetState().Map.VersionGaps {
		isUnverified[gap.Id] = gap.HasUnconfirmedCommits && n.hasPath(getUnverifiedRewindName(gap))
	}
	getDroppedHistories := n.watchDroppedHistories()
	return func(report *topologypb.NodeReport) {
		report.DroppedHistoryPaths = getDroppedHistories()
		for _, gap := range view.GetState().Map.VersionGaps {
			if gap.HasUnconfirmedCommits && isUnverified[gap.Id] {
				report.RewindProblems = append(report.RewindProblems, fmt.Sprintf("cannot tell whether it had applied the versions %d to %d that `quire cluster recover` retained; "+
					"if their shards stay unavailable while all nodes run, delete %s and restart the node to give up those commits", topology.GetLastProvenVersion(gap)+1, gap.LastAssigned, n.getPath(getUnverifiedRewindName(gap))))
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
