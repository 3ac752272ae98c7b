package shard

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

const (
	// erasureDelay, in log time, exceeds the time from a commit's read of a row to its log entry.
	erasureDelay       = 2 * time.Minute
	expiryPollInterval = time.Second
	// maxSweepBatchCount is the number of ranges whose rows one erasure removes.
	maxSweepBatchCount = 1024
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
	// complete is nil, or the start of the last sweep that has left no due row. An import resets it. It needs writeLock.
	complete *erasureCutoff
}

// erasureCutoff states that no commit above version copies a row that was unreadable before timeMs.
type erasureCutoff struct {
	timeMs  uint64
	version keyspace.Version
}

// listRetainedValues returns the values in rows whose chunks a collection at version must keep. Replicas erase at different
// times, and one of them must not keep reporting chunks that the scan of another has released.
func (s *rowSweeper) listRetainedValues(rows []object.Entry, version keyspace.Version) (values []object.Entry, err error) {
	if cutoff := s.cutoff.Load(); cutoff != nil && version >= cutoff.version {
		expiry, options := retention.Expiry{Table: &s.replica.retentions, TimeMs: cutoff.timeMs}, s.replica.buildErasureOptions(cutoff.timeMs)
		if s.replica.keepsPinnedPurges() {
			expiry.GetReadFloor = options.GetReadFloor
		}
		if rows, err = expiry.FilterRows(rows); err != nil {
			return nil, err
		}
		if _, err := s.replica.retentions.ApplyErasures(rows, options); err != nil {
			return nil, err
		}
	}
	return retention.ListReplacedValues(rows)
}

func (s *rowSweeper) runSweeps(ctx context.Context) error {
	for lifetime.SleepUntilTick(ctx, expiryPollInterval) {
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
		r.trimUndoLog()
		return nil
	})
	start := r.env.View.GetState().Watermarks
	if err != nil || start.CommitTimeMs == 0 {
		return err
	}
	r.retentions.ObserveWatermarks(start)
	begun := &erasureCutoff{timeMs: start.CommitTimeMs, version: r.progress.getApplied()}
	if s.unswept = s.unswept.Union(r.retentions.BeginSweep(start.CommitTimeMs)); len(s.unswept) == 0 && !r.retentions.HasRules() && !r.retentions.HasPurges() && r.retentions.GetErasureBytes() == 0 {
		return s.recordCompletion(ctx, begun)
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
	s.unswept = s.unswept.Intersect(state.tracked)
	var swept keyspace.RangeSet
	for batch := range slices.Chunk(s.unswept.Intersect(state.held).Subtract(state.floors.GetRangesBelow(decided.Version)), maxSweepBatchCount) {
		if erased, err := s.eraseExpiredRows(ctx, batch, start); err == nil {
			swept = append(swept, erased...)
		} else if !errcode.Has(err, errcode.Unavailable) {
			return err
		}
	}
	s.unswept = s.unswept.Subtract(swept)
	marks := r.env.View.GetState().Watermarks
	r.retentions.FinishSweep(start.CommitTimeMs, s.unswept.Union(listPinnedRanges(marks, start.Version)), marks.JournalFloor)
	return s.recordCompletion(ctx, begun)
}

// recordCompletion sets complete to begun, unless some rows remain to be swept.
func (s *rowSweeper) recordCompletion(ctx context.Context, begun *erasureCutoff) error {
	return s.replica.writeLock.run(ctx, func() error {
		if len(s.unswept) == 0 && len(s.importedRanges) == 0 {
			s.complete = begun
		}
		return nil
	})
}

// listPinnedRanges returns the ranges of the pins below version. The replica may acquire them before the pins end.
func listPinnedRanges(marks *topologypb.Watermarks, version keyspace.Version) keyspace.RangeSet {
	var ranges []keyspace.Range
	for _, pin := range marks.Pins {
		if pin.Version < version {
			ranges = append(ranges, topology.DecodeRange(pin.Range))
		}
	}
	return keyspace.NewRangeSet(ranges...)
}

// keepsPinnedPurges reports whether a pin below a purge keeps the chunks of its rows. A replica of release 0.5.0 releases them.
func (r *Replica) keepsPinnedPurges() bool {
	return topology.GetClusterVersion(r.env.View.GetState().Map.ClusterMap) >= release.ClusterVersion6
}

// buildErasureOptions removes the descriptors that were erased before timeMs, unless a snapshot needs them.
func (r *Replica) buildErasureOptions(timeMs uint64) retention.ErasureOptions {
	state := r.env.View.GetState()
	return retention.ErasureOptions{
		StoresVersions: topology.GetClusterVersion(state.Map.ClusterMap) >= release.ClusterVersion6, TimeMs: timeMs, GetReadFloor: state.GetReadFloor,
	}
}

// eraseExpiredRows returns those of ranges that were available. They share one erasure, whose cost grows with all earlier ones.
func (s *rowSweeper) eraseExpiredRows(ctx context.Context, ranges keyspace.RangeSet, start *topologypb.Watermarks) (swept keyspace.RangeSet, err error) {
	r := s.replica
	expiry := retention.Expiry{Table: &r.retentions, TimeMs: start.CommitTimeMs}
	for _, keyRange := range ranges {
		expiry.BeginRange()
		err := r.scanExport(ctx, exportScope{keyRange: keyRange, through: start.Version, isRows: true}, func(rows []object.Entry) error {
			retained, err := expiry.FilterRows(rows)
			return cmp.Or(err, s.storeErasures(ctx, retained, start))
		})
		if err == nil {
			swept = append(swept, keyRange)
		} else if !errcode.Has(err, errcode.Unavailable) {
			return nil, err
		}
	}
	through, hasRows := expiry.BuildErasure()
	if !hasRows {
		return swept, nil
	}
	return swept, s.changeRows(ctx, start, func(target store.Rows) error {
		target.EraseRows(through)
		return nil
	})
}

// storeErasures rewrites those of rows that an erasure affects.
func (s *rowSweeper) storeErasures(ctx context.Context, rows []object.Entry, start *topologypb.Watermarks) error {
	changedRows, err := s.replica.retentions.ApplyErasures(rows, s.replica.buildErasureOptions(start.CommitTimeMs))
	if len(changedRows) == 0 {
		return err
	}
	return s.changeRows(ctx, start, func(target store.Rows) error {
		// The replica may have dropped the range since it read rows.
		held := s.replica.ranges.Load().held
		return target.AddRows(slices.DeleteFunc(changedRows, func(row object.Entry) bool { return !held.Contains(row.Key) }))
	})
}

// changeRows calls change under writeLock, unless the rows of the sweep that began at start are gone.
func (s *rowSweeper) changeRows(ctx context.Context, start *topologypb.Watermarks, change func(store.Rows) error) error {
	return s.replica.writeLock.run(ctx, func() error {
		if s.replica.hasImportAfter(start.Version) {
			return nil
		}
		s.hasErasedRows.Store(true)
		return change(s.replica.store.GetRows())
	})
}

// TakeErasureHint reports whether the replica has erased history since the last call.
func (r *Replica) TakeErasureHint() bool { return r.sweeper.hasErasedRows.Swap(false) }
