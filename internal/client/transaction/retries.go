// Package transaction holds the state of the Go client's transactions. It sends no request: the root package does, and
// reports the results. Retries decides what follows each attempt, and reads no clock.
//
// Invariants:
//   - Leases and turns are advisory, so no decision of Retries affects the outcome of an attempt.
//   - Only a conflict leads to a lease.
package transaction

import (
	"time"

	"github.com/palisade-docs/quire/internal/ordering/lease"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// DefaultTurnHold is how long the turn of a first attempt can delay other transactions. It includes
	// the commit, which takes over 100 ms in an overloaded cluster.
	DefaultTurnHold = 350 * time.Millisecond
	// MaxTransitExpiryCount allows one attempt with embedded bodies, one that uploads them, and one
	// with only their handles. No later request would be smaller.
	MaxTransitExpiryCount = 3
	// immediateRetryCount is the number of retries that use the snapshot returned with the abort.
	// Later ones take a range lease, or back off if they get none.
	immediateRetryCount = 2
	// A fast function that has lost in its listed folder retries in that folder's turn turnRetryCount times before it takes
	// a lease. In a congested cluster, earlier leases cause more aborts than they prevent; see journal/medium-cluster.md.
	turnRetryCount     = 12
	minConflictBackoff = 2 * time.Millisecond
	maxConflictBackoff = 128 * time.Millisecond
	// After maxQueuedAttemptCount attempts, the waits for leases count toward Retries.Timeout.
	maxQueuedAttemptCount = 16
)

// Step is what follows a failed attempt.
type Step int

// Values of Step.
const (
	// StepRetry uses the snapshot returned with the abort.
	StepRetry Step = iota
	// StepRetryInTurn discards that snapshot, since only a read that chooses its own takes a turn. Other writers let it go first.
	StepRetryInTurn
	// StepTakeLease sends Retries.Lease, and becomes StepBackOff if that fails.
	StepTakeLease
	// StepBackOff sleeps for up to AdvanceBackoff, and takes a fresh snapshot.
	StepBackOff
	StepFailOnSlowLink
	StepFailOnTimeout
)

// Attempt describes an attempt that has ended.
type Attempt struct {
	// Duration and FunctionDuration begin with its turn, if it had one. TransferDuration is the delay from a link's bandwidth.
	Duration, FunctionDuration, TransferDuration time.Duration
	// Conflict is the response to its commit if that was a conflict, and ListedFolder the folder of its turn. Both may be nil.
	Conflict     *quirev1.CommitResponse
	ListedFolder *string
	// HasExpiredInTransit reports that its snapshot expired with the request on a slow link.
	HasRecursiveWrite, HasExpiredInTransit bool
}

// GetLostFolder returns ListedFolder if the conflict lies there. The response to a resent commit names no contention.
func (a *Attempt) GetLostFolder() (folder string, isLost bool) {
	if a.Conflict == nil || a.ListedFolder == nil || a.Conflict.Contention != nil && a.Conflict.Contention.Name != *a.ListedFolder {
		return "", false
	}
	return *a.ListedFolder, true
}

// Retries is the state machine of one call of Transact. Each retry passes through EndAttempt, ChooseStep and EndStep.
type Retries struct {
	// Timeout, unless it is 0, ends the retries that long after the first one began.
	Timeout      time.Duration
	AttemptCount int
	Previous     Attempt
	// ConflictWorkDuration is the time of the function and the transfer in the latest attempt with a conflict.
	ConflictWorkDuration time.Duration
	// Lease is the request of the latest range lease, or nil.
	Lease *quirev1.TakeTurnRequest

	transitExpiryCount       int
	startTime, stepStartTime time.Time
	leaseWait, backoff       time.Duration
}

// EndAttempt records every attempt, also the last.
func (r *Retries) EndAttempt(attempt Attempt) {
	if r.AttemptCount, r.Previous = r.AttemptCount+1, attempt; attempt.Conflict != nil {
		r.ConflictWorkDuration = attempt.FunctionDuration + attempt.TransferDuration
	}
	if attempt.HasExpiredInTransit {
		r.transitExpiryCount++
	}
}

// ChooseStep follows an attempt that may be retried.
func (r *Retries) ChooseStep(now time.Time) Step {
	if r.stepStartTime = now; r.AttemptCount >= maxQueuedAttemptCount {
		r.leaseWait = 0
	}
	last := &r.Previous
	folder, isLostInFolder := last.GetLostFolder()
	isFastInTurn := last.Conflict != nil && last.ListedFolder != nil && !last.HasRecursiveWrite && last.FunctionDuration < min(last.Duration/2, DefaultTurnHold)
	isLikelyAgain := last.Conflict != nil && (isLostInFolder || last.Conflict.Contention.GetHasQueue() || r.ConflictWorkDuration >= DefaultTurnHold || last.HasRecursiveWrite)
	switch {
	case r.transitExpiryCount == MaxTransitExpiryCount:
		return StepFailOnSlowLink
	case r.AttemptCount > 1 && r.Timeout > 0 && now.Sub(r.startTime)-r.leaseWait > r.Timeout:
		return StepFailOnTimeout
	// It has lost in the folder of its turn, or after congestion had ended that turn.
	case r.AttemptCount <= turnRetryCount && isFastInTurn && (folder != "" || last.Duration > DefaultTurnHold):
		return StepRetryInTurn
	case r.AttemptCount <= immediateRetryCount && !isLikelyAgain:
		return StepRetry
	case len(last.Conflict.GetLease()) == 0:
		return StepBackOff
	}
	// A conflict under an earlier lease shows that the renewals were too late for its term.
	term := max(2*r.ConflictWorkDuration, 2*time.Duration(r.Lease.GetHoldMs())*time.Millisecond, lease.DefaultTerm)
	r.Lease = &quirev1.TakeTurnRequest{Name: folder, Lease: last.Conflict.Lease, HoldMs: uint32(min(term, lease.MaxTerm).Milliseconds())}
	return StepTakeLease
}

// AdvanceBackoff returns the limit of the next sleep.
func (r *Retries) AdvanceBackoff() time.Duration {
	r.backoff = min(max(2*r.backoff, minConflictBackoff), maxConflictBackoff)
	return r.backoff
}

// EndStep takes the step that was performed.
func (r *Retries) EndStep(step Step, now time.Time) {
	if r.AttemptCount == 1 {
		r.startTime = now
	} else if step == StepTakeLease {
		r.leaseWait += now.Sub(r.stepStartTime)
	}
}
