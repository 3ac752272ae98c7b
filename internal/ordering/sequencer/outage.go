package sequencer

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	// lastingOutage is the age from which callers do not retry, which keeps a refusal within 5 s.
	lastingOutage = 4 * time.Second
	// lastingCallTimeout is the lower bound of computeCallTimeout.
	lastingCallTimeout = 400 * time.Millisecond
)

// computeCallTimeout ends a call when the outage becomes lasting, so that a caller's last retry adds no full callTimeout.
// timeoutDuration counts only until those retries have ended: short calls to a slow leader would prolong it indefinitely.
func computeCallTimeout(stallDuration, timeoutDuration time.Duration) time.Duration {
	outageDuration := stallDuration
	if timeoutDuration < lastingOutage+callTimeout {
		outageDuration = max(stallDuration, timeoutDuration)
	}
	return min(max(lastingOutage-outageDuration, lastingCallTimeout), callTimeout)
}

// outageDetector dates the loss of the leader. Log time shows it without any call. The timeouts of calls
// also show it on a node that learns log time from other voters.
type outageDetector struct {
	mutex sync.Mutex
	// logTimeMs was first seen at progressTime.
	logTimeMs    uint64
	progressTime time.Time
	// Calls have timed out, and none has succeeded, from failureStartTime to failureEndTime.
	failureStartTime, failureEndTime time.Time
}

// getStallDuration returns how long log time has been logTimeMs.
func (d *outageDetector) getStallDuration(logTimeMs uint64, now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if logTimeMs != d.logTimeMs || d.progressTime.IsZero() {
		d.logTimeMs, d.progressTime = logTimeMs, now
	}
	return now.Sub(d.progressTime)
}

func (d *outageDetector) recordSuccess() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.failureEndTime = time.Time{}
}

func (d *outageDetector) recordTimeout(startTime, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if startTime.Sub(d.failureEndTime) >= lastingOutage {
		d.failureStartTime = startTime
	}
	d.failureEndTime = now
}

// getTimeoutDuration returns how long calls have been timing out, or 0.
func (d *outageDetector) getTimeoutDuration(now time.Time) time.Duration {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now.Sub(d.failureEndTime) >= lastingOutage {
		return 0
	}
	return now.Sub(d.failureStartTime)
}

// DescribeOutage marks refusal with the time for which this node has been without a leader, and returns it.
func (c *Client) DescribeOutage(refusal *errcode.Error) error {
	return c.leader.describeOutage(refusal)
}

// ExplainQueueTimeout returns the error of a request that has waited in vain behind other commits. That is Overloaded,
// unless they wait for a leader that this node has lost.
func (c *Client) ExplainQueueTimeout(cause string) error {
	if c.leader.getStallDuration() < callTimeout && c.leader.outage.getTimeoutDuration(time.Now()) == 0 {
		return errcode.New(errcode.Overloaded, "%s", cause)
	}
	return c.DescribeOutage(errcode.New(errcode.Unavailable, "this node cannot reach a leader with a majority in time: %s", cause))
}
