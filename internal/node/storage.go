package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// journalsPerDisk bounds the change journal on a small disk.
const journalsPerDisk = 8

// recoverStorage recovers the blob holder and the shard replica concurrently. Unless it fails, the
// caller starts the replica and closes both.
func (n *Node) recoverStorage(env environment.Environment) (holder *blob.Holder, replica *shard.Replica, err error) {
	startTime := time.Now()
	var holderDuration, replicaDuration time.Duration
	var openers errgroup.Group
	openers.Go(func() (err error) {
		if holder, err = blob.OpenHolder(env, n.getPath(blobDirectory)); err != nil {
			return fmt.Errorf("open the blob holder: %w", err)
		}
		n.holder.Store(holder)
		holderDuration = time.Since(startTime)
		return nil
	})
	openers.Go(func() (err error) {
		if replica, err = shard.RecoverReplica(env, n.getPath(shardDirectory), n.getShardOptions()); err != nil {
			return fmt.Errorf("open the shard replica: %w", err)
		}
		n.replicaGate.recoveredVersion.Store(replica.GetAppliedVersion())
		replicaDuration = time.Since(startTime)
		return nil
	})
	if err = openers.Wait(); err == nil {
		env.Logger.Info("recovered the stored data", "blob_duration", holderDuration.Round(time.Millisecond),
			"shard_duration", replicaDuration.Round(time.Millisecond), "applied_version", replica.GetAppliedVersion())
		return holder, replica, nil
	}
	if replica != nil {
		err = errors.Join(err, replica.Close())
	}
	if holder != nil {
		err = errors.Join(err, holder.Close())
	}
	return nil, nil, err
}

func (n *Node) getShardOptions() shard.Options {
	return shard.Options{JournalMaxBytes: min(changejournal.DefaultMaxBytes, int64(n.disk.GetUsage().TotalBytes/journalsPerDisk)), HistoryID: n.getHistoryID()}
}

// rewindStorage carries out identity.Rewind before any component runs, and returns the new identity. The
// voter copies its state from the leader again. The blobs of dropped commits are left to the collection.
func (n *Node) rewindStorage(ctx context.Context, identity *membershippb.Identity) (*membershippb.Identity, error) {
	env := environment.Environment{
		NodeID: identity.NodeId, FS: n.config.FS, Disk: n.disk, View: topology.NewView(topology.NewMap(identity.Map)),
		Logger: n.config.Logger, MemoryBytes: n.config.MemoryBytes, OnFatal: n.recordError,
	}
	// The replica may have the only copy of the retained commits above the version of the rewind.
	shouldPreserve := slices.ContainsFunc(identity.Rewind.Answer.GetMap().GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
		return gap.LastAssigned > identity.Rewind.Version
	})
	if err := shard.RewindReplica(ctx, env, n.getPath(shardDirectory), n.getShardOptions(), identity.Rewind.Version, shouldPreserve); err != nil {
		return nil, fmt.Errorf("discard the commits that `quire cluster recover` dropped: %w; if that lasts, empty %s to join as a new member, "+
			"once `quire cluster status` reports no unavailable data", err, n.config.DataDirectory)
	}
	if err := errors.Join(env.FS.RemoveAll(n.getPath(voterDirectory)), env.FS.RemoveAll(n.getPath(indexDirectory)), durable.SyncDirectory(env.FS, n.config.DataDirectory)); err != nil {
		return nil, err
	}
	env.Logger.Warn("discarded what a forced recovery dropped", "version", identity.Rewind.Version)
	return n.member.FinishRewind()
}
