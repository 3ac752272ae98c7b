package quire

import (
	"context"
	"errors"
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
func (t *transaction) endAdmission(ctx context.Context, err error) {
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
	case isCommit && options.Kind != routing.KindCommit || !isCommit && !options.IsForHome:
	case options.WasOverloaded:
		c.transactions.RecordRefusal(startTime)
	case !isCommit:
	case err == nil && !needsResend(commit):
		c.transactions.RecordLatency(startTime)
	case err != nil && (ctx.Err() != nil || options.IsCongested):
		c.transactions.RecordTimeout(startTime)
	}
}
