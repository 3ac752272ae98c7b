package quire

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// overloadBackoff is long, because each retry adds to the overload.
const overloadBackoff = time.Second

func (t *transactCall) callFunction(tx *Tx) error {
	defer t.client.transactions.AddActiveCount(-1)()
	return t.function(tx)
}

// waitForAdmission keeps the excess of an overload in the client, where it has no snapshot or turn, and costs the cluster nothing.
func (t *transactCall) waitForAdmission(ctx context.Context) (err error) {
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
func (t *transactCall) endAdmission(ctx context.Context, result *Result, err error) {
	if err == nil && result.ID == "" {
		t.client.transactions.ReadOnlyCount.Add(1)
	}
	if t.client.transactions.ReleaseAfterCall(ctx, t.ticket); t.hasPaidRetry && err == nil {
		t.client.router.Budget.RefundAttempt()
	}
}

// waitAfterOverload reports whether a refused step should be repeated. Without a deadline, Config.Timeout has bounded it.
// If ctx ends, it makes cause wrap its error.
func (t *transactCall) waitAfterOverload(ctx context.Context, cause error) bool {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || t.retries.Timeout > 0 && !errors.Is(cause, ErrOverloaded) {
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
