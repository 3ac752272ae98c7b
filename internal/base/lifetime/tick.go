package lifetime

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"
)

// A tick of an interval is an instant at which the age of tickEpoch, plus tickPhase, is a multiple of that interval.
// Periodic work runs at ticks, so that the loops of a process share their thread wake-ups. See journal/wake-ups.md.
var tickPhase atomic.Int64

// tickEpoch is the midnight before the process's start, with a monotonic reading. A step of the wall clock thus
// moves no tick, and a synctest bubble, which starts at a midnight, has the same ticks in each run.
var tickEpoch = func() time.Time {
	now := time.Now()
	return now.Add(now.Truncate(24 * time.Hour).Sub(now))
}()

// RandomizeTickPhase makes the ticks of this process differ from those of other processes.
func RandomizeTickPhase() { tickPhase.Store(rand.Int64N(int64(time.Hour))) }

// GetTimeUntilTick returns the time until the next tick of interval, which is positive and at most interval.
func GetTimeUntilTick(interval time.Duration) time.Duration {
	// The age is negative in a synctest bubble.
	age := time.Since(tickEpoch) + time.Duration(tickPhase.Load())
	return interval - (age%interval+interval)%interval
}

// SleepUntilTick is Sleep for a periodic loop. It waits for at least half of interval and at most all
// of it, and ends at a tick from the loop's second call on.
func SleepUntilTick(ctx context.Context, interval time.Duration) bool {
	delay := GetTimeUntilTick(interval)
	if delay < interval/2 {
		delay = (interval + delay) / 2
	}
	return Sleep(ctx, delay)
}
