package latewrite

import (
	"io"
	"time"
)

// recoveryFactor times the stall threshold is the total of short waits for the caller that ends a stall.
// Buffered bytes take no wait, so such a caller was still sending after the stall.
const recoveryFactor = 3

// Reader reads the body of a write, and reports its progress to Guard. Each read is a step, and so is each
// gap between two. A long wait for the caller is a stall too: the bytes may have been sent long before.
type Reader struct {
	Guard  *Guard
	Source io.Reader
	// IsFromCaller is false if Source reads from the cluster.
	IsFromCaller bool
	// GetVersion returns a recent committed version, or 0. It is called at most once in DefaultStallThreshold.
	GetVersion func() uint64

	sampleTime time.Time
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	g := r.Guard
	if g.endStep(); r.sampleTime.IsZero() {
		r.sampleTime = time.Now()
	} else if !g.hasStalled && time.Since(r.sampleTime) > DefaultStallThreshold {
		// A sample that waits behind the body on a slow link is a stall, which ends the sampling.
		g.ObserveVersion(r.GetVersion())
		g.endStep()
		r.sampleTime = time.Now()
	}
	byteCount, err := r.Source.Read(buffer)
	if duration := g.endStep(); r.IsFromCaller && duration <= g.stallThreshold {
		g.callerWaitDuration += duration
		g.hasStalled = g.hasStalled && g.callerWaitDuration < recoveryFactor*g.stallThreshold
	}
	return byteCount, err
}
