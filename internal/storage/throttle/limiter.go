package throttle

import (
	"context"
	"time"

	"golang.org/x/time/rate"
)

const (
	burstBytes = 512 << 10
	// maxChargedDelay bounds the debt of work that does not wait.
	maxChargedDelay = 10 * adjustInterval
)

// Limiter bounds the bytes per second of one share of a Budget. A nil Limiter imposes no bound.
type Limiter struct {
	tokens *rate.Limiter
	// monitor.mutex guards state.
	monitor *monitor
	state   shareState
}

// NewLimiter returns a Limiter that admits a fixed bytesPerSecond.
func NewLimiter(bytesPerSecond float64) *Limiter {
	return newMonitor().addShare(policy{minRate: bytesPerSecond, maxRate: bytesPerSecond})
}

// GetRate returns the current bound, in bytes per second.
func (l *Limiter) GetRate() float64 { return float64(l.tokens.Limit()) }

// WaitForBytes blocks until byteCount bytes of background work may run, or ctx ends.
func (l *Limiter) WaitForBytes(ctx context.Context, byteCount int) error {
	for l != nil && byteCount > 0 {
		step := min(byteCount, burstBytes)
		if err := l.tokens.WaitN(ctx, step); err != nil {
			return err
		}
		byteCount -= step
		l.updateState(func() { l.state.admittedBytes += step })
	}
	return ctx.Err()
}

// ChargeBytes accounts for byteCount bytes of finished work, and returns the delay before the work may continue.
func (l *Limiter) ChargeBytes(byteCount int) (delay time.Duration) {
	if l == nil {
		return 0
	}
	l.updateState(func() {
		l.state.admittedBytes += byteCount
		now := time.Now()
		for ; byteCount > 0 && l.tokens.TokensAt(now) > -l.GetRate()*maxChargedDelay.Seconds(); byteCount -= burstBytes {
			l.tokens.ReserveN(now, min(byteCount, burstBytes))
		}
		delay = time.Duration(max(0, -l.tokens.TokensAt(now)) / l.GetRate() * float64(time.Second))
	})
	return delay
}

// RaiseFloor adds the rate that handles byteCount bytes in targetDuration to the floor, until the caller calls release once.
// The floor is the sum of these rates, and at least the share's own minimum.
func (l *Limiter) RaiseFloor(byteCount uint64, targetDuration time.Duration) (release func()) {
	if l == nil {
		return func() {}
	}
	addedRate := int64(float64(byteCount) / targetDuration.Seconds())
	l.updateState(func() { l.state.requiredRate += addedRate })
	return func() { l.updateState(func() { l.state.requiredRate -= addedRate }) }
}

func (l *Limiter) updateState(update func()) {
	l.monitor.mutex.Lock()
	defer l.monitor.mutex.Unlock()
	update()
	l.monitor.finishPeriodIfDue()
	l.applyRate()
}

// applyRate passes the rate of state to the token bucket. The caller holds monitor.mutex.
func (l *Limiter) applyRate() {
	if current := l.state.getRate(); current != l.GetRate() {
		l.tokens.SetLimit(rate.Limit(current))
	}
}
