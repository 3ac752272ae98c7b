package latewrite

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
)

const (
	// PauseCheckInterval is the longest time between two calls of PauseDetector.EstimateArrival while the process runs.
	PauseCheckInterval = 250 * time.Millisecond
	// backlogDuration is the time after a pause in which the gateway reads the requests that have waited in its sockets.
	backlogDuration = 2 * time.Second
	// After a gap of over shortPauseThreshold, writes wait until cancellationDelay has passed.
	shortPauseThreshold = PauseCheckInterval + 50*time.Millisecond
	cancellationDelay   = 200 * time.Millisecond
)

// PauseDetector finds the requests that may have arrived while the process did not run. The zero value is ready for use.
type PauseDetector struct {
	wallClock clock.Clock

	mutex sync.Mutex
	// beforePause is the last observation before the latest pause, which ended at resumeTime.
	latest, beforePause observation
	resumeTime          time.Time
	shortPauseEndTime   time.Time
}

type observation struct {
	time    time.Time
	instant clock.Instant
	version uint64
}

// EstimateArrival returns the earliest time at which a request that is read now may have arrived, and a version that was
// committed by then. knownVersion is the current one. A gap of over stallThreshold since the previous call is a pause.
func (p *PauseDetector) EstimateArrival(knownVersion uint64, stallThreshold time.Duration) (time.Time, uint64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, instant := time.Now(), p.wallClock.ReadInstant()
	gap := instant.Sub(p.latest.instant)
	if !p.latest.time.IsZero() && gap > shortPauseThreshold {
		p.shortPauseEndTime = now
	}
	hasBacklog := func(at time.Time) bool { return !p.resumeTime.IsZero() && at.Sub(p.resumeTime) < backlogDuration }
	if !p.latest.time.IsZero() && stallThreshold > PauseCheckInterval && gap > stallThreshold {
		if !hasBacklog(p.latest.time) {
			p.beforePause = p.latest
		}
		p.resumeTime = now
	}
	if p.latest = (observation{now, instant, knownVersion}); hasBacklog(now) {
		return now.Add(-instant.Sub(p.beforePause.instant)), p.beforePause.version
	}
	return now, knownVersion
}

// GetCancellationDelay returns how long a write must wait before Guard.CheckAttempt, which may be negative. After even a
// short pause, the frame with which an HTTP/2 caller has given up may be unread behind those of other requests.
func (p *PauseDetector) GetCancellationDelay() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return cancellationDelay - time.Since(p.shortPauseEndTime)
}
