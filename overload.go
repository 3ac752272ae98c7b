package quire

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// Four fifths of initialTransactionLimit calls of Transact may run at once before the first measurement.
	initialTransactionLimit = 1280
	// overloadBackoff is long, because each retry adds to the overload.
	overloadBackoff = time.Second
)

// transactionActivity tells a cluster that has stopped committing from transactions that do not need it to commit.
type transactionActivity struct {
	// activeCount has the admitted transactions, except while their functions run outside a read.
	activeCount atomic.Int64
	// readOnlyCount has those that have succeeded without a commit since the last call of isUnloaded.
	readOnlyCount atomic.Int64
}

// isUnloaded reports whether at least capacity transactions have succeeded without a commit, or under a quarter as many wait for the cluster.
func (a *transactionActivity) isUnloaded(capacity int64) bool {
	return a.readOnlyCount.Swap(0) >= capacity || a.activeCount.Load() < capacity/4
}

// addActiveCount returns the function that undoes it.
func (a *transactionActivity) addActiveCount(delta int64) (undo func()) {
	a.activeCount.Add(delta)
	return func() { a.activeCount.Add(-delta) }
}

func (t *transaction) callFunction(tx *Tx) error {
	defer t.client.activity.addActiveCount(-1)()
	return t.function(tx)
}

// waitForAdmission keeps the excess of an overload in the client, where it has no snapshot or turn, and costs the cluster nothing.
func (t *transaction) waitForAdmission(ctx context.Context) (err error) {
	if ctx.Err() != nil {
		return newContextError(ctx)
	}
	if t.ticket, err = t.client.transactions.WaitForAdmission(ctx, admission.Flow{}, 1); err == nil {
		return nil
	}
	failure := newError(CodeOverloaded, "the transaction did not start in time, because this client has as many in progress as the cluster serves without queueing")
	failure.cause = context.DeadlineExceeded
	if errors.Is(err, context.Canceled) {
		return newContextError(ctx)
	}
	return failure
}

// endAdmission takes the result of the transaction.
func (t *transaction) endAdmission(ctx context.Context, result *Result, err error) {
	if err == nil && result.ID == "" {
		t.client.activity.readOnlyCount.Add(1)
	}
	if t.client.transactions.ReleaseAfterCall(ctx, t.ticket); t.hasPaidRetry && err == nil {
		t.client.router.Budget.RefundAttempt()
	}
}

// waitAfterOverload reports whether a refused step should be repeated. Without a deadline, Config.Timeout has bounded it.
// If ctx ends, it makes cause wrap its error.
func (t *transaction) waitAfterOverload(ctx context.Context, cause error) bool {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || t.retryTimeout > 0 && !errors.Is(cause, ErrOverloaded) {
		return false
	}
	defer tracing.StartSpan(ctx, "client.backoff").End()
	t.client.transactions.Release(t.ticket)
	t.ticket = admission.Ticket{}
	t.hasPaidRetry = lifetime.Sleep(ctx, lifetime.AddJitter(overloadBackoff)) && t.client.router.WaitForBudget(ctx)
	isAdmitted := t.hasPaidRetry && t.waitForAdmission(ctx) == nil
	if failure, isOwn := errors.AsType[*Error](cause); isOwn && ctx.Err() != nil {
		failure.cause = ctx.Err()
	}
	return isAdmitted && time.Now().Before(deadline)
}

// recordLoad passes the result of a call to the admission of transactions. Only small commits measure the cluster's queues,
// since reads also wait for their folders.
func (c *Client) recordLoad(ctx context.Context, options *routing.Options, startTime time.Time, response any, err error) {
	commit, isCommit := response.(*quirev1.CommitResponse)
	switch {
	case err != nil && ctx.Err() == nil && !options.IsCongested && errcode.Has(err, errcode.Unavailable):
		c.transactions.RecordOutage()
	case isCommit && options.Kind != routing.KindCommit || !isCommit && options.Kind != routing.KindTurn && options.Kind != routing.KindReplica:
	case options.WasOverloaded:
		c.transactions.RecordRefusal(startTime)
	case !isCommit:
	case err == nil && !needsResend(commit):
		c.transactions.RecordLatency(startTime)
	case err != nil && (ctx.Err() != nil || options.IsCongested):
		c.transactions.RecordTimeout(startTime)
	}
}
