package shard

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// erasureDelay, in log time, exceeds the time from a commit's read of a row to its log entry.
	erasureDelay       = 2 * time.Minute
	expiryPollInterval = time.Second
	// maxDeletedRowCount bounds the wait of a commit for writeLock.
	maxDeletedRowCount = 256
)

// rowSweeper erases the rows that no retention needs.
type rowSweeper struct {
	replica *Replica
	// unswept are the ranges that were due, and that a pin, a transfer or damage has kept from being swept.
	unswept keyspace.RangeSet
	// importedRanges join unswept at the start of the next sweep. They need writeLock.
	importedRanges keyspace.RangeSet
	// cutoff is that of the last sweep, or nil.
	cutoff        atomic.Pointer[erasureCutoff]
	hasErasedRows atomic.Bool
}

// erasureCutoff states that no commit above version copies a row that was unreadable before timeMs.
type erasureCutoff struct {
	timeMs  uint64
	version keyspace.Version
}

// removeExpiredRows returns the rows whose chunks a collection at version must keep. Replicas erase at different
// times, and one of them must not keep reporting chunks that the scan of another has released.
func (s *rowSweeper) removeExpiredRows(rows []object.Entry, version keyspace.Version) ([]object.Entry, error) {
	cutoff := s.cutoff.Load()
	if cutoff == nil || version < cutoff.version {
		return rows, nil
	}
	expiredKeys, err := s.replica.retentions.ExpireRows(rows, cutoff.timeMs)
	rows = slices.DeleteFunc(slices.Clone(rows), func(row object.Entry) bool {
		_, isExpired := slices.BinarySearch(expiredKeys, row.Key)
		return isExpired
	})
	_, erasureErr := s.replica.retentions.ApplyErasures(rows, cutoff.timeMs)
	return rows, cmp.Or(err, erasureErr)
}

func (s *rowSweeper) runSweeps(ctx context.Context) error {
	for lifetime.Sleep(ctx, expiryPollInterval) {
		if err := s.runSweep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// waitForWatermarks returns the first watermarks for which isReached holds, or any once ctx has ended.
func (s *rowSweeper) waitForWatermarks(ctx context.Context, isReached func(*topologypb.Watermarks) bool) *topologypb.Watermarks {
	for {
		if marks := s.replica.env.View.GetState().Watermarks; isReached(marks) || !lifetime.Sleep(ctx, expiryPollInterval) {
			return marks
		}
	}
}

// runSweep erases the due rows that are unreadable at its start. A revert may have read such a row before, so the
// erasure waits until that commit is at or below the floor of the range. A collection that scans the range later has
// a version at or above the floor, and so finds the commit's chunks.
func (s *rowSweeper) runSweep(ctx context.Context) error {
	r := s.replica
	err := r.writeLock.run(ctx, func() error {
		s.unswept, s.importedRanges = s.unswept.Union(s.importedRanges), nil
		return nil
	})
	start := r.env.View.GetState().Watermarks
	if err != nil || start.CommitTimeMs == 0 {
		return err
	}
	r.retentions.ObserveWatermarks(start)
	if s.unswept = s.unswept.Union(r.retentions.BeginSweep(start.CommitTimeMs)); len(s.unswept) == 0 && !r.retentions.HasRules() {
		return nil
	}
	decided := s.waitForWatermarks(ctx, func(marks *topologypb.Watermarks) bool {
		return marks.ConflictFloor >= start.Version && marks.LogTimeMs >= start.LogTimeMs+uint64(erasureDelay.Milliseconds())
	})
	s.waitForWatermarks(ctx, func(marks *topologypb.Watermarks) bool {
		return min(marks.ReadFloor, r.progress.getApplied()) >= decided.Version
	})
	if err := cmp.Or(ctx.Err(), r.writeLock.run(ctx, r.followReadFloors)); err != nil {
		return err
	}
	s.cutoff.Store(&erasureCutoff{timeMs: start.CommitTimeMs, version: decided.Version})
	state := r.ranges.Load()
	s.unswept = s.unswept.Intersect(state.held)
	var swept keyspace.RangeSet
	for _, keyRange := range s.unswept.Subtract(state.floors.GetRangesBelow(decided.Version)) {
		err := r.scanExport(ctx, exportScope{keyRange: keyRange, through: start.Version, isRows: true}, func(rows []object.Entry) error {
			return s.eraseExpiredRows(ctx, rows, start.CommitTimeMs)
		})
		if err == nil {
			swept = append(swept, keyRange)
		} else if !errcode.Has(err, errcode.Unavailable) {
			return err
		}
	}
	s.unswept = s.unswept.Subtract(swept)
	r.retentions.FinishSweep(start.CommitTimeMs, s.unswept)
	return nil
}

func (s *rowSweeper) eraseExpiredRows(ctx context.Context, rows []object.Entry, timeMs uint64) error {
	r := s.replica
	for part := range slices.Chunk(rows, maxDeletedRowCount) {
		err := r.writeLock.run(ctx, func() error {
			if err := s.storeErasures(part, timeMs); err != nil {
				return err
			}
			rowKeys, err := r.retentions.ExpireRows(part, timeMs)
			if len(rowKeys) == 0 {
				return err
			}
			s.hasErasedRows.Store(true)
			return r.store.(store.RowStore).DeleteRows(rowKeys)
		})
		if errors.Is(err, store.ErrCorrupt) {
			return r.convertStoreError(err)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// storeErasures rewrites those of rows that an erasure affects. It needs writeLock.
func (s *rowSweeper) storeErasures(rows []object.Entry, timeMs uint64) error {
	r := s.replica
	changedRows, err := r.retentions.ApplyErasures(rows, timeMs)
	// The replica may have dropped the range since it read rows.
	held := r.ranges.Load().held
	changedRows = slices.DeleteFunc(changedRows, func(row object.Entry) bool { return !held.Contains(retention.DecodeRowKey(row.Key)) })
	if len(changedRows) == 0 {
		return err
	}
	s.hasErasedRows.Store(true)
	return r.store.(store.RowStore).ReplaceRows(changedRows)
}

// TakeErasureHint reports whether the replica has erased history since the last call.
func (r *Replica) TakeErasureHint() bool { return r.sweeper.hasErasedRows.Swap(false) }

// EraseGarbage makes the bytes that are garbage now leave the files of the store, over the next checkpoints, and those
// of the journal. It returns about the size of the data that this rewrites.
func (r *Replica) EraseGarbage(ctx context.Context) (liveBytes int64, err error) {
	err = r.checkpointLock.run(ctx, func() (err error) {
		if rows, hasRows := r.store.(store.RowStore); hasRows {
			liveBytes, err = rows.RetireFiles()
		}
		return err
	})
	return liveBytes, errors.Join(err, r.journalLock.run(ctx, r.journal.RetireFiles))
}
