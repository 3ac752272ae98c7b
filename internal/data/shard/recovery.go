package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Subdirectories of a replica.
const (
	storeDirectory   = "store"
	journalDirectory = "journal"
)

const (
	checkpointFormatVersion = 1
	// replayBatchBytes of commits are applied together, so that the store can use all processors.
	replayBatchBytes = 16 << 20
)

func (r *Replica) getPath(name string) string { return r.env.FS.PathJoin(r.directory, name) }

// recoverState loads the last checkpoint and replays the journal. It writes a checkpoint only if the
// next start could not repeat that.
func (r *Replica) recoverState(ctx context.Context) error {
	if err := durable.MakeDirectory(r.env.FS, r.directory); err != nil {
		return err
	}
	if _, err := r.restoreQuarantinedStores(); err != nil {
		return err
	}
	quarantine := r.getQuarantine()
	opened, metadata, err := r.openStore(quarantine.Directory)
	if errors.Is(err, store.ErrCorrupt) {
		quarantine = r.selectUnusedQuarantine()
		r.env.Logger.Error("shard store is damaged; starting with an empty one. A restart restores it if it is readable then", "kept_in", quarantine.GetPath(), "error", err)
		r.isDamaged.Store(false)
		r.hasStartReadError = errors.Is(err, syscall.EIO)
		if err = quarantine.MoveDirectory(); err == nil {
			opened, metadata, err = r.openStore(quarantine.Directory)
		}
	}
	if err != nil {
		return err
	}
	if err := r.loadStore(opened, metadata); err != nil {
		return err
	}
	held, applied := r.ranges.Load().held, r.progress.getApplied()
	r.hasStartReadError = r.hasStartReadError || errors.Is(r.journal.GetSegmentDamage(), syscall.EIO)
	// The next start could repeat this replay only from a journal without a gap.
	start := metadata.AppliedVersion
	isRepeatable := start > 0 && r.journal.GetThrough() == applied && len(held.Subtract(r.journal.GetStarts().GetRangesBelow(start+1))) == 0
	isCheckpointBlocked := r.getSkippedBytes() > 0 || r.skipsReplay
	isRebuiltFromJournal := start == 0 && applied > keyspace.InitialVersion && r.journal.GetThrough() == applied
	if hasDamagedFiles := isCheckpointBlocked || r.journal.GetSegmentDamage() != nil; hasDamagedFiles || r.hasQuarantinedStore() && !isRebuiltFromJournal {
		r.incompleteRecovery.Store(&incompleteRecovery{recoveredVersion: applied, hasDamagedFiles: hasDamagedFiles})
	}
	if isRepeatable || isCheckpointBlocked {
		r.checkpoint.Store(&checkpointState{version: start, held: held})
		r.syncedVersion.Store(applied)
	} else if err := r.replaceCheckpoints(ctx); err != nil {
		return err
	}
	if r.journal.GetThrough() != applied {
		err = r.journal.ResumeAfter(applied)
	}
	r.journal.SetRanges(held)
	return err
}

// loadStore makes opened the replica's store, and replays the journal after its checkpoint, which metadata describes.
func (r *Replica) loadStore(opened store.Store, metadata *shardpb.Checkpoint) (err error) {
	r.store, r.lacksRetentions = opened, metadata.LacksRetentions
	r.retentions.ReplaceRules(metadata.Retentions)
	r.retentions.EnableUndoLog()
	held, applied := topology.DecodeRangeSet(metadata.HeldRanges), metadata.AppliedVersion
	// This removes unfinished imports and drops.
	if err := r.dropData(keyspace.RangeSet{keyspace.FullRange}.Subtract(held)); err != nil {
		return err
	}
	if applied == 0 {
		held, applied = r.env.View.GetState().Map.GetAssignedRanges(r.env.NodeID), keyspace.InitialVersion
	}
	if applied, err = r.replayJournal(held, applied); err != nil {
		return err
	}
	r.ranges.Store(&rangeState{held: held, tracked: held, floors: r.store.GetFloors()})
	r.progress.publish(applied)
	return nil
}

// recoverOlderChanges indexes the commits that only change streams need, while the replica serves. It then
// starts the tasks that would take their absence for a gap.
func (r *Replica) recoverOlderChanges(ctx context.Context) error {
	if err := r.journal.IndexOlderSegments(ctx); err != nil {
		return err
	}
	if err := r.recoverBackfills(ctx); err != nil {
		return err
	}
	close(r.olderChangesRecovered)
	r.startTask(r.runJournalTrims)
	r.startTask(r.runReconciliation)
	r.startTask(r.runBackfills)
	return nil
}

