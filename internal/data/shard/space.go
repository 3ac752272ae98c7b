package shard

import (
	"context"
	"slices"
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

// waitForStoreMemory delays a write that neither the disk nor the memory of the store has room for.
func (r *Replica) waitForStoreMemory(ctx context.Context, hasPuts bool) error {
	deferring, canDefer := r.store.(store.DeferringStore)
	defer r.isWaitingForSpace.Store(false)
	for waitedDuration := time.Duration(0); canDefer; waitedDuration += maxRetryDelay {
		if forPuts, forDeletes := deferring.IsMemoryExhausted(); !forDeletes && (!forPuts || !hasPuts) {
			break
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
