package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// hasSpaceForCheckpoint reports whether the dirty pages fit on the disk. A checkpoint releases no file before it has written them all.
func (r *Replica) hasSpaceForCheckpoint() bool {
	return r.env.Disk.HasRoomForCopy(r.env.Disk.GetPendingBytes())
}

// hasSpaceForImmediateCheckpoint also counts the old versions, which a deferred checkpoint lets expire,
// and a margin for the compaction of files, which may take half of the free space of a full disk.
func (r *Replica) hasSpaceForImmediateCheckpoint() bool {
	byteCount := r.env.Disk.GetPendingBytes()
	if deferring, canDefer := r.store.(store.DeferringStore); canDefer {
		_, reservedBytes := r.env.Disk.EstimateSpace()
		unwrittenBytes := deferring.GetUnwrittenBytes()
		byteCount += unwrittenBytes + min(unwrittenBytes, reservedBytes/2)
	}
	return r.env.Disk.HasRoomForCopy(byteCount)
}

func hasPuts(commits []object.Commit) bool {
	return slices.ContainsFunc(commits, func(commit object.Commit) bool { return store.HasPut(commit.Mutations) })
}

// errBehindFeed ends the waits for space, which the reset of the store frees.
var errBehindFeed = errors.New("the feed has dropped commits that the replica could not apply on its full disk")

// needsResetForSpace reports whether the disk is full, and the feed has dropped commits that the replica
// has not applied or cannot store.
func (r *Replica) needsResetForSpace() bool {
	floor := r.env.View.GetState().Watermarks.FeedFloor
	isBehind := floor > r.progress.getApplied() || floor > r.syncedVersion.Load() && r.env.Disk.IsWaitingForSpace()
	return isBehind && len(r.ranges.Load().tracked) > 0 && !r.env.Disk.HasRoomForEviction()
}

// runUntilResetIsNeeded runs a step of a checkpoint, whose checkpointLock the reset needs. It cancels step
// and returns errCheckpointBlocked once needsResetForSpace.
func (r *Replica) runUntilResetIsNeeded(ctx context.Context, step func(context.Context) error) error {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	monitor.Go(func() {
		for lifetime.Sleep(ctx, maintenanceInterval) {
			// The first checkpoint precedes the reconciler.
			if r.checkpoint.Load() != nil && r.needsResetForSpace() {
				cancel(errCheckpointBlocked)
			}
		}
	})
	err := step(ctx)
	if errors.Is(err, context.Canceled) {
		return cmp.Or(context.Cause(ctx), err)
	}
	return err
}

// waitForJournalSync is syncJournal, but returns when ctx ends even if the write is waiting for space.
func (r *Replica) waitForJournalSync(ctx context.Context) error {
	result := make(chan error, 1)
	r.journalSyncs.Go(func() { result <- r.syncJournal(ctx) })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// waitForStoreMemory delays a write that neither the disk nor the memory of the store has room for. It returns a
// sourceError once only a copy from a peer can bring the replica up to date.
func (r *Replica) waitForStoreMemory(ctx context.Context, hasPuts bool) error {
	deferring, canDefer := r.store.(store.DeferringStore)
	defer r.isWaitingForSpace.Store(false)
	for waitedDuration := time.Duration(0); canDefer; waitedDuration += maxRetryDelay {
		if forPuts, forDeletes := deferring.IsMemoryExhausted(); !forDeletes && (!forPuts || !hasPuts) {
			break
		}
		if r.needsResetForSpace() {
			return sourceError{errBehindFeed}
		}
		if waitedDuration >= stallWarningDelay && !r.isWaitingForSpace.Swap(true) {
			r.env.Logger.Warn("shard replica pauses until its full disk has space or old versions expire", "applied_version", r.progress.getApplied())
		}
		if !lifetime.Sleep(ctx, maxRetryDelay) {
			return ctx.Err()
		}
	}
	return nil
}
