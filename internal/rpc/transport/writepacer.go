package transport

import (
	"sync/atomic"
	"time"
)

const (
	// Writes are spaced by 1/pacingDivisor of the median call duration, at most maxWriteInterval.
	pacingDivisor    = 16
	maxWriteInterval = time.Millisecond
	// minWriteInterval turns pacing off for fast calls, which an imprecise timer would slow by more.
	minWriteInterval = 250 * time.Microsecond
)

// writePacer spaces the writes of a connection whose calls take milliseconds, so that a dense stream
// of frames shares packets at the cost of a few percent of its latency. A frame that follows a pause
// is never delayed. The methods of a nil writePacer delay nothing. See journal/transport.md.
type writePacer struct {
	// medianDuration is an estimate in nanoseconds. Unlike a mean it ignores a few long polls.
	medianDuration atomic.Int64
	// nextWriteTime is guarded by the mutex of the sendQueue.
	nextWriteTime time.Time
}

// newWritePacer returns nil except for LaneRead. The other lanes carry batches or large messages.
func newWritePacer(lane Lane) *writePacer {
	if lane != LaneRead {
		return nil
	}
	return &writePacer{}
}

// beginCall returns the argument of endCall.
func (p *writePacer) beginCall() (startTime time.Time) {
	if p == nil {
		return time.Time{}
	}
	return time.Now()
}

// endCall moves the median one step toward the call's duration. Concurrent calls may lose a step.
func (p *writePacer) endCall(startTime time.Time) {
	if p == nil {
		return
	}
	median := time.Duration(p.medianDuration.Load())
	step := median/32 + 10*time.Microsecond
	if time.Since(startTime) < median {
		step = -step
	}
	p.medianDuration.Store(int64(min(median+step, pacingDivisor*maxWriteInterval)))
}

// reserveWrite returns how long the next write must wait.
func (p *writePacer) reserveWrite() time.Duration {
	if p == nil {
		return 0
	}
	interval := time.Duration(p.medianDuration.Load()) / pacingDivisor
	if interval < minWriteInterval {
		return 0
	}
	now := time.Now()
	delay := max(0, p.nextWriteTime.Sub(now))
	p.nextWriteTime = now.Add(delay + interval)
	return delay
}
