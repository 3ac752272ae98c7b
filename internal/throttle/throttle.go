// Package throttle holds the one rate limiter that a node's background work shares: repair,
// scrubbing, compaction, range transfer and index rebuilds.
package throttle

import (
	"context"

	"golang.org/x/time/rate"
)

const burstBytes = 4 << 20

// Limiter bounds the bytes per second of background work. A nil Limiter imposes no bound.
type Limiter struct {
	tokens *rate.Limiter
}

// NewLimiter returns a Limiter that admits bytesPerSecond.
func NewLimiter(bytesPerSecond float64) *Limiter {
	return &Limiter{tokens: rate.NewLimiter(rate.Limit(bytesPerSecond), burstBytes)}
}

// WaitForBytes blocks until byteCount bytes of background work may run, or ctx ends.
func (l *Limiter) WaitForBytes(ctx context.Context, byteCount int) error {
	for l != nil && byteCount > 0 {
		step := min(byteCount, burstBytes)
		if err := l.tokens.WaitN(ctx, step); err != nil {
			return err
		}
		byteCount -= step
	}
	return ctx.Err()
}
