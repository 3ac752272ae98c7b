package quire

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// runQueuedWrite commits run, whose one write is blind, after this client's earlier writes of the same key.
// Those that wait together commit as one write group, since they would otherwise conflict with each other.
func (c *Client) runQueuedWrite(ctx context.Context, run *transaction, only write) (result Result, err error) {
	guard := latewrite.NewGuard(nil, latewrite.DefaultStallThreshold, time.Now(), 0)
	// The members of a group must have equal dependencies.
	guard.GroupClass = fmt.Sprint(only.kind, only.put != nil && only.put.dependsOnKey)
	isFinished := false
	guard.JoinGroup = func(invitation latewrite.Invitation) bool {
		result, err = c.commitInGroup(ctx, run, invitation)
		isFinished = err == nil || errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrOutcomeExpired)
		return isFinished
	}
	timeout := c.timeout
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		// ctx expires first, so that the error wraps its cause.
		timeout += time.Until(deadline)
	}
	unlock, lockErr := c.keyLocks.LockKey(ctx, only.key, guard, timeout)
	if lockErr != nil && ctx.Err() != nil {
		return Result{}, newContextError(ctx)
	} else if lockErr != nil {
		return Result{}, convertError(lockErr)
	}
	defer unlock(0)
	if isFinished {
		return result, err
	}
	return c.runTransaction(api.WithWriteGroupSource(ctx, guard.StartGroup), run, nil)
}

// commitInGroup makes one attempt of run as a member of the group of invitation.
func (c *Client) commitInGroup(ctx context.Context, run *transaction, invitation latewrite.Invitation) (Result, error) {
	tx := c.Begin(AtSnapshot(invitation.Snapshot))
	defer tx.Rollback()
	if err := run.function(tx); err != nil {
		return Result{}, err
	}
	result, err := tx.Commit(api.WithWriteGroupSource(ctx, func(Version) *quirev1.WriteGroup { return invitation.Group }))
	if errors.Is(err, ErrOutcomeUnknown) {
		c.unresolved.addCommit(tx)
	}
	return result, err
}
