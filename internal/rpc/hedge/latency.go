package hedge

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/pacing"
)

// latencyLifetime after its last reply a peer counts as fast, so that it is tried again.
const latencyLifetime = time.Second

// Latency estimates the duration of the next call to one of several equivalent peers. See journal/fastest-peers.md.
type Latency struct {
	mutex     sync.Mutex
	mean      pacing.MeanDuration
	replyTime time.Time
	// unansweredTime is the start of the first call since replyTime, or zero.
	unansweredTime time.Time
}

// BeginCall takes the start of a call, which EndCall must follow.
func (l *Latency) BeginCall(startTime time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.unansweredTime.IsZero() {
		l.unansweredTime = startTime
	}
}

// EndCall records the duration of a call.
func (l *Latency) EndCall(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	if now.Sub(l.replyTime) > latencyLifetime {
		l.mean = pacing.MeanDuration{}
	}
	l.mean.AddSample(duration)
	l.replyTime, l.unansweredTime = now, time.Time{}
}

// FailCall is EndCall for a call that the peer has not served. It counts as a slow reply.
func (l *Latency) FailCall() { l.EndCall(latencyLifetime) }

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
