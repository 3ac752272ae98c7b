package quire

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"
	"weak"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	leaseRetryDelay = time.Second
	minRenewalDelay = 10 * time.Millisecond
	// renewalSlotCount bounds the renewals in flight, since leases that began together are due together.
	// It must renew 125,000 pins within their lease of 60 s, which holds up to a round trip of 0.98 s.
	renewalSlotCount = 2048
)

// renewFunc extends a lease on the server and returns its new duration. It must not reference the
// lease, which could then never be garbage collected.
type renewFunc func(ctx context.Context) (time.Duration, error)

// lease renews a pin or an upload until it is stopped or garbage collected, or the server refuses.
// Between renewals it is only a timer.
type lease struct {
	renewer *leaseRenewer
}

// leaseRenewer is the part of a lease that the timer keeps reachable.
type leaseRenewer struct {
	client *Client
	owner  weak.Pointer[lease]
	renew  renewFunc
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

// startLease calls renew after delay, and again whenever a third of the lease has passed.
// With a delay of 0 the caller awaits the first call, which therefore needs no renewal slot.
func (c *Client) startLease(delay time.Duration, renew renewFunc) *lease {
	renewer := &leaseRenewer{client: c, renew: renew}
	renewer.isAwaited.Store(delay == 0)
	owner := &lease{renewer: renewer}
	renewer.owner = weak.Make(owner)
	renewer.mutex.Lock()
	defer renewer.mutex.Unlock()
	renewer.timer = time.AfterFunc(delay, func() { c.tasks.Start(renewer.runRenewal) })
	return owner
}

// stopRenewal ends the renewals and reports whether any was started. It waits up to timeout for one
// that is in flight, and then cancels it. A nil lease is allowed.
func (l *lease) stopRenewal(timeout time.Duration) (wasRenewed bool) {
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
		case r.client.renewalSlots <- struct{}{}:
			defer func() { <-r.client.renewalSlots }()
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
	delay := getRenewalDelay(duration)
	if err != nil {
		// After a final refusal, the read or the commit that needs the lease reports the loss.
		if errors.Is(err, ErrUploadExpired) || errors.Is(err, ErrSnapshotTooOld) || errors.Is(err, ErrInvalidArgument) ||
			errors.Is(err, ErrPermissionDenied) || errors.Is(err, ErrUnauthenticated) || errors.Is(err, ErrTooLarge) {
			return
		}
		delay = lifetime.AddJitter(leaseRetryDelay)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isStopped && ctx.Err() == nil {
		r.timer.Reset(delay)
	}
}

func getRenewalDelay(leaseDuration time.Duration) time.Duration {
	return max(leaseDuration/3, minRenewalDelay)
}

func convertMilliseconds(milliseconds uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}
