package shard

import (
	"context"
	"errors"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// HasReleasedPurges reports whether the replica can no longer mark, serve or export anything that the purges through the commit time
// timeMs have removed. version is at or above their commits. Each checkpoint has the keys of the pending erasures, so the earlier ones must have ended.
func (r *Replica) HasReleasedPurges(ctx context.Context, timeMs uint64, version keyspace.Version) (isReleased bool) {
	_ = r.writeLock.run(ctx, func() error { // The result stays false.
		state, sweep := r.ranges.Load(), r.sweeper.complete
		isReleased = len(state.tracked) == 0 || sweep != nil && sweep.timeMs > timeMs && min(sweep.version, r.checkpoint.Load().version, r.getJournalFloor()) >= version &&
			!slices.ContainsFunc(state.floors.GetRangesBelow(version), state.tracked.Overlaps) && !r.retentions.HasErasureThrough(timeMs)
		return nil
	})
	return isReleased
}

// TrackHistory is that method of store.RowStore. An old value that is garbage may be copied with its neighbors until they are garbage too.
func (r *Replica) TrackHistory(ctx context.Context) (isReclaimed func() bool, err error) {
	isReclaimed = func() bool { return true }
	err = r.writeLock.run(ctx, func() error {
		if rows, hasRows := r.store.(store.RowStore); hasRows {
			isReclaimed = rows.TrackHistory()
		}
		return nil
	})
	return isReclaimed, err
}

// EraseGarbage makes the bytes that are garbage now leave the files of the store, over the next checkpoints, and those
// of the journals. It returns about the size of the data that this rewrites. isErased reports whether those files are durably removed.
func (r *Replica) EraseGarbage(ctx context.Context) (liveBytes int64, isErased func() bool, err error) {
	isStoreErased := func() bool { return true }
	if rows, hasRows := r.store.(store.RowStore); hasRows {
		boundsErr := r.recomputeBounds(ctx, rows)
		err = errors.Join(boundsErr, r.checkpointLock.run(ctx, func() (err error) {
			if r.findWritingCheckpoint() != nil {
				// It would write its earlier pages to a new file.
				r.cancelCheckpoints(len(r.openCheckpoints))
			}
			liveBytes, isStoreErased, err = rows.RetireFiles()
			return err
		}))
	}
	err = errors.Join(err, r.journalLock.run(ctx, r.journal.RetireFiles))
	isJournalErased, backfills := r.journal.TrackRetiredFiles(), r.backfills.Load().backfills
	return liveBytes, func() bool {
		return isStoreErased() && isJournalErased() && !slices.ContainsFunc(r.backfills.Load().backfills, func(current backfill) bool {
			return slices.ContainsFunc(backfills, func(earlier backfill) bool { return earlier.Journal == current.Journal })
		}) && errors.Join(durable.SyncDirectory(r.env.FS, r.getPath(storeDirectory)), durable.SyncDirectory(r.env.FS, r.getPath(backfillDirectory))) == nil
	}, err
}

func (r *Replica) recomputeBounds(ctx context.Context, rows store.RowStore) error {
	for start := ""; start < keyspace.MaxBound; {
		var byteCount int
		err := r.writeLock.run(ctx, func() (err error) {
			start, byteCount, err = rows.RecomputeBounds(start)
			return r.convertStoreError(err)
		})
		if err := errors.Join(err, r.env.Background.Maintenance.WaitForBytes(ctx, byteCount)); err != nil {
			return err
		}
	}
	return nil
}