// waitForOlderChanges reports whether recoverOlderChanges finishes before versionTimeout passes or ctx ends.
func (r *Replica) waitForOlderChanges(ctx context.Context) bool {
	select {
	case <-r.olderChangesRecovered:
		return true
	case <-time.After(versionTimeout):
	case <-ctx.Done():
	}
	return false
}

// openStore also returns the metadata of the last checkpoint, which is all zero for a new store.
func (r *Replica) openStore(directory string) (store.Store, *shardpb.Checkpoint, error) {
	opened, err := r.options.OpenStore(store.Config{
		FS: r.env.FS, Disk: r.env.Disk, Directory: directory, Logger: r.env.Logger, NewRowEncoder: r.retentions.NewRowEncoder, GetRowWeight: retention.GetRetainedBytes,
		OnCorruption: r.reportCorruption, OnFatal: r.env.OnFatal, MinDeferredBytes: r.options.MinDeferredBytes,
	})
	if err != nil {
		return nil, nil, err
	}
	metadata := new(shardpb.Checkpoint)
	encoded, err := opened.ReadMetadata()
	if err == nil && encoded != nil {
		if err = metadata.UnmarshalVT(encoded); err == nil && metadata.FormatVersion != checkpointFormatVersion {
			err = fmt.Errorf("checkpoint has format version %d, expected %d", metadata.FormatVersion, checkpointFormatVersion)
		}
	}
	if err != nil {
		return nil, nil, errors.Join(err, opened.Close())
	}
	return opened, metadata, nil
}

func (r *Replica) getJournalConfig() changejournal.Config {
	return changejournal.Config{
		FS: r.env.FS, Directory: r.getPath(journalDirectory), Logger: r.env.Logger, MaxBytes: r.options.JournalMaxBytes, BundleLogDirectory: r.options.BundleLogDirectory,
	}
}

// canReplayBlock reports whether block continues the ranges held after the version applied.
func canReplayBlock(block changejournal.Block, held keyspace.RangeSet, applied keyspace.Version) bool {
	return block.After <= applied && block.Through > applied && len(held.Subtract(block.Ranges)) == 0
}

// replayJournal opens the journal, applies the blocks that continue the store without a gap, and
// returns the version that the store has reached.
func (r *Replica) replayJournal(held keyspace.RangeSet, applied keyspace.Version) (keyspace.Version, error) {
	config := r.getJournalConfig()
	config.Observed = r.env.View.Observed
	var batch []object.Commit
	batchBytes := 0
	// One batch is applied while the next is read, unless it is large.
	var applier errgroup.Group
	startBatch := func() error {
		if err := applier.Wait(); err != nil {
			return err
		}
		if err := r.checkReplayMemory(); err != nil {
			return err
		}
		commits, isLarge := batch, heapsize.IsLargeAllocation(batchBytes)
		batch, batchBytes = make([]object.Commit, 0, len(commits)), 0
		applier.Go(func() error { return r.applyCommits(commits, held) })
		if isLarge {
			return applier.Wait()
		}
		return nil
	}
	var err error
	r.journal, err = changejournal.Open(config, applied, func(block changejournal.Block) error {
		if r.skipsReplay || !canReplayBlock(block, held, applied) {
			return nil
		}
		_, commits := changejournal.SplitCommits(block.Commits, applied)
		isFiltered := !slices.Equal(block.Ranges, held)
		for _, commit := range commits {
			if isFiltered {
				commit.Mutations = filterMutations(commit.Mutations, r.getFeedRanges(held))
			}
			batch, batchBytes = append(batch, commit), batchBytes+changejournal.GetCommitBytes(commit)
		}
		if applied = block.Through; batchBytes < replayBatchBytes {
			return nil
		}
		return startBatch()
	})
	if err == nil {
		err = startBatch()
	}
	return applied, cmp.Or(err, applier.Wait())
}

// dropData removes ranges and their rows from the store. No checkpoint may list them as held.
func (r *Replica) dropData(ranges keyspace.RangeSet) error {
	r.dropRows(ranges)
	for _, keyRange := range ranges {
		if err := r.store.DropRange(keyRange); err != nil {
			return err
		}
	}
	return nil
}

func (r *Replica) dropRows(ranges keyspace.RangeSet) {
	r.store.GetRows().EraseRows(versionmap.New(math.MaxUint64).Restrict(ranges))
}
