package transport

import (
	"sync/atomic"
	"time"
)

const (
	// Writes are spaced by the median call duration, up to maxMedianDuration, divided by pacingDivisor.
	pacingDivisor     = 16
	maxMedianDuration = 16 * time.Millisecond
	// A deferrable request waits for the next write for a share of the median that grows with it, up to 1/deferralDivisor.
	// Slow calls suggest a network on which packets are expensive.
	deferralDivisor = 4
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
	// The mutex of the sendQueue guards lastWriteTime, which may lie in the future.
	lastWriteTime time.Time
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
	interval := time.Duration(p.medianDuration.Load()) / p.divisor
	if interval < min(minMedianDuration/p.divisor, time.Millisecond) {
		return 0
	}
	now := time.Now()
	delay := max(0, interval-now.Sub(p.lastWriteTime))
	p.lastWriteTime = now.Add(delay)
	return delay
}

// getDeferral returns how long a deferrable request may wait for another frame. It is not positive after a pause.
func (p *writePacer) getDeferral() time.Duration {
	if p == nil {
		return 0
	}
	median := time.Duration(p.medianDuration.Load())
	return median*median/maxMedianDuration/deferralDivisor - time.Since(p.lastWriteTime)
}

// AsDeferrable returns m for requests that may wait a few milliseconds on a dense connection, to share a packet with later ones.
// They delay no other request. See journal/reads-beside-transactions.md.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) AsDeferrable() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.isDeferrable = true
	return m
}

// deferFlushLocked reports whether a timer or another frame will write the pending ones.
func (q *sendQueue) deferFlushLocked() bool {
	deferral := q.pacer.getDeferral()
	if deferral <= 0 || q.queuedBytes >= maxDeferredBytes {
		return false
	}
	if q.deferralTimer == nil {
		q.deferralTimer = time.AfterFunc(deferral, q.flushFrames)
	} else {
		q.deferralTimer.Reset(deferral)
	}
	return true
}
