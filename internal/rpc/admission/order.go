package admission

import "time"

// A flow loses work while the callers of over maxLossRate of its last lossSmoothingCount requests have given up.
// That is well above the share of hedges, whose losers are canceled too.
const (
	maxLossRate        = 0.15
	lossSmoothingCount = 32
)

func (a *account) recordDeparture(isLost bool) {
	if a.lossRate -= a.lossRate / lossSmoothingCount; isLost {
		a.lossRate += 1.0 / lossSmoothingCount
	}
}

// isNewestFirst chooses the order of the waiters of owner, in a queue for time. The order of arrival fails nobody while
// callers wait, and everybody once they give up just as their work begins. A Controller, which refuses no
// arrival, also leaves that order when its oldest waiter has used half of its time. It requires q.mutex.
func (q *Queue) isNewestFirst(owner *account, now time.Time) bool {
	if !q.HasExpiry || owner.waiters.Len() == 0 {
		return false
	}
	oldest := owner.getFirstWaiter()
	delay := now.Sub(oldest.queuedAt)
	return owner.lossRate > maxLossRate || q.isAdaptive && (oldest.missesDeadline(now.Add(delay)) || q.MaxDelay > 0 && delay > q.MaxDelay/2)
}

// getNextWaiter requires q.mutex.
func (q *Queue) getNextWaiter(owner *account, now time.Time) *waiter {
	if q.isNewestFirst(owner, now) {
		return owner.waiters.Back().Value.(*waiter)
	}
	return owner.getFirstWaiter()
}
