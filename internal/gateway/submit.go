package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
)

// maxMaskedKeyCount is the number of bits in sequencer.Item.AbsentKeyMask.
const maxMaskedKeyCount = 64

// submitCommit sets the outcome of attempt, and those of the members of its write group.
func (g *Gateway) submitCommit(ctx context.Context, attempt *commitAttempt, item pipeline.Item) (err error) {
	item.Trace = tracing.GetTrace(ctx)
	if attempt.group.GetIndex() > 0 {
		defer item.Trace.StartSpan("gateway.write_group").End()
		attempt.outcome, attempt.nextSnapshot, err = g.submitFollower(attempt, item)
		return err
	}
	followers := g.groups.collectFollowers(attempt, item)
	addFollowers(&item, &attempt.record, followers)
	decision := g.decideItem(ctx, attempt, g.batcher.AddItem(item))
	for index, follower := range followers {
		follower.decision, follower.entryIndex = decision, 1+index
		follower.decided <- true
	}
	if decision.Err == nil {
		attempt.outcome, attempt.nextSnapshot = decision.Outcomes[0], decision.Version
	}
	return decision.Err
}

// decideItem checks the destinations of attempt while its batch is stored, and proposes its record until nothing keeps it out of the log.
func (g *Gateway) decideItem(ctx context.Context, attempt *commitAttempt, stored *pipeline.StoredItem) (decision sequencer.Decision) {
	stored.FolderLeaseID, stored.RangeLeaseID = attempt.turnTicket, attempt.lease.ticket
	for err := g.checkDestinations(ctx, attempt, &stored.Item); ; {
		if err != nil {
			// The request's memory covers the bundle until then.
			stored.WaitUntilStored()
			return sequencer.Decision{Err: err}
		}
		decision = g.batcher.ProposeItem(stored)
		if attempt.isContended = attempt.isContended || stored.WasHeld; decision.Err != nil {
			return decision
		}
		status := decision.Outcomes[0].Status
		attempt.hasEndedTurn = attempt.hasEndedTurn || status != certifier.StatusBlocked && status != certifier.StatusUnconfirmedAbsence
		switch {
		case status == certifier.StatusUnconfirmedAbsence:
			stored.AbsentKeyMask = 0
			err = g.checkDestinationsExactly(ctx, attempt)
		case attempt.needsRecordLease(&decision.Outcomes[0]):
			attempt.outcome, attempt.nextSnapshot = decision.Outcomes[0], decision.Version
			err = g.leaseRecord(ctx, attempt, &stored.Item)
		default:
			return decision
		}
	}
}

// checkDestinations returns nil if the unchecked keys of attempt are absent at its snapshot, or if item makes the leader confirm that.
// Their replicas answer at once, at the version that they have applied. See journal/absence-checks.md.
func (g *Gateway) checkDestinations(ctx context.Context, attempt *commitAttempt, item *sequencer.Item) error {
	record, keys := &attempt.record, attempt.planner.uncheckedKeys
	if len(keys) == 0 {
		return nil
	}
	keyMask := uint64(0)
	for _, key := range keys {
		index, isWritten := slices.BinarySearch(record.WriteKeys, key)
		if !isWritten || index >= maxMaskedKeyCount {
			return g.checkDestinationsExactly(ctx, attempt)
		}
		keyMask |= 1 << index
	}
	// An older leader would ignore the check.
	if topology.GetClusterVersion(g.config.View.GetState().Map.ClusterMap) < release.ClusterVersion7 {
		return g.checkDestinationsExactly(ctx, attempt)
	}
	timer, memory := g.metrics.absenceSeconds.StartTimer(ctx), memoryMeter{ctx: ctx}
	entries, version, err := g.config.Shards.GetAtAppliedVersion(ctx, record.Snapshot, keys, memory.chargeAllocatedBytes)
	if timer.Stop(); errcode.Has(err, errcode.Unavailable) || errcode.Has(err, errcode.Overloaded) {
		return err
	} else if err != nil || slices.ContainsFunc(entries, object.Entry.Exists) {
		return g.checkDestinationsExactly(ctx, attempt)
	}
	if version < g.shards.writes.FindOldestEquivalentVersion(record.Snapshot, keys...) {
		item.AbsentKeyMask, item.AbsenceVersion = keyMask, version
	}
	return checkPrepareDeadline(ctx)
}

func (g *Gateway) checkDestinationsExactly(ctx context.Context, attempt *commitAttempt) error {
	defer g.metrics.exactAbsenceSeconds.StartTimer(ctx).Stop()
	return cmp.Or(checkAbsence(ctx, g.shards, attempt.record.Snapshot, sortDistinct(attempt.planner.uncheckedKeys)), checkPrepareDeadline(ctx))
}
