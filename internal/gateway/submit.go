package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/tracing"
)

// submitCommit sets the outcome of attempt, and those of the members of its write group.
func (g *Gateway) submitCommit(ctx context.Context, attempt *commitAttempt, item batchItem) (err error) {
	item.trace = tracing.GetTrace(ctx)
	if attempt.group.GetIndex() > 0 {
		defer item.trace.StartSpan("gateway.write_group").End()
		attempt.outcome, attempt.nextSnapshot, err = g.submitFollower(attempt, item)
		return err
	}
	followers := g.groups.collectFollowers(attempt, item)
	item.addFollowers(&attempt.record, followers)
	registrations, otherKeys := g.planRegistrations(g.config.View.GetState(), attempt)
	defer g.endRegistrations(attempt, registrations)
	stored, result := g.storeAndPropose(ctx, attempt, item, registrations, otherKeys)
	for result.err == nil && attempt.needsRecordLease(&result.outcomes[0]) {
		attempt.outcome, attempt.nextSnapshot = result.outcomes[0], result.version
		if result.err = g.leaseRecord(ctx, attempt, &stored); result.err == nil {
			result = g.batcher.proposeLate(stored)
		}
	}
	for index, follower := range followers {
		follower.result, follower.entryIndex = result, 1+index
		follower.decided <- true
	}
	if result.err == nil {
		attempt.outcome, attempt.nextSnapshot = result.outcomes[0], result.version
	}
	return result.err
}

// storeAndPropose stores the bundles of item. Meanwhile it registers the commit at the homes of the folders that it
// writes into, which check that its destinations are absent. A commit that must wait for more is late: it leaves its
// batch, and its record joins a later proposal.
func (g *Gateway) storeAndPropose(ctx context.Context, attempt *commitAttempt, item batchItem, registrations []registration, otherKeys []string) (storedItem, entryResult) {
	stored, batch := g.batcher.storeItem(item, registrations)
	stored.ticket, stored.leaseID = attempt.turnTicket, uint64(attempt.lease.ticket)
	if len(otherKeys) == 0 && !slices.ContainsFunc(registrations, registration.isPending) {
		return stored, g.batcher.proposeWithBatch(stored, batch)
	}
	batch.leaveBatch()
	if err := cmp.Or(g.finishChecks(ctx, attempt, registrations, otherKeys), checkPrepareDeadline(ctx)); err != nil {
		return stored, entryResult{err: err}
	}
	g.metrics.lateCount.Inc()
	// A predecessor may be waiting for the lease.
	if predecessors, timeoutUs := collectPredecessors(registrations); len(predecessors) > 0 && attempt.lease.ticket == 0 {
		if result, isSent := g.batcher.proposer.trySendBehind(stored, predecessors, timeoutUs); isSent {
			return stored, result
		}
	}
	return stored, g.batcher.proposeLate(stored)
}

// finishChecks returns nil once the homes let the commit proceed, and its unchecked keys are known to be absent.
func (g *Gateway) finishChecks(ctx context.Context, attempt *commitAttempt, registrations []registration, otherKeys []string) error {
	defer startStage(ctx, g.metrics.registerSeconds).stop()
	return runTasks(ctx, len(registrations)+min(len(otherKeys), 1), true, func(ctx context.Context, index int) error {
		if index == len(registrations) {
			return checkAbsence(ctx, g.shards, attempt.record.Snapshot, otherKeys)
		}
		return g.finishRegistration(ctx, attempt, &registrations[index])
	})
}
