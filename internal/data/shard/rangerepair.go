package shard

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A damaged replica resets its store only if all its ranges have other copies. Otherwise it scans the store for
// the damaged ranges, and replaces those that have one. Skipped writes to the others may block every checkpoint. The
// replaced ranges therefore stay tracked, so that the last checkpoint and the journal still rebuild the earlier state.

const (
	// A scan is followed by a pause of damageScanPauseFactor times its duration, and at least minDamageScanPause.
	minDamageScanPause    = 10 * time.Second
	damageScanPauseFactor = 10
)

// damageScan is the immutable result of a scan that has found damage.
type damageScan struct {
	// repairCount is Replica.repairCount at the start of the scan.
	repairCount uint64
	damaged     keyspace.RangeSet
}

// getDamageScan returns nil unless a scan has located the current damage.
func (r *Replica) getDamageScan() *damageScan {
	if scan := r.damageScan.Load(); scan != nil && scan.repairCount == r.repairCount.Load() {
		return scan
	}
	return nil
}

// getDamagedRanges returns the ranges that may be unreadable.
func (r *Replica) getDamagedRanges() keyspace.RangeSet {
	if !r.isDamaged.Load() {
		return nil
	} else if scan := r.getDamageScan(); scan != nil {
		return scan.damaged
	}
	return keyspace.RangeSet{keyspace.FullRange}
}

// clearDamage resets isDamaged, and invalidates every scan so far.
func (r *Replica) clearDamage() {
	r.repairCount.Add(1)
	r.isDamaged.Store(false)
}

func (r *Replica) runDamageScans(ctx context.Context) {
	for r.damageScanSignal.Wait(ctx) {
		startTime := time.Now()
		if err := r.scanForDamage(ctx); err != nil {
			r.env.Logger.Debug("the scan of the damaged shard store failed", "error", err)
		}
		lifetime.Sleep(ctx, max(minDamageScanPause, damageScanPauseFactor*time.Since(startTime)))
	}
}

func (r *Replica) scanForDamage(ctx context.Context) error {
	previous, scan := r.damageScan.Load(), &damageScan{repairCount: r.repairCount.Load()}
	clusterMap := r.env.View.GetState().Map
	if !r.isDamaged.Load() || len(clusterMap.Shards) == 1 {
		return nil
	}
	for _, held := range r.ranges.Load().held {
		for _, keyRange := range clusterMap.SplitRange(held) {
			stored := listScopes(keyRange, 0)
			if err := errors.Join(r.readWholeRange(ctx, stored[0]), r.readWholeRange(ctx, stored[1])); errors.Is(err, store.ErrCorrupt) {
				scan.damaged = scan.damaged.Union(keyspace.RangeSet{keyRange})
			} else if err != nil {
				return err
			}
		}
	}
	if len(scan.damaged) == 0 {
		scan = nil
	}
	r.damageScan.CompareAndSwap(previous, scan)
	return nil
}

func (r *Replica) readWholeRange(ctx context.Context, scope exportScope) error {
	for cursor := (store.Cursor{}); ; {
		scope.through = r.progress.getApplied()
		entries, isDone, err := scope.readPage(r.store, cursor, r.options.TransferPageBytes)
		byteCount := 0
		for _, entry := range entries {
			cursor, byteCount = store.Cursor{Key: entry.Key, Version: entry.Version}, byteCount+store.GetEntryBytes(entry)
		}
		if err := errors.Join(err, r.env.Background.Repair.WaitForBytes(ctx, byteCount)); err != nil || isDone {
			return err
		}
	}
}

// repairRanges makes one attempt at the damaged and the missing ranges of a replica that cannot reset its store.
func (c *reconciler) repairRanges(ctx context.Context) error {
	// Only such a store keeps a dropped range in its last checkpoint.
	if _, canRepair := c.store.(store.RepairingStore); !canRepair {
		return nil
	}
	if c.damageScanSignal.Send(); !c.canImport() {
		return nil
	}
	if err := c.dropReplaceableRanges(ctx); err != nil {
		return err
	}
	return c.acquireMissingRanges(ctx)
}

// dropReplaceableRanges empties the damaged ranges that have an intact copy elsewhere, so that they are imported again.
func (c *reconciler) dropReplaceableRanges(ctx context.Context) error {
	scan := c.getDamageScan()
	// An import needs the commits up to the floor of its source.
	if scan == nil || c.isStalled.Load() || c.isBlockedByDamage() {
		return nil
	}
	replaceable := scan.damaged.Intersect(c.probeRanges(ctx, scan.damaged, true, func(answer *probe) keyspace.RangeSet {
		return c.selectReplacingRanges(answer).Subtract(topology.DecodeRangeSet(answer.DamagedRanges))
	})).Intersect(c.ranges.Load().held)
	if len(replaceable) == 0 {
		return nil
	}
	c.env.Logger.Info("shard replica copies damaged ranges from other replicas", "ranges", replaceable)
	remaining := scan.damaged.Subtract(replaceable)
	return c.checkpointLock.run(ctx, func() error {
		c.cancelCheckpoints(len(c.openCheckpoints))
		checkpoint := *c.checkpoint.Load()
		checkpoint.replaced = checkpoint.replaced.Union(replaceable)
		c.checkpoint.Store(&checkpoint)
		return c.writeLock.run(ctx, func() error {
			c.stopHolding(replaceable)
			// A damaged page may extend beyond the tracked ranges.
			if err := c.dropData(replaceable.Union(keyspace.RangeSet{keyspace.FullRange}.Subtract(c.ranges.Load().tracked))); err != nil {
				return err
			}
			c.updateRanges(func(next *rangeState) { next.floors = next.floors.Restrict(next.held) })
			c.reseedVersion = 0
			if c.damageScan.Store(&damageScan{repairCount: scan.repairCount, damaged: remaining}); len(remaining) == 0 && c.getSkippedBytes() == 0 {
				c.clearDamage()
			}
			return nil
		})
	})
}
