package shard

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

const (
	minReconcileDelay = 100 * time.Millisecond
	maxReconcileDelay = 2 * time.Second
	// reconcileWarningDelay is the time without convergence after which the replica logs one warning.
	reconcileWarningDelay = time.Minute
)

// reconciler moves the held ranges toward the assigned ones. After recovery, only its goroutine, and the
// imports for which that waits, change the held and tracked ranges.
type reconciler struct {
	*Replica
	clusterMap *topology.Map
	assigned   keyspace.RangeSet
	// handoverVersions has, for each key that is not assigned, the applied version when the reconciler found that.
	// A held key is kept until another replica is durable through this version.
	handoverVersions versionmap.Map
	// reseedVersion is the applied version when the replica came to need reseeding, or 0 if it needs none.
	reseedVersion keyspace.Version
	// damageTime is when the reconciler found isDamaged set, or zero.
	damageTime time.Time
	// lastProbeError is nil, or the last failure of a probe since the replica has converged.
	lastProbeError error
	// needsJournalStarts is that field of each shardpb.ProbeRequest.
	needsJournalStarts bool
	// needsKeyOrder is set if a source has refused an import in stages since the replica has converged.
	needsKeyOrder bool
}

func (r *Replica) runReconciliation(ctx context.Context) error {
	c := &reconciler{Replica: r}
	var waitedDuration time.Duration
	for delay := minReconcileDelay; ctx.Err() == nil; {
		state := r.env.View.GetState()
		isConverged, err := c.reconcile(ctx)
		if ignoreBlockedCheckpoint(err) != nil {
			return err
		}
		if isConverged {
			delay, waitedDuration, c.lastProbeError, c.needsKeyOrder = minReconcileDelay, 0, nil, false
			select {
			case <-state.Superseded:
			case <-r.reconcileSignal:
			case <-ctx.Done():
			}
			continue
		}
		if waitedDuration < reconcileWarningDelay && waitedDuration+delay >= reconcileWarningDelay {
			r.env.Logger.Warn("shard replica finds no other replica for some ranges; it keeps the data that it has",
				"assigned", c.assigned, "held", r.ranges.Load().held, "is_damaged", r.isDamaged.Load(), "feed_floor", r.feedFloor.Load(), "probe_error", c.lastProbeError)
		}
		lifetime.Sleep(ctx, delay)
		waitedDuration += delay
		delay = min(2*delay, maxReconcileDelay)
	}
	return nil
}

// refreshAssignment reads the latest map.
func (c *reconciler) refreshAssignment() {
	if latest := c.env.View.GetState().Map; latest != c.clusterMap {
		c.clusterMap, c.assigned = latest, latest.GetAssignedRanges(c.env.NodeID)
		// A successor would never reach a version that rose with each map of a bulk load.
		unassigned, applied := keyspace.RangeSet{keyspace.FullRange}.Subtract(c.assigned), c.progress.getApplied()
		c.handoverVersions = c.handoverVersions.Update(unassigned, func(version keyspace.Version) keyspace.Version { return cmp.Or(version, applied) }).Restrict(unassigned)
	}
}

func (c *reconciler) getMissingRanges() keyspace.RangeSet {
	return c.assigned.Subtract(c.ranges.Load().held)
}

func (c *reconciler) needsReseeding() bool {
	return c.isDamaged.Load() || c.isMissingKeys.Load() || c.feedFloor.Load() > c.progress.getApplied() || c.needsResetForSpace()
}

// canImport reports whether the replica can follow the feed, and any damage is confined to known ranges.
func (c *reconciler) canImport() bool {
	return c.feedFloor.Load() <= c.progress.getApplied() && (!c.isDamaged.Load() || c.getDamageScan() != nil)
}

// reconcile makes one attempt at each outstanding change. It returns only errors of local storage.
func (c *reconciler) reconcile(ctx context.Context) (isConverged bool, err error) {
	c.refreshAssignment()
	if err := c.repairStore(ctx); err != nil {
		return false, err
	}
	if c.isRepairExpected() {
		return false, nil
	}
	if !c.needsReseeding() {
		c.reseedVersion = 0
	} else if isCleared, err := c.clearForReseeding(ctx); err != nil {
		return false, err
	} else if !isCleared {
		return false, c.repairRanges(ctx)
	}
	for _, step := range []func(context.Context) error{c.holdEmptyRanges, c.releaseSurplusRanges, c.acquireMissingRanges} {
		if err := step(ctx); err != nil {
			return false, err
		}
	}
	return len(c.getMissingRanges()) == 0 && len(c.ranges.Load().held.Subtract(c.assigned)) == 0, nil
}

