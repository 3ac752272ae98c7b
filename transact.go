package quire

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/client/transaction"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// slowCommitDuration is the shortest conflict window.
const slowCommitDuration = time.Second

// Transact runs function in a transaction and commits it. After a conflict, or when the snapshot has
// become too old, it runs function again with a new Tx, until ctx ends; function should therefore
// have no effect outside the Tx. Any other error, including one of function, ends the call. The
// errors of the commit are those of Tx.Commit. It returns ErrSnapshotTooOld once three commit requests have
// expired on a slow link. If ctx has a deadline, ErrOverloaded from the Tx is retried until then, and so is a
// timeout at nodes that are reachable and report no lasting outage.
//
// Every attempt reads a snapshot that includes all commits acknowledged before the call.
//
// A transaction without writes commits nothing, and its Result.Version is its snapshot.
func (c *Client) Transact(ctx context.Context, function func(*Tx) error, options ...TransactOption) (Result, error) {
	return c.runTransaction(ctx, &transactCall{client: c, function: function, uploadsAllBodies: api.HasBodyUploads(ctx)}, options)
}

func (c *Client) runTransaction(ctx context.Context, run *transactCall, options []TransactOption) (result Result, err error) {
	settings := applyOptions(options)
	trace := settings.startTrace()
	defer result.finishTrace(trace)
	ctx = trace.Attach(ctx)
	err = run.waitForAdmission(ctx)
	if trace.AddSpanSinceLast("client.slot"); err != nil {
		return Result{}, err
	}
	defer c.transactions.AddActiveCount(1)()
	defer func() { run.endAdmission(ctx, &result, err) }()
	defer func() { run.bodies.releaseUploads() }()
	defer func() { err = run.explainExpiredLease(ctx, err) }()
	if settings.limitsRetries {
		run.retries.Timeout = c.timeout
	}
	if key := settings.idempotencyKey; key != nil {
		return run.runIdempotently(ctx, *key)
	}
	return run.runAttempts(ctx)
}

// transactCall is the state of one call of Transact.
type transactCall struct {
	client   *Client
	function func(*Tx) error
	retries  transaction.Retries
	// ids is nil without an idempotency key.
	ids *idSequence
	// The previous attempt hands these to the next one. A nextSnapshot of 0 takes a fresh snapshot.
	bodies       *uploadedBodies
	gateway      *routing.Gateway
	nextSnapshot Version
	turnTicket   uint64
	// ticket is from Client.transactions. hasPaidRetry is set once the budget has paid for a retry after an overload.
	ticket       admission.Ticket
	hasPaidRetry bool
	// uploadsAllBodies is set once a snapshot has expired during a slow commit, as it would again.
	uploadsAllBodies bool
	uploadedKeys     uploadedKeys
}

func (t *transactCall) runAttempts(ctx context.Context) (Result, error) {
	for {
		result, isRetryable, err := t.runAttempt(ctx)
		if isRetryable && isOverloadError(err) {
			if isRetryable = t.waitAfterOverload(ctx, err); isRetryable {
				// Only conflicts lead to leases.
				t.retries.AttemptCount--
				continue
			}
		}
		if !isRetryable {
			return result, err
		}
		step := t.retries.ChooseStep(time.Now())
		if step == transaction.StepTakeLease && !t.takeLease(ctx) {
			step = transaction.StepBackOff
		}
		switch step {
		case transaction.StepFailOnSlowLink:
			return Result{}, extendError(err, "%d commit requests arrived too late over a slow link; use smaller transactions", transaction.MaxTransitExpiryCount)
		case transaction.StepFailOnTimeout:
			return Result{}, extendError(err, "none of %d attempts committed within the timeout of %v", t.retries.AttemptCount, t.retries.Timeout)
		case transaction.StepRetryInTurn:
			t.nextSnapshot = 0
		case transaction.StepBackOff:
			t.nextSnapshot = 0
			lifetime.Sleep(ctx, rand.N(t.retries.AdvanceBackoff()))
			tracing.GetTrace(ctx).AddSpanSinceLast("client.backoff")
		}
		if t.retries.EndStep(step, time.Now()); ctx.Err() != nil {
			failure := extendError(err, "%v after %d attempts", ctx.Err(), t.retries.AttemptCount)
			failure.cause = ctx.Err()
			return Result{}, failure
		}
	}
}

// extendError is convertError with a remark in parentheses.
func extendError(err error, format string, arguments ...any) *Error {
	failure := convertError(err)
	failure.Message += " (" + fmt.Sprintf(format, arguments...) + ")"
	return failure
}

// explainExpiredLease extends the error that ends the retries, if the latest conflicting attempt was too slow for a lease.
func (t *transactCall) explainExpiredLease(ctx context.Context, err error) error {
	if err == nil || t.retries.ConflictWorkDuration <= lease.MaxHold || !errors.Is(err, ErrConflict) && !errors.Is(err, ctx.Err()) {
		return err
	}
	explanation := fmt.Sprintf("an attempt of %v conflicted with another writer, and a range lease lasts at most %v; shorten the function or pause the writers",
		t.retries.ConflictWorkDuration.Round(time.Millisecond), lease.MaxHold)
	if _, isOwn := err.(*Error); isOwn { //nolint:errorlint // A wrapper of the function must stay in the chain.
		return extendError(err, "%s", explanation)
	}
	return fmt.Errorf("%w (%s)", err, explanation)
}

