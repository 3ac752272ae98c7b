package transport

import (
	"sync/atomic"
	"time"
)

const (
	// Writes are spaced by the median call duration, up to maxMedianDuration, divided by pacingDivisor.
	pacingDivisor     = 16
	maxMedianDuration = 16 * time.Millisecond
	// Above minMedianDuration that share grows in proportion to the median, up to 1/slowPacingDivisor. Slow calls
	// suggest a network on which packets are expensive, and wait for a read round anyway.
	slowPacingDivisor = 4
	// peerPacingDivisor applies to the requests of a node. Its lookups run beside a read round, which takes longer.
	peerPacingDivisor = 2
	// Calls of under minMedianDuration are not paced by under a millisecond, since an imprecise timer would slow them by more.
	minMedianDuration = 4 * time.Millisecond
)

// writePacer spaces the writes of a connection whose calls take milliseconds, so that a dense stream
// of frames shares packets at the cost of some latency. A frame that follows a pause
// is never delayed. The methods of a nil writePacer delay nothing. See journal/transport.md.
type writePacer struct {
	divisor time.Duration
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
	return &writePacer{divisor: pacingDivisor}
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
	p.medianDuration.Store(int64(min(median+step, maxMedianDuration)))
}

// reserveWrite returns how long the next write must wait.
func (p *writePacer) reserveWrite() time.Duration {
	if p == nil {
		return 0
	}
	median := time.Duration(p.medianDuration.Load())
	interval := max(median/p.divisor, median*median/maxMedianDuration/slowPacingDivisor)
	if interval < min(minMedianDuration/p.divisor, time.Millisecond) {
		return 0
	}
	now := time.Now()
	delay := max(0, p.nextWriteTime.Sub(now))
	p.nextWriteTime = now.Add(delay + interval)
	return delay
}
