package admission

import (
	"context"
	"time"
)

const (
	// A Controller counts work for at least minControllerExpiry, or twice the median latency. Work that takes longer
	// waits for something else than capacity, such as its caller's function, a lease or a failed shard.
	minControllerExpiry = 250 * time.Millisecond
	maxControllerExpiry = 2 * time.Second
)

// Controller is the entrance of transactions: a Queue whose capacity follows their measured latency. Each Go client and each
// node has one. The excess of an overload thus waits before any work is done for it, and what is admitted runs at nearly its
// usual speed.
type Controller struct {
	Queue
	// The mutex of Queue guards these. hasSample covers the current period.
	limit     limit
	hasSample bool
}

// NewController returns a Controller that admits initialCount requests before it has a measurement. maxDelay is Queue.MaxDelay.
func NewController(name string, initialCount int64, maxDelay time.Duration) *Controller {
	return &Controller{
		Queue: Queue{Name: name, Capacity: initialCount, MaxDelay: maxDelay, HasExpiry: true, MinExpiry: minControllerExpiry, isAdaptive: true},
		limit: limit{initial: float64(initialCount), value: float64(initialCount)},
	}
}

// RecoverWithoutSamples must precede the first use. Only samples raise the limit, and some work never gives one. So a period with
// waiters and no sample undoes the reductions, and shortens the expiry, if isUnloaded reports that
// the admitted work does not wait for the next stage. isUnloaded runs under the mutex, once in each period.
func (c *Controller) RecoverWithoutSamples(isUnloaded func(capacity int64) bool) {
	c.finishPeriod = func() {
		c.MinExpiry = c.getMeasuredExpiry()
		if isUnloaded(c.Capacity) && !c.hasSample && c.waiterCount > 0 {
			c.limit.value, c.limit.medianLatency = max(c.limit.value, c.limit.initial), 0
			c.Capacity, c.MinExpiry = int64(c.limit.value), expiryPeriod
		}
		c.hasSample = false
	}
}

// RecordLatency takes a request that began at startTime and has just been served. Its duration must depend only on the load.
func (c *Controller) RecordLatency(startTime time.Time) { c.addSample(startTime, false) }

// RecordRefusal takes such a request that the next stage has refused for its load.
func (c *Controller) RecordRefusal(startTime time.Time) { c.addSample(startTime, true) }

// RecordTimeout takes such a request whose caller has given up. That says nothing about the load if it was early.
func (c *Controller) RecordTimeout(startTime time.Time) {
	c.mutex.Lock()
	isLate := time.Since(startTime) > c.limit.getTargetLatency()
	c.mutex.Unlock()
	if isLate {
		c.addSample(startTime, true)
	}
}

// RecordOutage undoes the reductions, since the callers that wait should learn soon of an outage that no load causes.
func (c *Controller) RecordOutage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limit.value = max(c.limit.value, c.limit.initial)
	c.applyLimit()
}

func (c *Controller) addSample(startTime time.Time, isLost bool) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasSample = true
	if c.limit.addSample(startTime, now, isLost, c.heldCost, c.waiterCount > 0) {
		c.applyLimit()
	}
}

// getMeasuredExpiry requires the mutex.
func (c *Controller) getMeasuredExpiry() time.Duration {
	return min(max(2*c.limit.medianLatency, minControllerExpiry), maxControllerExpiry)
}

// applyLimit requires the mutex.
func (c *Controller) applyLimit() {
	c.Capacity, c.MinExpiry = int64(c.limit.value), c.getMeasuredExpiry()
	c.dispatchWaiters()
}

// ReleaseAfterCall is Release for work that ran under ctx, and counts it as lost if its caller has given up.
func (c *Controller) ReleaseAfterCall(ctx context.Context, ticket Ticket) {
	if ctx.Err() != nil && ticket.cost > 0 {
		c.mutex.Lock()
		if !c.isExpired(ticket) {
			ticket.flow.recordDeparture(true)
		}
		c.mutex.Unlock()
	}
	c.Release(ticket)
}
