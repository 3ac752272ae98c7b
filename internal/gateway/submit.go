package gateway

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/data/turn"
)

// submitCommit sets the outcome of attempt, and those of the members of its write group.
func (g *Gateway) submitCommit(ctx context.Context, attempt *commitAttempt, item batchItem) (err error) {
	if attempt.group.GetIndex() > 0 {
		attempt.outcome, attempt.nextSnapshot, err = g.submitFollower(attempt, item)
		return err
	}
	followers := g.groups.collectFollowers(attempt, item)
	for _, follower := range followers {
		item.followers = append(item.followers, follower.item)
	}
	registrations, otherKeys := g.planRegistrations(g.config.View.GetState(), attempt)
	defer g.endRegistrations(attempt, registrations)
	result := g.storeAndPropose(ctx, attempt, item, registrations, otherKeys)
	for index, follower := range followers {
		follower.result, follower.entryIndex = result, 1+index
		follower.decided <- true
	}
	if attempt.outcome, attempt.nextSnapshot, err = result.getOutcome(0); err == nil {
		attempt.followerOutcomes = result.outcomes[1:]
	}
	return err
}

// storeAndPropose stores the bundles of item. Meanwhile it registers the commit at the homes of the folders that it
// writes into, which check that its destinations are absent. A commit that must wait for more is late: it leaves its
// batch, and its record joins a later proposal.
func (g *Gateway) storeAndPropose(ctx context.Context, attempt *commitAttempt, item batchItem, registrations []registration, otherKeys []string) entryResult {
	stored, batch := g.batcher.storeItem(item, registrations)
	stored.ticket = attempt.turnTicket
	isLate := len(otherKeys) > 0 || slices.ContainsFunc(registrations, registration.isPending)
	if isLate {
		batch.leaveBatch()
		if err := g.finishChecks(ctx, attempt, registrations, otherKeys); err != nil {
			return entryResult{err: err}
		}
	}
	locked := &turn.Proposal{}
	if attempt.retryTicket == 0 {
		locked = g.locks.BeginProposal(attempt.record.WriteKeys, attempt.turnTicket)
		defer g.locks.EndProposal(locked)
	}
	if !isLate {
		if !locked.IsBlocked() {
			return g.batcher.proposeWithBatch(stored, batch)
		}
		batch.leaveBatch()
	}
	if err := cmp.Or(g.waitForLocks(ctx, locked, attempt.record.WriteKeys), checkPrepareDeadline(ctx)); err != nil {
		return entryResult{err: err}
	}
	g.metrics.lateCount.Inc()
	if predecessors, timeoutUs := collectPredecessors(registrations); len(predecessors) > 0 && attempt.retryTicket == 0 {
		if result, isSent := g.batcher.proposer.trySendBehind(stored, predecessors, timeoutUs); isSent {
			return result
		}
	}
	return g.batcher.proposeLate(stored)
}

// finishChecks returns nil once the homes let the commit proceed, and its unchecked keys are known to be absent.
func (g *Gateway) finishChecks(ctx context.Context, attempt *commitAttempt, registrations []registration, otherKeys []string) error {
	defer startStage(g.metrics.registerSeconds).stop()
	return runTasks(ctx, len(registrations)+min(len(otherKeys), 1), true, func(ctx context.Context, index int) error {
		if index == len(registrations) {
			return checkAbsence(ctx, g.shards, attempt.record.Snapshot, otherKeys)
		}
		return g.finishRegistration(ctx, attempt, &registrations[index])
	})
}
