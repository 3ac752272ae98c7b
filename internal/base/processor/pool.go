package processor

import (
	"io"
	"time"
)

const (
	// Acquire lets requests go first after each stepDuration, and the waiting tasks after timeSlice.
	stepDuration  = time.Millisecond
	timeSlice     = 10 * time.Millisecond
	leaseDuration = 25 * time.Millisecond
	// While goroutines wait for a processor, a slot stays unused for up to maxYieldFactor times its last use.
	maxYieldFactor = 2
)

// Pool grants leases in order of arrival. A nil Pool sets no limit.
type Pool struct {
	// freeSlots holds, for each free slot, the time until which it yields to other goroutines.
	freeSlots   chan time.Time
	isSaturated func() bool
}

// NewPool returns the Pool of a node that has processorCount processors.
func NewPool(processorCount int) *Pool {
	p := &Pool{freeSlots: make(chan time.Time, max(1, processorCount/2)), isSaturated: isRuntimeSaturated}
	for range cap(p.freeSlots) {
		p.freeSlots <- time.Time{}
	}
	return p
}

// NewSibling returns a Pool with as many slots as p, for tasks that must not wait for those of p.
func (p *Pool) NewSibling() *Pool {
	if p == nil {
		return nil
	}
	return NewPool(2 * cap(p.freeSlots))
}

// isRuntimeSaturated reports whether more goroutines can run than the process has processors.
func isRuntimeSaturated() bool { return countIdleProcessors() < 0 }

func (p *Pool) yieldUntil(yieldEndTime time.Time) {
	for time.Now().Before(yieldEndTime) && p.isSaturated() {
		time.Sleep(min(stepDuration, time.Until(yieldEndTime)))
	}
}

func (p *Pool) releaseSlot(usedDuration time.Duration) {
	p.freeSlots <- time.Now().Add(maxYieldFactor * usedDuration)
}

// Lease is one goroutine's claim on a processor.
type Lease struct {
	pool *Pool
	// expiryTimer is nil before Acquire and after Release.
	expiryTimer *time.Timer
	// startTime is that of the current step, and sliceEndTime the end of the time slice.
	startTime, sliceEndTime time.Time
}

// NewLease returns a Lease that is not held.
func (p *Pool) NewLease() *Lease { return &Lease{pool: p} }

// Acquire waits for a processor, unless the current time slice continues. A long task calls it between its steps.
func (l *Lease) Acquire() {
	if l.pool == nil || l.expiryTimer != nil && time.Since(l.startTime) < stepDuration {
		return
	}
	if now := time.Now(); l.expiryTimer != nil && now.Before(l.sliceEndTime) && l.expiryTimer.Stop() {
		Yield()
		l.pool.yieldUntil(now.Add(maxYieldFactor * now.Sub(l.startTime)))
	} else {
		l.Release()
		l.pool.yieldUntil(<-l.pool.freeSlots)
		l.sliceEndTime = time.Now().Add(timeSlice)
	}
	l.expiryTimer, l.startTime = time.AfterFunc(leaseDuration, func() { l.pool.releaseSlot(leaseDuration) }), time.Now()
}

// Release has no effect on a lease that is not held or has expired.
func (l *Lease) Release() {
	if l.expiryTimer != nil && l.expiryTimer.Stop() {
		l.pool.releaseSlot(time.Since(l.startTime))
	}
	l.expiryTimer = nil
}

// WrapWriter returns a writer that releases l during each write to destination.
func (l *Lease) WrapWriter(destination io.Writer) io.Writer { return releasingWriter{l, destination} }

type releasingWriter struct {
	lease       *Lease
	destination io.Writer
}

func (w releasingWriter) Write(data []byte) (int, error) {
	w.lease.Release()
	defer w.lease.Acquire()
	return w.destination.Write(data)
}

// RunTask runs a request under a lease. It does not yield to other requests.
func (p *Pool) RunTask(task func()) {
	if p != nil {
		<-p.freeSlots
		expiryTimer := time.AfterFunc(leaseDuration, func() { p.releaseSlot(0) })
		defer func() {
			if expiryTimer.Stop() {
				p.releaseSlot(0)
			}
		}()
	}
	task()
}
