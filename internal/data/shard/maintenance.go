package shard

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	// The journal is synced maxSyncDelay after an append, or flushSyncDelay after a flush if that is earlier.
	// No commit waits for it: the log and the bundles are kept until then. See journal/fixed-node-costs.md.
	maxSyncDelay   = time.Second
	flushSyncDelay = 150 * time.Millisecond
	// journalFlushBytes, by changejournal.GetCommitBytes, are about 170 KB of folder transactions on disk.
	journalFlushBytes = 512 << 10

	maintenanceInterval = 500 * time.Millisecond
)

// runJournalSyncs makes the journal durable shortly after each append.
func (r *Replica) runJournalSyncs(ctx context.Context) error {
	for {
		r.appendSignal.Wait(ctx)
		if err := r.flushUntilSyncIsDue(ctx); err != nil {
			return err
		}
		r.appendSignal.Clear()
		startTime := time.Now()
		if err := r.syncJournal(ctx); err != nil {
			return err
		}
		r.metrics.syncSeconds.Observe(time.Since(startTime).Seconds())
	}
}

// flushUntilSyncIsDue writes each journalFlushBytes of commits as they arrive. Written all at once
// before the sync, they would occupy the disk for milliseconds, and delay the syncs of commits.
func (r *Replica) flushUntilSyncIsDue(ctx context.Context) error {
	deadline := time.Now().Add(maxSyncDelay)
	for time.Now().Before(deadline) && r.flushSignal.WaitWithTimeout(ctx, time.Until(deadline)) {
		deadline = time.Now().Add(min(time.Until(deadline), flushSyncDelay))
		err := r.journalLock.run(ctx, func() error {
			// The next sync repeats a write that failed for lack of space.
			_ = r.journal.Flush()
			return r.journal.Err()
		})
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// syncJournal returns only errors that the journal cannot recover from. A write that failed for
// lack of space is repeated later.
func (r *Replica) syncJournal(ctx context.Context) error {
	return r.journalLock.run(ctx, func() error {
		through, err := r.journal.Sync()
		if err != nil {
			r.appendSignal.Send()
			return r.journal.Err()
		}
		// Until the first checkpoint, the journal may end above the recovered version.
		if r.checkpoint.Load() != nil {
			r.syncedVersion.Store(through)
		}
		return nil
	})
}

// runJournalTrims removes the journal entries that have expired and that the last checkpoint covers, and
// the quarantined store once it is replaced.
func (r *Replica) runJournalTrims(ctx context.Context) error {
	for isQuarantineRemoved := false; lifetime.SleepUntilTick(ctx, maintenanceInterval); {
		err := r.trimLock.run(ctx, func() error {
			r.journal.RereadSegments(ctx)
			return nil
		})
		if err != nil {
			return err
		}
		isIncomplete := r.isRecoveryIncomplete()
		// A deferred checkpoint may have left twice JournalMaxBytes.
		if isIncomplete && r.journal.GetDiskBytes() <= 3*r.options.JournalMaxBytes {
			continue
		}
		if !isIncomplete && !isQuarantineRemoved {
			if err := r.getQuarantine().RemoveDirectories(); err != nil {
				return err
			}
			isQuarantineRemoved = true
		}
		err = r.trimLock.run(ctx, func() error {
			return r.journal.Trim(r.env.View.GetState().Watermarks.JournalFloor, r.checkpoint.Load().version)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// runReclamation raises the floors and removes the versions below them.
func (r *Replica) runReclamation(ctx context.Context) error {
	for lifetime.SleepUntilTick(ctx, maintenanceInterval) {
		if err := r.writeLock.run(ctx, r.followReadFloors); err != nil {
			return err
		}
		for hasMore := true; hasMore && !r.isDamaged.Load() && ctx.Err() == nil; {
			var err error
			if hasMore, err = r.store.Reclaim(r.progress.getApplied()); errors.Is(err, store.ErrCorrupt) {
				r.reportCorruption(err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}

// followReadFloors raises the floors of the held ranges to those of the watermarks, except where a
// transfer has a lease. The caller holds writeLock.
func (r *Replica) followReadFloors() error {
	watermarks := r.env.View.GetState().Watermarks
	floors := versionmap.New(min(watermarks.ReadFloor, r.progress.getApplied()))
	for _, pin := range watermarks.Pins {
		pinned := keyspace.NewRangeSet(topology.DecodeRange(pin.Range))
		floors = floors.Update(pinned, func(floor keyspace.Version) keyspace.Version { return min(floor, pin.Version) })
	}
	state := r.ranges.Load()
	// A floor of 0 outside the tracked ranges would retain the history of the keys next to them.
	untracked := keyspace.RangeSet{keyspace.FullRange}.Subtract(state.tracked)
	if err := r.store.RaiseFloors(floors.Restrict(untracked)); err != nil {
		return err
	}
	return r.raiseFloors(floors.Restrict(state.held.Subtract(r.getLeasedRanges())))
}

// raiseFloors publishes floors to reads before the store may act on them. The caller holds writeLock.
func (r *Replica) raiseFloors(floors versionmap.Map) error {
	current := r.ranges.Load().floors
	raised := current.Raise(floors)
	if raised.Equal(current) {
		return nil
	}
	r.updateRanges(func(next *rangeState) { next.floors = raised })
	return r.store.RaiseFloors(raised)
}