func (t *transactCall) runAttempt(ctx context.Context) (result Result, isRetryable bool, err error) {
	tx := t.client.Begin()
	tx.canRetry, tx.bodies, tx.uploadsAllBodies = true, t.bodies, t.uploadsAllBodies
	tx.heldLease, tx.session.trace, tx.session.isAdmitted = t.retries.Lease.GetLease(), tracing.GetTrace(ctx), true
	lostFolder, _ := t.retries.Previous.GetLostFolder()
	tx.session.turn = sessionTurn{holdMs: t.computeHoldMs(), ticket: t.turnTicket, isRetry: lostFolder != ""}
	defer t.client.startLeaseRenewals(ctx, t.gateway, t.turnTicket, t.retries.Lease, max(renewalFactor*t.retries.Previous.Duration, lease.DefaultTerm))()
	startTime := time.Now()
	tx.session.gateway, tx.session.version, tx.session.isVerified = t.gateway, t.nextSnapshot, t.nextSnapshot != 0
	if t.ids != nil {
		tx.id = t.ids.getID()
	}
	functionSpan := tracing.StartSpan(ctx, "client.function")
	functionErr := t.callFunction(tx)
	functionSpan.End()
	if err := t.uploadedKeys.checkAttempt(tx.writes); functionErr == nil {
		functionErr = err
	}
	functionEndTime := time.Now()
	var uploadDuration time.Duration
	if functionErr == nil {
		tx.isLogRequired = false
		commitTime := time.Now()
		result, err = tx.Commit(ctx)
		for err != nil && tx.session.isOverloaded && t.waitAfterOverload(ctx, err) {
			commitTime = time.Now()
			result, err = tx.Commit(ctx)
		}
		t.uploadsAllBodies = t.uploadsAllBodies || errors.Is(err, ErrSnapshotTooOld) && time.Since(commitTime) >= slowCommitDuration
		if errors.Is(err, ErrConflict) && tx.request.GetDependsOnWrites() && tx.transferTime >= slowCommitDuration {
			// The next attempt then sends only handles after its snapshot. It repeats a failed upload.
			t.uploadsAllBodies, tx.uploadsAllBodies = true, true
			uploadStartTime := time.Now()
			_ = tx.uploadLargeBodies(ctx)
			uploadDuration = time.Since(uploadStartTime)
		}
	}
	tx.isSealed = true
	if tx.session.turn.ticket != 0 && tx.request == nil {
		tx.session.endTurn(&quirev1.EndTurnRequest{Ticket: tx.session.turn.ticket, IsAbandoned: ctx.Err() != nil || err != nil || tx.session.turn.listedFolder == nil})
	}
	if tx.session.turn.listedFolder != nil {
		startTime = tx.session.turn.grantTime
		if tx.decision != nil {
			t.client.turnCommitDuration.AddSample(min(time.Since(functionEndTime), transaction.DefaultTurnHold))
		}
	}
	t.bodies, t.gateway, t.nextSnapshot, t.turnTicket = tx.bodies, tx.session.gateway, 0, 0
	attempt := transaction.Attempt{
		Duration: time.Since(startTime) - uploadDuration, FunctionDuration: functionEndTime.Sub(startTime), TransferDuration: tx.transferTime,
		ListedFolder: tx.session.turn.listedFolder, HasExpiredInTransit: errors.Is(err, ErrSnapshotTooOld) && tx.transferTime >= slowCommitDuration,
	}
	if errors.Is(err, ErrConflict) {
		attempt.Conflict, attempt.HasRecursiveWrite = tx.decision, len(tx.listRecursiveSources()) > 0
	}
	if t.retries.EndAttempt(attempt); functionErr != nil {
		isRetryable = tx.session.isTooOld && errors.Is(functionErr, ErrSnapshotTooOld) || tx.session.isOverloaded && isOverloadError(functionErr)
		return Result{}, isRetryable, functionErr
	}
	if err == nil {
		result.Attempts = t.retries.AttemptCount
		return result, false, nil
	}

	failure := convertError(err)
	if failure.Code == CodeOutcomeUnknown {
		t.client.unresolved.AddCommit(tx.id, tx.session.version, appendWriteKeys(nil, tx.writes, false))
	}
	isRetryable = errors.Is(err, ErrConflict) || errors.Is(err, ErrSnapshotTooOld) && !tx.isSourceTooOld(err)
	if next := tx.decision.GetNextSnapshot(); next > tx.session.version {
		t.nextSnapshot = next
	}
	if t.ids == nil || failure.Outcome == nil {
		return Result{}, isRetryable, err
	}
	if failure.Outcome.Committed {
		return t.buildEarlierResult(*failure.Outcome), false, nil
	}
	t.ids.number++
	// These two decisions were made for another call with the same key.
	isForeign := failure.Code == CodeIDReused || failure.Code == CodeAborted && failure.Outcome.Reason == ReasonResolved
	return Result{}, isRetryable || isForeign, err
}
