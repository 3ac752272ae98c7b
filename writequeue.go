package quire

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// writeQueues orders a client's single writes of each key. No guarantee depends on it.
type writeQueues struct {
	locks latewrite.KeyLocks
	// outageCount counts the queued writes that have failed because the cluster was unavailable.
	outageCount atomic.Uint64
}

// runQueuedWrite commits run, whose one write is blind, after this client's earlier writes of the same key.
// Those that wait together commit as one write group, since they would otherwise conflict with each other.
func (c *Client) runQueuedWrite(ctx context.Context, run *transactCall, only write) (result Result, err error) {
	if c.versions.GetRecentVersion() == 0 {
		// An empty transaction takes the snapshot outside the queue, so that an outage fails all callers concurrently.
		if _, err := c.Transact(ctx, func(*Tx) error { return c.validateWrite(only) }); err != nil {
			return Result{}, err
		}
	}
	outageCount := c.writeQueues.outageCount.Load()
	guard := latewrite.NewGuard(nil, latewrite.DefaultStallThreshold, time.Now(), 0)
	// The members of a group must have equal dependencies.
	guard.GroupClass = fmt.Sprint(only.kind, only.put != nil && only.put.dependsOnKey)
	isFinished := false
	guard.JoinGroup = func(invitation latewrite.Invitation) bool {
		result, err = c.commitInGroup(ctx, run, invitation)
		isFinished = err == nil || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrOutcomeExpired)
		return isFinished
	}
	unlock, lockErr := c.writeQueues.locks.LockKey(ctx, only.key, guard, c.timeout)
	if lockErr != nil && ctx.Err() != nil {
		return Result{}, newContextError(ctx)
	} else if lockErr != nil {
		// The earlier write may wait for range leases for longer than that, which is no failure.
		return c.runTransaction(ctx, run, nil)
	}
	if !isFinished && c.writeQueues.outageCount.Load() != outageCount {
		// Each write would otherwise wait for the failures of all earlier ones.
		unlock(0, nil)
		return c.runTransaction(ctx, run, nil)
	}
	defer unlock(0, nil)
	if isFinished {
		return result, err
	}
	result, err = c.runTransaction(api.WithWriteGroupSource(ctx, guard.StartGroup), run, nil)
	if ctx.Err() == nil && (errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOutcomeUnknown)) {
		c.writeQueues.outageCount.Add(1)
	}
	return result, err
}

// commitInGroup makes one attempt of run as a member of the group of invitation.
func (c *Client) commitInGroup(ctx context.Context, run *transactCall, invitation latewrite.Invitation) (Result, error) {
	tx := c.Begin(AtSnapshot(invitation.Snapshot))
	defer tx.Rollback()
	if err := run.function(tx); err != nil {
		return Result{}, err
	}
	result, err := tx.Commit(api.WithWriteGroupSource(ctx, func(Version) *quirev1.WriteGroup { return invitation.Group }))
	if errors.Is(err, ErrOutcomeUnknown) {
		c.unresolved.AddCommit(tx.id, tx.session.version, appendWriteKeys(nil, tx.writes, false))
	}
	return result, err
}
