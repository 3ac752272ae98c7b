package shard

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A read error may be transient, and may hit every replica at once. A replica therefore keeps what it
// cannot read until it has a replacement:
//
//   - No checkpoint begins while writes skip a damaged page, so the last one and the journal rebuild it.
//   - A store that does not open is quarantined, and a later start restores it if it opens then.
//   - A journal that the start could not replay to its end is not trimmed until the replica has caught up.

const (
	// maxSkippedBytes bounds the memory of the writes to damaged pages.
	maxSkippedBytes = 64 << 20
	// repairTimeout is the time for which a damaged store may become readable again before it is reset.
	repairTimeout = time.Second
	// A start that meets EIO is repeated after startRereadDelay, until startRereadTimeout has passed.
	startRereadDelay   = 700 * time.Millisecond
	startRereadTimeout = 2 * time.Second
)

var errCheckpointBlocked = errors.New("a checkpoint would discard a damaged page of the shard store, or has no space before its reset")

func ignoreBlockedCheckpoint(err error) error {
	if errors.Is(err, errCheckpointBlocked) {
		return nil
	}
	return err
}

// reportCorruption starts the repair of the store.
func (r *Replica) reportCorruption(err error) {
	r.damage.Store(&err)
	if !r.isDamaged.Swap(true) {
		r.env.Logger.Error("shard store is damaged; its ranges will be copied from other replicas unless it becomes readable", "error", err)
		r.reconcileSignal.Send()
	}
}

// ResetForMissingKeys makes the replica copy its ranges and the retentions from other replicas, which have keys that it lacks.
// It returns true once the replica has stopped serving its old content, and false if ctx ends or another call is waiting for that.
func (r *Replica) ResetForMissingKeys(ctx context.Context) (isReset bool) {
	if r.isMissingKeys.Swap(true) {
		return false
	}
	r.env.Logger.Error("shard replica lacks keys that two other replicas have; its ranges will be copied from them")
	r.reconcileSignal.Send()
	for r.isMissingKeys.Load() {
		if !lifetime.Sleep(ctx, minReconcileDelay) {
			return false
		}
	}
	return true
}

func (r *Replica) getSkippedBytes() int64 {
	if repairing, canRepair := r.store.(store.RepairingStore); canRepair {
		return repairing.GetSkippedBytes()
	}
	return 0
}

// isBlockedByDamage reports whether the replica must apply no commit until its store is repaired or reset.
func (r *Replica) isBlockedByDamage() bool {
	skippedBytes := r.getSkippedBytes()
	return skippedBytes > maxSkippedBytes || skippedBytes > 0 && r.journal.GetDiskBytes() > 2*r.options.JournalMaxBytes
}

// repairStore clears isDamaged if the damaged data is readable again.
func (c *reconciler) repairStore(ctx context.Context) error {
	repairing, canRepair := c.store.(store.RepairingStore)
	if !canRepair || !c.isDamaged.Load() {
		return nil
	}
	isRepaired := false
	err := c.writeLock.run(ctx, func() error {
		if isRepaired = repairing.RepairDamage(*c.damage.Load()) == nil; isRepaired {
			c.clearDamage()
		}
		return nil
	})
	if !isRepaired {
		return err
	}
	c.env.Logger.Info("shard store is readable again")
	c.reseedVersion = 0
	// A blocked checkpoint may have interrupted a change of the ranges.
	if err := c.writeCheckpoint(ctx); err != nil {
		return err
	}
	return c.dropUnheldRanges(ctx)
}

// isRepairExpected reports whether the store has been damaged for less than repairTimeout.
func (c *reconciler) isRepairExpected() bool {
	if !c.isDamaged.Load() {
		c.damageTime = time.Time{}
		return false
	}
	if c.damageTime.IsZero() {
		c.damageTime = time.Now()
	}
	return time.Since(c.damageTime) < repairTimeout
}

// incompleteRecovery describes a start that may have recovered less than the disk has.
type incompleteRecovery struct {
	recoveredVersion keyspace.Version
	// targetVersion is 0, or the cluster's version when the replica had first advanced.
	targetVersion keyspace.Version
	// hasDamagedFiles is false if the only reason is a quarantined store.
	hasDamagedFiles bool
}

// isRecoveryIncomplete reports whether the next start may need the quarantined store, or journal segments
// that this one could not replay. Only runJournalTrims calls it.
func (r *Replica) isRecoveryIncomplete() bool {
	pending := r.incompleteRecovery.Load()
	if pending == nil {
		return false
	}
	state := r.env.View.GetState()
	held, applied, durableVersion := r.getDurableState()
	if pending.targetVersion == 0 && applied > pending.recoveredVersion {
		pending.targetVersion = max(applied, state.Watermarks.Version)
	}
	if pending.targetVersion == 0 || durableVersion < pending.targetVersion || r.checkpoint.Load().version < pending.recoveredVersion ||
		r.isDamaged.Load() || len(state.Map.GetAssignedRanges(r.env.NodeID).Subtract(held)) > 0 {
		return true
	}
	r.incompleteRecovery.Store(nil)
	return false
}
