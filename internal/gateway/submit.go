package gateway

import (
	"cmp"
	"context"

	"github.com/palisade-docs/quire/internal/data/turn"
)

// submitCommit sets the outcome of attempt. While the bundle of item is stored, it registers the commit
// at the homes of the folders that it writes into, and checks that the unchecked keys of its plan are
// absent. It then waits for prefix locks, and proposes the record.
func (g *Gateway) submitCommit(ctx context.Context, attempt *commitAttempt, item batchItem) (err error) {
	if attempt.group.GetIndex() > 0 {
		attempt.outcome, attempt.nextSnapshot, err = g.submitFollower(attempt, item)
		return err
	}
	registrations, otherKeys := g.planRegistrations(g.config.View.GetState(), attempt)
	defer g.endRegistrations(attempt, registrations)
	item.registrations, item.hasOtherChecks = registrations, len(otherKeys) > 0
	var proposal *turn.Proposal
	defer func() { g.locks.EndProposal(proposal) }()
	item.beginProposal = func() *turn.Proposal {
		if attempt.retryTicket != 0 {
			return &turn.Proposal{}
		}
		if proposal == nil {
			proposal = g.locks.BeginProposal(attempt.record.WriteKeys, attempt.turnTicket)
		}
		return proposal
	}
	item.finishChecks = func() error {
		defer startStage(g.metrics.registerSeconds).stop()
		err := runTasks(ctx, len(registrations)+min(len(otherKeys), 1), true, func(ctx context.Context, index int) error {
			if index == len(registrations) {
				return checkAbsence(ctx, g.shards, attempt.record.Snapshot, otherKeys)
			}
			return g.finishRegistration(ctx, attempt, &registrations[index])
		})
		if err == nil {
			err = g.waitForLocks(ctx, item.beginProposal(), attempt.record.WriteKeys)
		}
		return cmp.Or(err, checkPrepareDeadline(ctx))
	}
	attempt.outcome, attempt.nextSnapshot, err = g.submitWithFollowers(attempt, item)
	return err
}
