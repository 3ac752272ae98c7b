package sequencer

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// clockDriftDivisor bounds the relative drift of two monotonic clocks.
const clockDriftDivisor = 1000

var (
	// ErrAppendRefused reports a batch that missed its append deadline, and is in no log.
	ErrAppendRefused = errcode.New(errcode.Unavailable, "the transaction did not reach the leader in time")
	// ErrResendRefused reports that the append deadline passed after a send whose result is unknown.
	ErrResendRefused = errcode.New(errcode.OutcomeUnknown, "the leader did not confirm the proposal in time")
)

func (s *Server) readLeaderTime() *sequencerpb.LeaderTime {
	return &sequencerpb.LeaderTime{ClockId: s.clockID, ElapsedMs: time.Since(s.startTime).Milliseconds()}
}

// leaderClock converts local times to those of the latest leader. A result is never too late, because
// each sample was read before it arrived.
type leaderClock struct {
	mutex sync.Mutex
	id    uint64
	// startTime is an upper bound of the local time at which the clock read 0, as of sampleTime.
	startTime, sampleTime time.Time
}

func (c *leaderClock) addSample(sample *sequencerpb.LeaderTime) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	startTime := now.Add(-time.Duration(sample.GetElapsedMs()) * time.Millisecond)
	if previous := c.startTime.Add(now.Sub(c.sampleTime) / clockDriftDivisor); sample.GetClockId() == c.id && previous.Before(startTime) {
		startTime = previous
	}
	c.id, c.startTime, c.sampleTime = sample.GetClockId(), startTime, now
}

// convertDeadline returns nil for the zero time.
func (c *leaderClock) convertDeadline(deadline time.Time) *sequencerpb.LeaderTime {
	if deadline.IsZero() {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return &sequencerpb.LeaderTime{ClockId: c.id, ElapsedMs: deadline.Sub(c.startTime).Milliseconds()}
}

// isPassed reports whether an append at now would miss deadline, which may be nil.
func isPassed(deadline, now *sequencerpb.LeaderTime) bool {
	return deadline != nil && (deadline.ClockId != now.ClockId || deadline.ElapsedMs < now.ElapsedMs)
}
