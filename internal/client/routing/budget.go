package routing

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each success earns 1/successesPerRetry of a retry, and so does each idleEarningInterval.
	successesPerRetry   = 20
	idleEarningInterval = 500 * time.Microsecond
	maxSavedRetryCount  = 500
)

// retryBudget bounds the attempts that a client adds to a busy cluster: retries after overloaded, and
// hedges of a gateway that may only be busy. Failovers need none. The zero value is full.
// Each node has one as well, or the successes at all others would pay for retries at one saturated node.
type retryBudget struct {
	// debt is in successes.
	debt atomic.Int64

	mutex      sync.Mutex
	earnedTime time.Time
}

func (b *retryBudget) recordSuccess() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// takeRetry reports whether the budget had an attempt left.
func (b *retryBudget) takeRetry() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if earned := int64(time.Since(b.earnedTime) / idleEarningInterval); earned > 0 {
		b.earnedTime = time.Now()
		b.debt.Add(-min(earned, b.debt.Load()))
	}
	if b.debt.Load() >= maxSavedRetryCount*successesPerRetry {
		return false
	}
	b.debt.Add(successesPerRetry)
	return true
}

// takeRetry charges both the budget of a node and that of the client, or neither.
func (r *Router) takeRetry(nodeBudget *retryBudget) bool {
	if !nodeBudget.takeRetry() {
		return false
	}
	isTaken := r.budget.takeRetry()
	if !isTaken {
		nodeBudget.debt.Add(-successesPerRetry)
	}
	return isTaken
}
