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
	orderinglease "github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// immediateRetryCount is the number of retries that use the snapshot returned with the abort.
	// Later ones take a range lease, or back off if they get none.
	immediateRetryCount = 2
	// A fast function that has lost in its listed folder retries in that folder's turn turnRetryCount times before it takes
	// a lease. In a congested cluster, earlier leases cause more aborts than they prevent; see journal/medium-cluster.md.
	turnRetryCount     = 12
	minConflictBackoff = 2 * time.Millisecond
	maxConflictBackoff = 128 * time.Millisecond
	// slowCommitDuration is the shortest conflict window.
	slowCommitDuration = time.Second
	// maxTransitExpiryCount allows one attempt with embedded bodies, one that uploads them, and one
	// with only their handles. No later request would be smaller.
	maxTransitExpiryCount = 3
	// After maxQueuedAttemptCount attempts, the waits for leases count toward the retry timeout.
	maxQueuedAttemptCount = 16
)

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
	return c.runTransaction(ctx, &transaction{client: c, function: function, uploadsAllBodies: api.HasBodyUploads(ctx)}, options)
}

func (c *Client) runTransaction(ctx context.Context, run *transaction, options []TransactOption) (result Result, err error) {
	settings := applyOptions(options)
	trace := settings.startTrace()
	defer result.finishTrace(trace)
	ctx = trace.Attach(ctx)
	err = run.waitForAdmission(ctx)
	if trace.AddSpanSinceLast("client.slot"); err != nil {
		return Result{}, err
	}
	defer c.activity.addActiveCount(1)()
	defer func() { run.endAdmission(ctx, &result, err) }()
	defer func() { run.bodies.releaseUploads() }()
	defer func() { err = run.explainExpiredLease(ctx, err) }()
	if settings.limitsRetries {
		run.retryTimeout = c.timeout
	}
	if key := settings.idempotencyKey; key != nil {
		return run.runIdempotently(ctx, *key)
	}
	return run.runAttempts(ctx)
}

// transaction is the state of one call of Transact.
type transaction struct {
	client   *Client
	function func(*Tx) error
	// ids is nil without an idempotency key.
	ids          *idSequence
	attemptCount int
	// The previous attempt hands these to the next one. A nextSnapshot of 0 takes a fresh snapshot.
	bodies       *uploadedBodies
	gateway      *routing.Gateway
	nextSnapshot Version
	turnTicket   uint64
	// conflict, which may be nil, and attemptDuration describe the previous attempt.
	conflict        *conflict
	attemptDuration time.Duration
	// conflictWorkDuration is the workDuration of the latest conflict, also after an attempt without one.
	conflictWorkDuration time.Duration
	// lease is the request of the latest range lease, or nil.
	lease *quirev1.TakeTurnRequest
	// retryTimeout, unless it is 0, ends the retries that long after the first one began.
	// The waits for leases do not count before maxQueuedAttemptCount.
	retryTimeout time.Duration
	// ticket is from Client.transactions. hasPaidRetry is set once the budget has paid for a retry after an overload.
	ticket       admission.Ticket
	hasPaidRetry bool
	// uploadsAllBodies is set once a snapshot has expired during a slow commit, as it would again.
	uploadsAllBodies bool
	uploadedKeys     uploadedKeys
	// transitExpiryCount counts the attempts whose snapshot expired with their request on a slow link.
	transitExpiryCount int
}

