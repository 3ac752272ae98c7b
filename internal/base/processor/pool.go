package processor

import (
	"io"
	"time"
)

const (
	// timeSlice is how long a task runs before Acquire lets the waiting tasks go first.
	timeSlice     = 10 * time.Millisecond
	leaseDuration = 25 * time.Millisecond
)

// Pool grants leases in order of arrival. A nil Pool sets no limit.
type Pool struct {
	slots chan struct{}
}

// NewPool returns the Pool of a node that has processorCount processors.
func NewPool(processorCount int) *Pool {
	return &Pool{slots: make(chan struct{}, max(1, processorCount/2))}
}

func (p *Pool) releaseSlot() { <-p.slots }

// Lease is one goroutine's claim on a processor.
type Lease struct {
	pool *Pool
	// expiryTimer is nil before Acquire and after Release.
	expiryTimer *time.Timer
	startTime   time.Time
}

// NewLease returns a Lease that is not held.
func (p *Pool) NewLease() *Lease { return &Lease{pool: p} }

// Acquire waits for a processor, unless the current time slice continues. A long task calls it between its steps.
func (l *Lease) Acquire() {
	if l.pool == nil || l.expiryTimer != nil && time.Since(l.startTime) < timeSlice {
		return
	}
	l.Release()
	l.pool.slots <- struct{}{}
	l.expiryTimer, l.startTime = time.AfterFunc(leaseDuration, l.pool.releaseSlot), time.Now()
}

// Release has no effect on a lease that is not held or has expired.
func (l *Lease) Release() {
	if l.expiryTimer != nil && l.expiryTimer.Stop() {
		l.pool.releaseSlot()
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

// RunTask runs a short task under a lease.
func (p *Pool) RunTask(task func()) {
	lease := p.NewLease()
	lease.Acquire()
	defer lease.Release()
	task()
}
