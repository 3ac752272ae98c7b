package transport

import (
	"context"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// A request stays queued after its call is abandoned, so the queues to slow peers grow without any caller's charge.
// Once those of one lane exceed their shared budget, each connection takes requests only while its own queue is short.
// No request waits for the queue of another peer.

const (
	// The queued requests of each lane share the node's memory divided by queueMemoryDivisor.
	queueMemoryDivisor = 32
	// Above that, a call waits while its queue has overBudgetCallBytes, and a one-way request fails at overBudgetOneWayBytes.
	overBudgetCallBytes   = 256 << 10
	overBudgetOneWayBytes = 2 << 20
	// Above oneWayBudgetFactor times the budget, a one-way request already fails at overBudgetCallBytes.
	oneWayBudgetFactor = 4
)

// sharedQueueBudget counts the queued bytes of the open connections of one lane of a Pool.
type sharedQueueBudget struct {
	capacity    int64
	queuedBytes atomic.Int64
}

// newSharedQueueBudgets returns no budget if memoryBytes is 0, and none for LaneConsensus, whose messages Raft bounds.
func newSharedQueueBudgets(memoryBytes int64) (budgets [laneCount]*sharedQueueBudget) {
	for lane := range laneCount {
		if memoryBytes > 0 && lane != LaneConsensus {
			budgets[lane] = &sharedQueueBudget{capacity: memoryBytes / queueMemoryDivisor}
		}
	}
	return budgets
}

// addBytes allows a nil budget.
func (b *sharedQueueBudget) addBytes(difference int) {
	if b != nil {
		b.queuedBytes.Add(int64(difference))
	}
}

// isExceeded allows a nil budget.
func (b *sharedQueueBudget) isExceeded() bool { return b != nil && b.queuedBytes.Load() > b.capacity }

// checkOneWayLimit returns Overloaded if the shared budget allows no further one-way request.
func (q *sendQueue) checkOneWayLimit() error {
	if !q.sharedBudget.isExceeded() {
		return nil
	}
	maxBytes := overBudgetOneWayBytes
	if q.sharedBudget.queuedBytes.Load() > oneWayBudgetFactor*q.sharedBudget.capacity {
		maxBytes = overBudgetCallBytes
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes < maxBytes || q.isClosed {
		return nil
	}
	return errcode.New(errcode.Overloaded, "%d bytes are queued on the connection, and over %d for all nodes", q.queuedBytes, q.sharedBudget.capacity)
}

// runWhenShort runs enqueue once the queue is closed or has less than overBudgetCallBytes, in order of arrival.
func (q *sendQueue) runWhenShort(ctx context.Context, enqueue func() error) error {
	select {
	case q.firstWaiter <- struct{}{}:
		defer func() { <-q.firstWaiter }()
	case <-ctx.Done():
		return ctx.Err()
	}
	defer context.AfterFunc(ctx, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.hasRoom.Broadcast()
	})()
	q.mutex.Lock()
	for q.queuedBytes >= overBudgetCallBytes && !q.isClosed && ctx.Err() == nil {
		q.hasRoom.Wait()
	}
	q.mutex.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return enqueue()
}
