package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/disk"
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

func (r *Replica) needsResetForSpace() bool {
	return r.isBehindFeed() && !r.env.Disk.HasRoomForEviction()
}

// isBehindFeed reports whether the feed has dropped commits that the replica has not applied or cannot store.
func (r *Replica) isBehindFeed() bool {
	floor := r.env.View.GetState().Watermarks.FeedFloor
	isBehind := floor > r.progress.getApplied() || floor > r.syncedVersion.Load() && r.env.Disk.IsWaitingForSpace()
	return isBehind && len(r.ranges.Load().tracked) > 0
}

// runUntilResetIsNeeded runs a step of a checkpoint, whose checkpointLock the reset needs. It cancels step
// and returns errCheckpointBlocked once needsResetForSpace.
func (r *Replica) runUntilResetIsNeeded(ctx context.Context, step func(context.Context) error) error {
	var monitor sync.WaitGroup
	defer monitor.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	monitor.Go(func() {
		for lifetime.SleepUntilTick(ctx, maintenanceInterval) {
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

// maxFullDiskPutBytes bounds the puts that a replica of a full minority journals after half of its reserve is used.
const maxFullDiskPutBytes = 1 << 20

// countAppliedPuts maintains fullDiskPutBytes for a block with puts.
func (r *Replica) countAppliedPuts(byteCount int) {
	if freeBytes, reservedBytes := r.env.Disk.EstimateSpace(); freeBytes >= reservedBytes || r.env.Disk.HasRoomForEviction() {
		r.fullDiskPutBytes.Store(0)
	} else {
		r.fullDiskPutBytes.Add(int64(byteCount))
	}
}

// shouldPausePuts reports whether further puts would take the space that a start and a reset need. Gateways stop
// them only for a full majority, whose replicas must instead apply them to reach the deletes.
func (r *Replica) shouldPausePuts() bool {
	if r.fullDiskPutBytes.Load() <= maxFullDiskPutBytes || r.env.Disk.HasRoomForEviction() {
		return false
	}
	state := r.env.View.GetState()
	for _, shard := range state.Map.Shards {
		fullCount := 0
		for _, id := range shard.Replicas {
			if id == r.env.NodeID || state.FullNodes[id] != disk.SpaceAvailable {
				fullCount++
			}
		}
		if 2*fullCount > len(shard.Replicas) && slices.Contains(shard.Replicas, r.env.NodeID) {
			return false
		}
	}
	return true
}

// waitForStoreMemory delays a block that neither the disk nor the memory of the store has room for, until it is superseded.
func (r *Replica) waitForStoreMemory(ctx context.Context, block changejournal.Block) error {
	return r.waitForSpace(ctx, math.MaxInt64, func(deferring store.DeferringStore) bool {
		forPuts, forDeletes := deferring.IsMemoryExhausted()
		return !forDeletes && (!hasPuts(block.Commits) || !forPuts && !r.shouldPausePuts()) || r.isSuperseded(block)
	})
}

// A replay may keep 1/replayMemoryDivisor of the node's memory in the store. waitForStoreMemory allows a running one 5/16.
const replayMemoryDivisor = 2

// checkReplayMemory ends a replay that would exceed the node's memory, because it has less space or memory than the previous run.
func (r *Replica) checkReplayMemory() error {
	deferring, canDefer := r.store.(store.DeferringStore)
	maxBytes := r.env.GetMemoryBytes() / replayMemoryDivisor
	if !canDefer || deferring.GetMemoryBytes() <= maxBytes || r.env.Disk.HasRoomForEviction() {
		return nil
	}
	return fmt.Errorf("%w, which allows it %d MiB; free disk space or raise --memory-mib, and start the node again", errReplayMemory, maxBytes>>20)
}

var errReplayMemory = errors.New("the disk is full, so the replay of the journal exceeds the memory of the node")

// hasReplicaPeers reports whether each shard of the node has another replica in its map.
func hasReplicaPeers(env environment.Environment) bool {
	return !slices.ContainsFunc(env.View.GetState().Map.Shards, func(shard *topologypb.Shard) bool {
		return slices.Equal(shard.Replicas, []topology.NodeID{env.NodeID})
	})
}

// waitForImportSpace delays a page of an import unless a checkpoint would leave half of the reserve free. Its timeout
// lets the leader hear of the stall first, and lets the lease expire between two attempts, so that the source reclaims old versions.
// The wait also times out once keyRange is no longer assigned.
func (c *reconciler) waitForImportSpace(ctx context.Context, keyRange keyspace.Range) error {
	hasSpace := true
	err := c.waitForSpace(ctx, leaseDuration+stallWarningDelay/2, func(deferring store.DeferringStore) bool {
		c.refreshAssignment()
		freeBytes, reservedBytes := c.env.Disk.EstimateSpace()
		hasSpace = freeBytes-deferring.GetUnwrittenBytes() >= reservedBytes/2
		return hasSpace || !c.assigned.Covers(keyRange)
	})
	if err == nil && !hasSpace {
		return sourceError{errSpaceTimeout}
	}
	return err
}

var errSpaceTimeout = errors.New("the disk has no space for the range")

// waitForSpace returns a sourceError after timeout, or once only a copy from a peer can bring the replica up to date.
func (r *Replica) waitForSpace(ctx context.Context, timeout time.Duration, hasSpace func(store.DeferringStore) bool) error {
	deferring, canDefer := r.store.(store.DeferringStore)
	var waitedDuration time.Duration
	defer func() {
		if waitedDuration >= stallWarningDelay { // A shorter call must not hide the wait of another.
			r.isWaitingForSpace.Store(false)
		}
	}()
	for ; canDefer && !hasSpace(deferring); waitedDuration += maxRetryDelay {
		if waitedDuration >= timeout {
			return sourceError{errSpaceTimeout}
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