func (t *transaction) runAttempts(ctx context.Context) (Result, error) {
	backoff := minConflictBackoff
	var retryStartTime time.Time
	var leaseWait time.Duration
	for {
		result, isRetryable, err := t.runAttempt(ctx)
		if isRetryable && isOverloadError(err) {
			if isRetryable = t.waitAfterOverload(ctx, err); isRetryable {
				// Only conflicts lead to leases.
				t.attemptCount--
				continue
			}
		}
		if !isRetryable {
			return result, err
		}
		if t.transitExpiryCount == maxTransitExpiryCount {
			failure := convertError(err)
			failure.Message = fmt.Sprintf("%s (%d commit requests arrived too late over a slow link; use smaller transactions)", failure.Message, t.transitExpiryCount)
			return Result{}, failure
		}
		if t.attemptCount >= maxQueuedAttemptCount {
			leaseWait = 0
		}
		if t.attemptCount > 1 && t.retryTimeout > 0 && time.Since(retryStartTime)-leaseWait > t.retryTimeout {
			failure := convertError(err)
			failure.Message = fmt.Sprintf("%s (none of %d attempts committed within the timeout of %v)", failure.Message, t.attemptCount, t.retryTimeout)
			return Result{}, failure
		}
		if t.attemptCount <= turnRetryCount && t.conflict.needsOnlyTurn(t.attemptDuration) {
			// Other writers let the turn of a fast function go first. Only a read that chooses its snapshot takes one.
			t.nextSnapshot = 0
		} else if t.attemptCount > immediateRetryCount || t.conflict != nil && t.conflict.isLikelyAgain {
			if waitStartTime := time.Now(); t.takeLease(ctx) {
				leaseWait += time.Since(waitStartTime)
			} else {
				lifetime.Sleep(ctx, rand.N(backoff))
				tracing.GetTrace(ctx).AddSpanSinceLast("client.backoff")
				t.nextSnapshot, backoff = 0, min(2*backoff, maxConflictBackoff)
			}
		}
		if t.attemptCount == 1 {
			retryStartTime, leaseWait = time.Now(), 0
		}
		if ctx.Err() != nil {
			failure := convertError(err)
			failure.Message = fmt.Sprintf("%s (%v after %d attempts)", failure.Message, ctx.Err(), t.attemptCount)
			failure.cause = ctx.Err()
			return Result{}, failure
		}
	}
}

// explainExpiredLease extends the error that ends the retries, if the latest conflicting attempt was too slow for a lease.
func (t *transaction) explainExpiredLease(ctx context.Context, err error) error {
	if err == nil || t.conflictWorkDuration <= orderinglease.MaxHold || !errors.Is(err, ErrConflict) && !errors.Is(err, ctx.Err()) {
		return err
	}
	explanation := fmt.Sprintf("an attempt of %v conflicted with another writer, and a range lease lasts at most %v; shorten the function or pause the writers",
		t.conflictWorkDuration.Round(time.Millisecond), orderinglease.MaxHold)
	if failure, isOwn := err.(*Error); isOwn { //nolint:errorlint // A wrapper of the function must stay in the chain.
		extended := *failure
		extended.Message = fmt.Sprintf("%s (%s)", failure.Message, explanation)
		return &extended
	}
	return fmt.Errorf("%w (%s)", err, explanation)
}

func (t *transaction) runAttempt(ctx context.Context) (result Result, isRetryable bool, err error) {
	t.attemptCount++
	tx := t.client.Begin()
	tx.canRetry, tx.bodies, tx.uploadsAllBodies = true, t.bodies, t.uploadsAllBodies
	tx.heldLease, tx.session.trace, tx.session.isAdmitted = t.lease.GetLease(), tracing.GetTrace(ctx), true
	tx.session.turn = sessionTurn{holdMs: t.computeHoldMs(), ticket: t.turnTicket, isRetry: t.conflict != nil && t.conflict.folder != ""}
	defer t.client.startLeaseRenewals(ctx, t.gateway, t.turnTicket, t.lease, max(renewalFactor*t.attemptDuration, orderinglease.DefaultTerm))()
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
		if errors.Is(err, ErrSnapshotTooOld) && tx.transferTime >= slowCommitDuration {
			t.transitExpiryCount++
		}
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
			t.client.turnCommitDuration.AddSample(min(time.Since(functionEndTime), defaultTurnHold))
		}
	}
	t.bodies, t.gateway, t.nextSnapshot, t.turnTicket = tx.bodies, tx.session.gateway, 0, 0
	if t.conflict, t.attemptDuration = nil, time.Since(startTime)-uploadDuration; errors.Is(err, ErrConflict) {
		t.conflict = describeConflict(tx, functionEndTime.Sub(startTime))
		t.conflictWorkDuration = t.conflict.workDuration
	}
	if functionErr != nil {
		isRetryable = tx.session.isTooOld && errors.Is(functionErr, ErrSnapshotTooOld) || tx.session.isOverloaded && isOverloadError(functionErr)
		return Result{}, isRetryable, functionErr
	}
	if err == nil {
		result.Attempts = t.attemptCount
		return result, false, nil
	}

	failure := convertError(err)
	if failure.Code == CodeOutcomeUnknown {
		t.client.unresolved.addCommit(tx)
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
