package heartbeat

import (
	"context"
	"runtime"
	"time"
)

// OwnDelayInterval is the time between two calls of MeasureOwnDelay.
const OwnDelayInterval = 100 * time.Millisecond

// delayMeter sums the time in which a voter could not have received heartbeats. That time is no evidence against a member.
// The zero value has no delay until its first tick.
type delayMeter struct {
	tickTime time.Time
	total    time.Duration
}

// getTotal includes a pause whose tick has yet to run.
func (m *delayMeter) getTotal(now time.Time) time.Duration {
	if m.tickTime.IsZero() {
		return m.total
	}
	return m.total + max(0, now.Sub(m.tickTime)-2*OwnDelayInterval)
}

// recordTick counts the whole time since the last tick if isIsolated, and otherwise the lateness of this one.
func (m *delayMeter) recordTick(now time.Time, isIsolated bool) {
	if isIsolated && !m.tickTime.IsZero() {
		m.total += now.Sub(m.tickTime)
	} else {
		m.total = m.getTotal(now)
	}
	m.tickTime = now
}

// MeasureOwnDelay finds the time in which this voter is paused, waits for a processor, or follows and hears no majority.
func (t *Tracker) MeasureOwnDelay(context.Context) {
	// A goroutine that a timer wakes runs next. One that yields waits in the run queue, like a heartbeat's handler.
	runtime.Gosched()
	isIsolated := !t.log.IsLeader() && t.CheckMajority() != nil
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.ownDelay.recordTick(time.Now(), isIsolated)
}
