package node

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard"
)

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
		if err := n.rewindQuarantinedStore(env); err != nil {
			return err
		}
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
		replica.ShareBundleLog(holder.GetBundleLog())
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
	return shard.Options{
		JournalMaxBytes: changejournal.ComputeMaxBytes(n.disk.GetUsage().TotalBytes, heapsize.GetMemoryLimit()), HistoryID: n.getHistoryID(),
		BundleLogDirectory: blob.GetBundleLogDirectory(n.config.FS, n.getPath(blobDirectory)), EarlierHistories: n.listEarlierHistories(),
	}
}

// maxCombinedHistoryCount bounds the combinations of discarded recoveries in listEarlierHistories.
const maxCombinedHistoryCount = 1024

// listEarlierHistories returns shard.Options.EarlierHistories.
func (n *Node) listEarlierHistories() (histories []shard.EarlierHistory) {
	history := shard.EarlierHistory{HistoryID: n.getHistoryID(), LastProvenVersion: math.MaxUint64}
	current := history
	for _, recovery := range slices.Backward(n.member.ListRecoveriesWithGaps()) {
		provenVersion := recovery.Retained.GetVersion()
		for _, gap := range n.member.GetStoredMap().GetVersionGaps() {
			if gap.Id == recovery.Id {
				provenVersion = max(provenVersion, topology.GetLastProvenVersion(gap))
			}
		}
		history.HistoryID, history.LastProvenVersion = history.HistoryID-recovery.Id, min(history.LastProvenVersion, provenVersion)
		histories = slices.Insert(histories, 0, history)
	}
	// A discarded recovery has dropped nothing, but is part of the id of each store that was quarantined meanwhile.
	histories = append(histories, current)
	for _, id := range n.member.ListDiscardedRecoveryIDs() {
		for _, base := range histories[:min(len(histories), maxCombinedHistoryCount)] {
			histories = append(histories, shard.EarlierHistory{HistoryID: base.HistoryID + id, LastProvenVersion: base.LastProvenVersion})
		}
	}
	return histories
}
