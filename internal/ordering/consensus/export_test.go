package consensus

import (
	"runtime"
	"time"
)

// AdvanceUptime makes the node's peers see that its monotonic clock has advanced by step.
func (n *Node) AdvanceUptime(step time.Duration) {
	n.runLocked(func() { n.recovery.startTime = n.recovery.startTime.Add(-step) })
}

// WaitUntilUnlocked returns false if the mutex stays locked, as it does if the caller holds it.
func (n *Node) WaitUntilUnlocked() bool {
	for range 10_000_000 {
		if n.mutex.TryLock() {
			n.mutex.Unlock()
			return true
		}
		runtime.Gosched()
	}
	return false
}

// SetTickerPaused stops or resumes the ticks, as a pause of the process does.
func (n *Node) SetTickerPaused(isPaused bool) {
	if isPaused {
		n.ticks.ticker.Stop()
		return
	}
	n.ticks.ticker.Reset(tickInterval)
	n.runLocked(n.advanceTick)
}