// holdEmptyRanges takes the missing ranges without a transfer if the replica is at the initial
// version, where every range is empty, and the feed still starts there.
func (c *reconciler) holdEmptyRanges(ctx context.Context) error {
	if len(c.getMissingRanges()) == 0 || c.env.View.GetState().Watermarks.FeedFloor > keyspace.InitialVersion {
		return nil
	}
	isChanged := false
	err := c.writeLock.run(ctx, func() error {
		if isChanged = c.progress.getApplied() == keyspace.InitialVersion; isChanged {
			c.updateRanges(func(next *rangeState) {
				next.held = next.held.Union(c.assigned)
				next.tracked = next.held
			})
		}
		return nil
	})
	if !isChanged {
		return err
	}
	c.progress.interruptPoll()
	return c.writeCheckpoint(ctx)
}

// releaseSurplusRanges drops the held ranges that are no longer assigned, once f+1 replicas to which
// they are assigned have them, and their journal entries.
func (c *reconciler) releaseSurplusRanges(ctx context.Context) error {
	surplus := c.ranges.Load().held.Subtract(c.assigned)
	c.surplusRangeCount.Store(uint64(len(surplus)))
	getStarts := sync.OnceValue(c.getRetainedStarts)
	confirmed := c.findQuorumCopies(ctx, surplus, func(answer *probe) keyspace.RangeSet {
		if answer.IsDamaged || len(answer.AssignedRanges) == 0 || answer.DurableVersion < c.env.View.GetState().Watermarks.FeedFloor {
			return nil
		}
		return slices.DeleteFunc(topology.DecodeRangeSet(answer.AssignedRanges), func(keyRange keyspace.Range) bool {
			return answer.DurableVersion < c.handoverVersions.GetMax(keyRange)
		}).Subtract(findFillableGaps(answer.journalGaps, getStarts(), math.MaxUint64))
	})
	if len(confirmed) == 0 {
		return nil
	}
	err := c.writeLock.run(ctx, func() error {
		// Probes hold writeLock too, so two replicas never release a range on each other's word.
		if c.env.View.GetState().Map == c.clusterMap {
			c.stopHolding(confirmed)
			c.surplusRangeCount.Store(uint64(len(surplus.Subtract(confirmed))))
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.dropUnheldRanges(ctx)
}

// findQuorumCopies returns the parts of ranges that selectRanges accepts in the answers of f+1 nodes of their shard,
// or of as many as the shard has replicas.
func (c *reconciler) findQuorumCopies(ctx context.Context, ranges keyspace.RangeSet, selectRanges func(*probe) keyspace.RangeSet) (copies keyspace.RangeSet) {
	parts, quorum := c.clusterMap.SplitByShard(ranges), int(c.clusterMap.FaultTolerance)+1
	var counter keyspace.CoverageCounter
	// No round asks a peer about the keys of an earlier one.
	for probes := range c.planProbes(parts, false, func() keyspace.RangeSet { return ranges.Subtract(counter.GetRanges(quorum)) }) {
		for _, answer := range c.sendProbes(ctx, probes, 0) {
			counter.AddRanges(selectRanges(answer), quorum)
		}
	}
	for _, part := range parts {
		copies = copies.Union(part.Ranges.Intersect(counter.GetRanges(min(quorum, max(1, len(part.Shard.Replicas))))))
	}
	return copies
}

// getRetainedStarts maps each key to the version after which the replica can supply its journal entries.
func (r *Replica) getRetainedStarts() versionmap.Map {
	return r.getJournalStarts(allKeys).Raise(versionmap.New(r.getJournalFloor()))
}

// findFillableGaps returns the keys whose gap at a peer ends above their start here, and at or below maxEnd.
func findFillableGaps(peerGaps, starts versionmap.Map, maxEnd keyspace.Version) keyspace.RangeSet {
	return peerGaps.Combine(starts, func(gapEnd, start keyspace.Version) keyspace.Version {
		if gapEnd <= start || gapEnd > maxEnd {
			return 0
		}
		return gapEnd
	}).GetNonzeroRanges()
}

// stopHolding ends the reads of ranges. The caller holds writeLock.
func (c *reconciler) stopHolding(ranges keyspace.RangeSet) {
	for owner, granted := range c.leases {
		c.leases[owner] = lease{ranges: granted.ranges.Subtract(ranges), expiry: granted.expiry}
	}
	c.updateRanges(func(next *rangeState) {
		next.held = next.held.Subtract(ranges)
		next.dropCount++
	})
}

// dropUnheldRanges stops tracking the ranges that are not held, and removes their data.
func (c *reconciler) dropUnheldRanges(ctx context.Context) error {
	state := c.ranges.Load()
	unheld := state.tracked.Subtract(state.held)
	if len(unheld) == 0 {
		return nil
	}
	if len(c.checkpoint.Load().held.Intersect(unheld)) > 0 {
		if err := c.writeCheckpoint(ctx); err != nil {
			return err
		}
	}
	return c.writeLock.run(ctx, func() error {
		c.stopTrackingUnheld()
		return c.dropData(unheld)
	})
}

// stopTrackingUnheld reduces the tracked ranges to the held ones. The caller holds writeLock.
func (c *reconciler) stopTrackingUnheld() {
	c.updateRanges(func(next *rangeState) {
		next.tracked, next.floors, next.importSources = next.held, next.floors.Restrict(next.held), next.importSources.Restrict(next.held)
	})
	c.progress.interruptPoll()
}

// clearForReseeding empties a replica that is damaged or that the feed has left behind, and moves
// it to a version from which the feed works. It does nothing until every held range has an intact
// copy elsewhere that can still follow the feed, is durable through reseedVersion, and has the journal
// entries that this replica could supply.
func (c *reconciler) clearForReseeding(ctx context.Context) (isCleared bool, err error) {
	held := c.ranges.Load().held
	minVersion := c.getKnownFeedFloor()
	c.reseedVersion = cmp.Or(c.reseedVersion, c.progress.getApplied())
	copies := c.findCopies(ctx, held, true, c.selectReplacingRanges)
	// The ranges of a replica at the initial version are empty, so it has nothing to keep, except a journal that it has not replayed.
	isEmpty := c.progress.getApplied() == keyspace.InitialVersion && len(copies) > 0 && !c.skipsReplay
	// A catch-up may have begun during the probes.
	if len(held.Subtract(copies)) > 0 && !isEmpty || !c.needsReseeding() {
		return false, nil
	}
	c.env.Logger.Info("shard replica copies its ranges from other replicas", "applied_version", c.progress.getApplied(), "feed_floor", minVersion)
	c.reseedVersion = 0
	err = c.checkpointLock.run(ctx, func() error {
		c.cancelCheckpoints(len(c.openCheckpoints))
		return c.writeLock.run(ctx, func() error {
			c.stopHolding(held)
			c.stopTrackingUnheld()
			c.isStalled.Store(false)
			// The commits that it missed may have changed the retentions too.
			c.lacksRetentions = c.isMissingKeys.Swap(false) || c.lacksRetentions
			defer c.isDamaged.Store(false)
			return c.store.Reset()
		})
	})
	if err == nil {
		err = c.skipToVersion(ctx, minVersion, nil)
	}
	if err == nil {
		c.UpdateDifferenceRecord(func(next *DifferenceRecord) { next.LackingRanges, next.SourcelessRanges = nil, nil })
	}
	return err == nil, err
}

func (c *reconciler) getKnownFeedFloor() keyspace.Version {
	return max(c.feedFloor.Load(), c.env.View.GetState().Watermarks.FeedFloor)
}

// selectReplacingRanges returns the ranges in which a peer has everything that this replica could supply.
func (c *reconciler) selectReplacingRanges(response *probe) keyspace.RangeSet {
	minVersion := c.getKnownFeedFloor()
	// minVersion alone would accept an older disk image while the local watermarks are stale.
	if response.DurableVersion < max(minVersion, c.reseedVersion) {
		return nil
	}
	// A backfill must reach the end of the gap.
	return response.held.Subtract(findFillableGaps(response.journalGaps, c.getRetainedStarts(), c.progress.getApplied()))
}

// skipToVersion raises the applied version of a replica that tracks no range. It takes the retentions of source,
// which is nil or has applied that version.
func (c *reconciler) skipToVersion(ctx context.Context, version keyspace.Version, source *shardpb.ProbeResponse) error {
	restartJournal := func() error {
		if applied := c.progress.getApplied(); version > applied || version == applied && c.lacksRetentions {
			c.retentions.ReplaceRules(source.GetRetentions())
			c.lacksRetentions = source == nil
		}
		if version <= c.progress.getApplied() {
			return nil
		}
		defer c.progress.publish(version)
		if c.hasQuarantinedStore() {
			// The quarantined store needs the old blocks.
			return c.journal.ResumeAfter(version)
		}
		return c.journal.Restart(version)
	}
	err := c.journalLock.run(ctx, func() error {
		return c.trimLock.run(ctx, func() error { return c.writeLock.run(ctx, restartJournal) })
	})
	if err != nil {
		return err
	}
	return c.writeCheckpoint(ctx)
}
