package shard

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A periodic checkpoint writes the latest versions in small steps, which do not delay the syncs of
// commits. If it would also have to write many old versions, it is deferred: it stays open until
// the read window has passed them, and the journal keeps the commits that rebuild them. Every change
// of the held ranges is followed by writeCheckpoint, which replaces all open checkpoints.
// See journal/deferred-checkpoints.md.

const (
	// A checkpoint begins checkpointInterval or checkpointBytes of commits after the previous one.
	// That is about a million folder transactions.
	checkpointInterval = time.Minute
	checkpointBytes    = 2560 << 20
	// The steps of a periodic checkpoint are checkpointStepInterval apart, and large enough to end
	// within maxCheckpointWriteDuration.
	checkpointStepInterval     = 20 * time.Millisecond
	maxCheckpointWriteDuration = 30 * time.Second
)

// checkpointState describes the replica at the start of a checkpoint.
type checkpointState struct {
	version keyspace.Version
	held    keyspace.RangeSet
	// replaced are the damaged ranges of held that dropReplaceableRanges has emptied since.
	replaced keyspace.RangeSet
	time     time.Time
	// appendedBytes and journalDamageCount are the values of those counters.
	appendedBytes      int64
	journalDamageCount int
}

// openCheckpoint is a periodic checkpoint that is not finished.
type openCheckpoint struct {
	store.Checkpoint
	state *checkpointState
	// isWriting is set until WriteState is done, and isDeferred if the checkpoint waits for the floors then.
	isWriting, isDeferred bool
}

// runCheckpoints writes the checkpoints that are due.
func (r *Replica) runCheckpoints(ctx context.Context) error {
	for delay := maintenanceInterval; lifetime.Sleep(ctx, delay); {
		err := r.checkpointLock.run(ctx, func() error {
			err := r.advanceCheckpoints(ctx)
			if delay = maintenanceInterval; r.findWritingCheckpoint() != nil {
				delay = checkpointStepInterval
			}
			return err
		})
		if ignoreBlockedCheckpoint(err) != nil {
			return err
		}
	}
	return nil
}

// advanceCheckpoints takes one step. The caller holds checkpointLock.
func (r *Replica) advanceCheckpoints(ctx context.Context) error {
	if r.getSkippedBytes() > 0 {
		// An open checkpoint could release the file of a damaged page.
		r.cancelCheckpoints(len(r.openCheckpoints))
		return errCheckpointBlocked
	}
	deferring, canDefer := r.store.(store.DeferringStore)
	isDue := r.findWritingCheckpoint() == nil && r.isCheckpointDue() && r.hasSpaceForCheckpoint()
	isUrgent := r.store.GetCheckpointNeed() == store.CheckpointUrgent || r.hasNewJournalDamage()
	if isDue && !canDefer || isUrgent && r.hasSpaceForImmediateCheckpoint() {
		return r.replaceCheckpoints(ctx)
	}
	if isDue {
		next := &openCheckpoint{isWriting: true, isDeferred: r.shouldDeferCheckpoint()}
		var err error
		next.state, err = r.beginCheckpoint(ctx, func(metadata []byte) error {
			next.Checkpoint = deferring.OpenCheckpoint(metadata)
			r.openCheckpoints = append(r.openCheckpoints, next)
			return nil
		})
		if err != nil {
			return err
		}
	}
	if writing := r.findWritingCheckpoint(); writing != nil {
		isDone, err := writing.WriteState(ctx, time.Since(writing.state.time).Seconds()/maxCheckpointWriteDuration.Seconds())
		if err != nil {
			return err
		}
		writing.isWriting = !isDone
	}
	return r.finishReadyCheckpoint(ctx)
}

// findWritingCheckpoint returns nil if every open checkpoint has written its state. The caller holds checkpointLock.
func (r *Replica) findWritingCheckpoint() *openCheckpoint {
	if count := len(r.openCheckpoints); count > 0 && r.openCheckpoints[count-1].isWriting {
		return r.openCheckpoints[count-1]
	}
	return nil
}

// isCheckpointDue reports whether the next periodic checkpoint should begin. The caller holds checkpointLock.
func (r *Replica) isCheckpointDue() bool {
	last := r.checkpoint.Load()
	if count := len(r.openCheckpoints); count > 0 {
		last = r.openCheckpoints[count-1].state
	}
	hasChanges := r.progress.getApplied() > last.version || r.store.GetCheckpointNeed() != store.CheckpointUnneeded
	maxAppendedBytes := min(checkpointBytes, r.options.JournalMaxBytes/2)
	if len(r.openCheckpoints) > 0 {
		// The read window dominates the replay of a deferred checkpoint.
		maxAppendedBytes *= 2
	}
	return hasChanges && (time.Since(last.time) >= getCheckpointDelay(r.env.NodeID, last.time.Sub(r.openTime)) || r.appendedBytes.Load()-last.appendedBytes >= maxAppendedBytes)
}

// getCheckpointDelay returns the time from a checkpoint at lastUptime to the next, from half to all of checkpointInterval.
// Within two checkpoints it reaches a phase that depends on nodeID, so that nodes that start together do not write together.
func getCheckpointDelay(nodeID topology.NodeID, lastUptime time.Duration) time.Duration {
	phase := topology.GetNodePhase(nodeID, checkpointInterval)
	delay := (checkpointInterval + phase - lastUptime%checkpointInterval) % checkpointInterval
	if delay < checkpointInterval/2 {
		return (checkpointInterval + delay) / 2
	}
	return delay
}

