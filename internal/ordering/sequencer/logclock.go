package sequencer

import (
	"sync"
	"time"
)

// maxCountedWait is the longest time that counts as log time while entries are pending and none is applied. The window of a
// superseded version starts at the stamp of an entry, although the version stays the newest until that entry is applied.
const maxCountedWait = 250 * time.Millisecond

// logClock measures the log time that a leader adds. Time without a leader, and most of a pause or a stall of the
// log with pending entries, is never added, so an outage expires nothing.
type logClock struct {
	mutex sync.Mutex
	// countedTime is the instant up to which the leader of term has added or skipped time.
	term        uint64
	countedTime time.Time
	// While pendingCount is positive, the time after waitDeadline is skipped.
	pendingCount int
	waitDeadline time.Time
}

// beginEntry returns the increment of log time for a new entry. The caller then calls endEntry.
func (c *logClock) beginEntry(term uint64) (elapsedMs uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	if c.skipStall(now); term != c.term {
		c.term, c.countedTime = term, now
	}
	if c.pendingCount++; c.pendingCount == 1 {
		c.waitDeadline = now.Add(maxCountedWait)
	}
	elapsed := max(0, now.Sub(c.countedTime).Truncate(time.Millisecond))
	c.countedTime = c.countedTime.Add(elapsed)
	return uint64(elapsed.Milliseconds())
}

// endEntry records that an entry was applied or has failed.
func (c *logClock) endEntry() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.skipStall(now)
	c.pendingCount, c.waitDeadline = c.pendingCount-1, now.Add(maxCountedWait)
}

// skipStall requires the mutex.
func (c *logClock) skipStall(now time.Time) {
	if c.pendingCount > 0 && now.After(c.waitDeadline) {
		c.countedTime, c.waitDeadline = c.countedTime.Add(now.Sub(c.waitDeadline)), now
	}
}

// getUncountedDuration returns the time that has been neither added nor skipped.
func (c *logClock) getUncountedDuration() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.countedTime)
}
