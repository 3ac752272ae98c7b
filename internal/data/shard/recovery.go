package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// Subdirectories of a replica.
const (
	storeDirectory   = "store"
	journalDirectory = "journal"
	// damagedDirectory keeps a store that could not be opened, until its ranges are held again.
	damagedDirectory = "store.damaged"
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
	metadata, err := r.openStore()
	if errors.Is(err, store.ErrCorrupt) {
		r.env.Logger.Error("shard store is damaged; starting with an empty one", "kept_in", r.getPath(damagedDirectory), "error", err)
		if err = r.quarantineStore(); err == nil {
			metadata, err = r.openStore()
		}
	}
	if err != nil {
		return err
	}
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
	// The next start could repeat this replay only from a journal without a gap.
	start := metadata.AppliedVersion
	if start > 0 && r.journal.GetThrough() == applied && len(held.Subtract(r.journal.GetStarts().GetRangesBelow(start+1))) == 0 {
		r.checkpoint.Store(&checkpointState{version: start, held: held})
		r.syncedVersion.Store(applied)
	} else if err := r.writeCheckpoint(ctx); err != nil {
		return err
	}
	if r.journal.GetThrough() != applied {
		err = r.journal.Restart(applied)
	}
	r.journal.SetRanges(held)
	return err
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

// openStore returns the metadata of the last checkpoint, which is all zero for a new store.
func (r *Replica) openStore() (*shardpb.Checkpoint, error) {
	opened, err := r.options.OpenStore(store.Config{
		FS: r.env.FS, Disk: r.env.Disk, Directory: r.getPath(storeDirectory), Logger: r.env.Logger,
		OnCorruption: r.reportCorruption, OnFatal: r.env.OnFatal, MinDeferredBytes: r.options.MinDeferredBytes,
	})
	if err != nil {
		return nil, err
	}
	metadata := new(shardpb.Checkpoint)
	encoded, err := opened.ReadMetadata()
	if err == nil && encoded != nil {
		if err = metadata.UnmarshalVT(encoded); err == nil && metadata.FormatVersion != checkpointFormatVersion {
			err = fmt.Errorf("checkpoint has format version %d, expected %d", metadata.FormatVersion, checkpointFormatVersion)
		}
	}
	if err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	r.store = opened
	return metadata, nil
}

// quarantineStore moves the store aside. An earlier damaged store that is still there is kept
// instead, because its successor never held all ranges.
func (r *Replica) quarantineStore() error {
	r.isDamaged.Store(false)
	if _, err := r.env.FS.Stat(r.getPath(damagedDirectory)); !errors.Is(err, fs.ErrNotExist) {
		return r.env.FS.RemoveAll(r.getPath(storeDirectory))
	}
	return store.RenameDirectory(r.env.FS, r.getPath(storeDirectory), r.getPath(damagedDirectory))
}

// replayJournal opens the journal, applies the blocks that continue the store without a gap, and
// returns the version that the store has reached.
func (r *Replica) replayJournal(held keyspace.RangeSet, applied keyspace.Version) (keyspace.Version, error) {
	config := changejournal.Config{
		FS: r.env.FS, Directory: r.getPath(journalDirectory), Logger: r.env.Logger, MaxBytes: r.options.JournalMaxBytes,
		Observed: &r.env.View.Observed,
	}
	var batch []object.Commit
	batchBytes := 0
	// One batch is applied while the next is read.
	var applier errgroup.Group
	startBatch := func() error {
		if err := applier.Wait(); err != nil {
			return err
		}
		commits := batch
		batch, batchBytes = make([]object.Commit, 0, len(commits)), 0
		applier.Go(func() error { return r.store.Apply(commits) })
		return nil
	}
	var err error
	r.journal, err = changejournal.Open(config, applied, func(block changejournal.Block) error {
		if block.After > applied || block.Through <= applied || len(held.Subtract(block.Ranges)) > 0 {
			return nil
		}
		_, commits := changejournal.SplitCommits(block.Commits, applied)
		isFiltered := !slices.Equal(block.Ranges, held)
		for _, commit := range commits {
			if isFiltered {
				commit.Mutations = filterMutations(commit.Mutations, held)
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

// dropData removes ranges from the store. No checkpoint may list them as held.
func (r *Replica) dropData(ranges keyspace.RangeSet) error {
	for _, keyRange := range ranges {
		if err := r.store.DropRange(keyRange); err != nil {
			return err
		}
	}
	return nil
}
