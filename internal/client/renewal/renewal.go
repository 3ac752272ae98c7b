// Package renewal extends the server's leases on the Go client's pins, holds and uploads. The server ends a lease
// that is not renewed, so a lost renewal leaks nothing.
package renewal

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// RetryDelay follows a failed request.
	RetryDelay      = time.Second
	minRenewalDelay = 10 * time.Millisecond
	// renewalSlotCount bounds the renewals in flight, since leases that began together are due together.
	// It must renew 125,000 pins within their lease of 60 s, which holds up to a round trip of 0.98 s.
	renewalSlotCount = 2048
)

// Scheduler runs the renewals of one client.
type Scheduler struct {
	tasks       *lifetime.Group
	slots       chan struct{}
	finalErrors []error
}

// NewScheduler returns a Scheduler that abandons a lease after an error that matches one of finalErrors.
func NewScheduler(tasks *lifetime.Group, finalErrors ...error) *Scheduler {
	return &Scheduler{tasks: tasks, slots: make(chan struct{}, renewalSlotCount), finalErrors: finalErrors}
}

// RenewFunc extends a lease on the server and returns its new duration. It must not reference the
// lease, which could then never be garbage collected.
type RenewFunc func(ctx context.Context) (time.Duration, error)

// Lease renews a pin or an upload until it is stopped or garbage collected, or the server refuses.
// Between renewals it is only a timer.
type Lease struct {
	renewer *leaseRenewer
}

// leaseRenewer is the part of a lease that the timer keeps reachable.
type leaseRenewer struct {
	scheduler *Scheduler
	owner     weak.Pointer[Lease]
	renew     RenewFunc
	// isAwaited exempts the next renewal from renewalSlotCount.
	isAwaited atomic.Bool

	mutex     sync.Mutex
	timer     *time.Timer
	isStopped bool
	// cancelRenewal cancels the latest renewal. It is nil until the first one starts.
	cancelRenewal context.CancelFunc
	// renewalDone is closed when the latest renewal has ended.
	renewalDone <-chan struct{}
}

// StartLease calls renew after delay, and again whenever a third of the lease has passed.
// With a delay of 0 the caller awaits the first call, which therefore needs no renewal slot.
func (s *Scheduler) StartLease(delay time.Duration, renew RenewFunc) *Lease {
	renewer := &leaseRenewer{scheduler: s, renew: renew}
	renewer.isAwaited.Store(delay == 0)
	owner := &Lease{renewer: renewer}
	renewer.owner = weak.Make(owner)
	renewer.mutex.Lock()
	defer renewer.mutex.Unlock()
	renewer.timer = time.AfterFunc(delay, func() { s.tasks.Start(renewer.runRenewal) })
	return owner
}

// StopRenewal ends the renewals and reports whether any was started. It waits up to timeout for one
// that is in flight, and then cancels it. A nil lease is allowed.
func (l *Lease) StopRenewal(timeout time.Duration) (wasRenewed bool) {
	if l == nil {
		return false
	}
	renewer := l.renewer
	renewer.mutex.Lock()
	renewer.isStopped = true
	renewer.timer.Stop()
	cancel, done := renewer.cancelRenewal, renewer.renewalDone
	renewer.mutex.Unlock()
	if cancel == nil {
		return false
	}
	defer cancel()
	select {
	case <-done:
	case <-time.After(timeout):
	}
	return true
}

func (r *leaseRenewer) runRenewal(ctx context.Context) {
	if !r.isAwaited.Swap(false) {
		select {
		case r.scheduler.slots <- struct{}{}:
			defer func() { <-r.scheduler.slots }()
		case <-ctx.Done():
			return
		}
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.mutex.Lock()
	isNeeded := !r.isStopped && r.owner.Value() != nil
	if isNeeded {
		r.cancelRenewal, r.renewalDone = cancel, ctx.Done()
	}
	r.mutex.Unlock()
	if !isNeeded {
		return
	}

	duration, err := r.renew(ctx)
	delay := GetRenewalDelay(duration)
	if err != nil {
		// After a final refusal, the read or the commit that needs the lease reports the loss.
		if slices.ContainsFunc(r.scheduler.finalErrors, func(final error) bool { return errors.Is(err, final) }) {
			return
		}
		delay = lifetime.AddJitter(RetryDelay)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isStopped && ctx.Err() == nil {
		r.timer.Reset(delay)
	}
}

// GetRenewalDelay returns the time from one renewal to the next.
func GetRenewalDelay(leaseDuration time.Duration) time.Duration {
	return max(leaseDuration/3, minRenewalDelay)
}
