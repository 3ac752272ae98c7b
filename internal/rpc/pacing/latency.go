package pacing

import (
	"sync"
	"time"
)

// latencyLifetime after its last reply a peer counts as fast, so that it is tried again.
const latencyLifetime = time.Second

// Latency estimates the duration of the next call to one of several equivalent peers. See journal/fastest-peers.md.
type Latency struct {
	mutex     sync.Mutex
	mean      MeanDuration
	replyTime time.Time
	// unansweredTime is the start of the first call since replyTime, or zero.
	unansweredTime time.Time
}

// MeasureCall runs call and records its duration. A failure counts as a slow reply.
func (l *Latency) MeasureCall(call func() (isAnswered bool)) {
	startTime := time.Now()
	l.mutex.Lock()
	if l.unansweredTime.IsZero() {
		l.unansweredTime = startTime
	}
	l.mutex.Unlock()
	duration := latencyLifetime
	if call() {
		duration = time.Since(startTime)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.replyTime) > latencyLifetime {
		l.mean.nanoseconds.Store(0)
	}
	l.mean.AddSample(duration)
	l.replyTime, l.unansweredTime = time.Now(), time.Time{}
}

// GetEstimate returns the mean of the recent calls, or the time for which the peer has been silent if that is longer.
func (l *Latency) GetEstimate(now time.Time) (estimate time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if now.Sub(l.replyTime) <= latencyLifetime {
		estimate = l.mean.GetMean()
	}
	if !l.unansweredTime.IsZero() {
		estimate = max(estimate, now.Sub(l.unansweredTime))
	}
	return estimate
}
