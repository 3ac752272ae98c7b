package hedge

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// Each success earns 1/successesPerAttempt of an attempt, and so does each idleEarningInterval.
	successesPerAttempt  = 20
	idleEarningInterval  = time.Millisecond
	maxSavedAttemptCount = 200
)

// Budget bounds the attempts that a caller adds to a busy cluster. The zero value is full.
type Budget struct {
	// debt is in successes. Concurrent calls may take it slightly below 0.
	debt atomic.Int64

	mutex      sync.Mutex
	earnedTime time.Time
}

// RecordSuccess takes any call that has succeeded.
func (b *Budget) RecordSuccess() { b.reduceDebt(1) }

// RefundAttempt takes a retry that has succeeded, and so wasted nothing. The backlog of an outage thus drains at the speed of the cluster.
func (b *Budget) RefundAttempt() { b.reduceDebt(successesPerAttempt) }

func (b *Budget) reduceDebt(successCount int64) {
	if debt := b.debt.Load(); debt > 0 {
		b.debt.Add(-min(successCount, debt))
	}
}

// TakeAttempt reports whether the budget had an attempt left.
func (b *Budget) TakeAttempt() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if earned := int64(time.Since(b.earnedTime) / idleEarningInterval); earned > 0 {
		b.earnedTime = time.Now()
		b.reduceDebt(earned)
	}
	if b.debt.Load() >= maxSavedAttemptCount*successesPerAttempt {
		return false
	}
	b.debt.Add(successesPerAttempt)
	return true
}