// hasNewJournalDamage reports whether a replay from the last checkpoint may meet a damaged block.
func (r *Replica) hasNewJournalDamage() bool {
	return r.journal.GetDamageCount() > r.checkpoint.Load().journalDamageCount
}

func (r *Replica) shouldDeferCheckpoint() bool {
	deferring, canDefer := r.store.(store.DeferringStore)
	minBytes := r.options.MinDeferredBytes
	if usage := r.env.Disk.GetUsage(); usage.TotalBytes > 0 {
		minBytes = min(minBytes, int64(usage.AvailBytes/4)+1)
	}
	return canDefer && deferring.GetUnwrittenBytes() >= minBytes
}

// finishReadyCheckpoint finishes the newest checkpoint that has nothing to wait for, or else the oldest
// if the journal has grown to twice its limit. The caller holds checkpointLock.
func (r *Replica) finishReadyCheckpoint(ctx context.Context) error {
	count := 0
	for index, open := range r.openCheckpoints {
		if !open.isWriting && (!open.isDeferred || open.GetUnwrittenBytes() == 0) {
			count = index + 1
		}
	}
	if count == 0 && len(r.openCheckpoints) > 0 && r.journal.GetBytesAbove(r.checkpoint.Load().version) > 2*r.options.JournalMaxBytes &&
		r.env.Disk.HasRoomForCopy(r.openCheckpoints[0].GetUnwrittenBytes()) {
		count = 1
	}
	if count == 0 {
		return nil
	}
	r.cancelCheckpoints(count - 1)
	ready := r.openCheckpoints[0]
	r.openCheckpoints = slices.Delete(r.openCheckpoints, 0, 1)
	return r.finishCheckpoint(ctx, ready.state, ready.Finish)
}

// cancelCheckpoints cancels the oldest count open checkpoints. The caller holds checkpointLock.
func (r *Replica) cancelCheckpoints(count int) {
	for _, open := range r.openCheckpoints[:count] {
		open.Cancel()
	}
	r.openCheckpoints = slices.Delete(r.openCheckpoints, 0, count)
}

// writeCheckpoint makes the store, the applied version and the held ranges durable without a
// deferral. Commits are applied meanwhile. It waits for the space without a lock, so that
// reclamation and periodic checkpoints can free it.
func (r *Replica) writeCheckpoint(ctx context.Context) error {
	for !r.hasSpaceForImmediateCheckpoint() {
		if r.isBehindFeed() {
			return errCheckpointBlocked
		}
		if !lifetime.Sleep(ctx, maintenanceInterval) {
			return ctx.Err()
		}
	}
	return r.checkpointLock.run(ctx, func() error { return r.replaceCheckpoints(ctx) })
}

// replaceCheckpoints is writeCheckpoint without that wait, for a caller that holds checkpointLock or runs alone.
func (r *Replica) replaceCheckpoints(ctx context.Context) error {
	r.cancelCheckpoints(len(r.openCheckpoints))
	var waitUntilDurable func(context.Context) error
	state, err := r.beginCheckpoint(ctx, func(metadata []byte) (err error) {
		waitUntilDurable, err = r.store.BeginCheckpoint(metadata)
		return err
	})
	if err != nil {
		return err
	}
	return r.finishCheckpoint(ctx, state, waitUntilDurable)
}

// beginCheckpoint calls begin under writeLock, with the metadata of the returned state.
func (r *Replica) beginCheckpoint(ctx context.Context, begin func(metadata []byte) error) (*checkpointState, error) {
	state := &checkpointState{time: time.Now(), appendedBytes: r.appendedBytes.Load(), journalDamageCount: r.journal.GetDamageCount()}
	return state, r.writeLock.run(ctx, func() error {
		if r.getSkippedBytes() > 0 {
			return errCheckpointBlocked
		}
		state.version, state.held = r.progress.getApplied(), r.ranges.Load().held
		metadata, err := r.encodeCheckpoint(state.version, state.held)
		if err != nil {
			return err
		}
		return begin(metadata)
	})
}

func (r *Replica) finishCheckpoint(ctx context.Context, state *checkpointState, waitUntilDurable func(context.Context) error) error {
	err := r.runUntilResetIsNeeded(ctx, func(ctx context.Context) error {
		// A journal that ended below the checkpoint would lose its history at the next start.
		if err := r.waitForJournalSync(ctx); err != nil {
			canceledContext, cancel := context.WithCancel(ctx)
			cancel()
			_ = waitUntilDurable(canceledContext) // This only releases the checkpoint.
			return err
		}
		return waitUntilDurable(ctx)
	})
	if err != nil {
		return err
	}
	r.checkpoint.Store(state)
	return nil
}

// encodeCheckpoint needs writeLock.
func (r *Replica) encodeCheckpoint(version keyspace.Version, held keyspace.RangeSet) ([]byte, error) {
	return (&shardpb.Checkpoint{
		FormatVersion: checkpointFormatVersion, AppliedVersion: version, HeldRanges: topology.EncodeRangeSet(held),
		Retentions: r.retentions.Encode(), LacksRetentions: r.lacksRetentions,
	}).MarshalVT()
}
