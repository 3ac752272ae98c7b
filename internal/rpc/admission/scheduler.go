package admission

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	schedulerPeriod = 200 * time.Millisecond
	// A share may save burstDuration of its limit, and owe its longest delay of it.
	burstDuration = 50 * time.Millisecond
	maxSmallDelay = 2 * time.Second
	maxBulkDelay  = 5 * time.Second
	// minSchedulerSleep lets the cheapest requests leave in groups, which share timers and packets.
	minSchedulerSleep = time.Millisecond
	// maxLatencySample bounds the weight of a request that waited for a turn or a failed node.
	maxLatencySample = 100 * time.Millisecond
	// A share whose mean rate falls below idleRate is forgotten.
	idleRate = 1e-4
)

// Class is the kind of a request.
type Class uint8

// The Scheduler protects the latency of the first two classes.
const (
	ClassRead Class = iota
	ClassCommit
	// ClassOther is a small request whose latency says little about the node's load, such as a search or a watch.
	ClassOther
	// ClassBulk is a large transfer or commit. It does not delay the small requests of its principal.
	ClassBulk
)

// Request describes a request to the Scheduler.
type Request struct {
	Flow  Flow
	Class Class
	// MinCost is the part of the cost that is known beforehand.
	MinCost time.Duration
	// HasTurn marks a step of a folder transaction.
	HasTurn bool
	// IsContinuation marks a request that ends or renews earlier work. It waits only while its share is far in debt.
	IsContinuation bool
	// IsCostlyToRepeat admits the request after the longest delay, instead of refusing it.
	IsCostlyToRepeat bool
	// IsTransfer marks a ClassBulk request that only moves body bytes. Unlike the ordered apply of a
	// large commit, that work can run on idle processors.
	IsTransfer bool
}

// Scheduler divides the work that a node's requests cause, on all nodes and of every resource, between
// principals. It delays a principal whose load has grown for as long as that slows the small requests of
// the others more than it adds to the node's work. A principal that is alone is never delayed.
type Scheduler struct {
	mutex         sync.Mutex
	table         shareTable
	buckets       map[shareKey]*bucket
	periodStart   time.Time
	reference     []shareSample
	referenceTime time.Time
	usage         Usage
}

// bucket is the token bucket that enforces the limit of a share.
type bucket struct {
	share
	// balance is the unspent cost at refillTime. A request may start unless it is negative.
	balance    time.Duration
	refillTime time.Time
	// lastStartTime is when the latest request started.
	lastStartTime time.Time
	// meanCost is charged at the start of a request, since most costs are known only at its end.
	meanCost time.Duration
	maxDelay time.Duration
	// head is held by the first waiter. The others wait for it in order of arrival.
	head                      chan struct{}
	waiterCount, runningCount int
	// costlyWaiterCount counts the waiters with IsCostlyToRepeat.
	costlyWaiterCount int
}

// Grant is a started request. Its owner passes it to FinishRequest once.
type Grant struct {
	bucket      *bucket
	class       Class
	chargedCost time.Duration
	// StartTime is the end of the wait.
	StartTime time.Time
}

// NewScheduler returns the Scheduler of a node with processorCount processors.
func NewScheduler(processorCount int) *Scheduler {
	return &Scheduler{
		table:   shareTable{processorCount: processorCount, shares: map[shareKey]*share{}},
		buckets: map[shareKey]*bucket{}, periodStart: time.Now(),
	}
}

// GetUsage returns the current usage.
func (s *Scheduler) GetUsage() Usage {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.usage
}

// StartRequest waits until request may run. Its errors are Overloaded and that of ctx.
func (s *Scheduler) StartRequest(ctx context.Context, request Request) (Grant, error) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.finishPeriodsIfDue(now)
	b := s.findOrAddBucket(shareKey{principal: request.Flow.principal, isBulk: request.Class == ClassBulk, isTransfer: request.IsTransfer})
	if b.computeDelay(now, request) > 0 || b.waiterCount > 0 && !request.IsContinuation {
		if err := s.waitForBalance(ctx, b, request); err != nil {
			return Grant{}, err
		}
		now = time.Now()
	}
	b.runningCount, b.lastStartTime = b.runningCount+1, now
	chargedCost := max(b.meanCost, request.MinCost)
	b.balance -= chargedCost
	b.usage.tenantMask |= 1 << (request.Flow.prefix % 64)
	if request.HasTurn {
		b.usage.turnCount++
	}
	return Grant{bucket: b, class: request.Class, chargedCost: chargedCost, StartTime: now}, nil
}

// FinishRequest charges cost, which estimates the processor time that the request causes on all nodes.
func (s *Scheduler) FinishRequest(grant Grant, latency, cost time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	b := grant.bucket
	b.runningCount--
	b.balance -= cost - grant.chargedCost
	b.usage.cost += cost
	b.meanCost += (cost - b.meanCost) / 4
	if grant.class != ClassBulk {
		b.usage.latencies[grant.class].count++
	}
	if grant.class < ClassOther {
		b.usage.latencies[grant.class].seconds += min(latency, maxLatencySample).Seconds()
	}
}

// The remaining methods require s.mutex.

func (s *Scheduler) findOrAddBucket(key shareKey) *bucket {
	b := s.buckets[key]
	if b == nil {
		b = &bucket{share: share{shareKey: key}, meanCost: 200 * time.Microsecond, maxDelay: maxSmallDelay, head: make(chan struct{}, 1)}
		if key.isBulk {
			b.meanCost, b.maxDelay = 20*time.Millisecond, maxBulkDelay
		}
		s.buckets[key] = b
		s.table.addShare(&b.share)
	}
	return b
}

// computeDelay refills b, and returns the time until its balance admits request.
func (b *bucket) computeDelay(now time.Time, request Request) time.Duration {
	scale := func(duration time.Duration) time.Duration { return time.Duration(b.limit * float64(duration)) }
	if elapsed := now.Sub(b.refillTime); elapsed > 0 {
		b.balance, b.refillTime = b.balance+scale(min(elapsed, 2*b.maxDelay)), now
	}
	if b.balance = min(max(b.balance, -scale(b.maxDelay)), scale(burstDuration)); !b.isLimited {
		b.balance = scale(burstDuration)
	}
	delay := time.Duration(float64(-b.balance) / b.limit)
	if request.IsContinuation {
		delay -= b.maxDelay / 2
	}
	return delay
}

// waitForBalance releases s.mutex while it waits. The first waiter is never refused, so a share always progresses.
func (s *Scheduler) waitForBalance(ctx context.Context, b *bucket, request Request) error {
	b.waiterCount++
	s.usage.WaiterCount++
	defer func() { b.waiterCount, s.usage.WaiterCount = b.waiterCount-1, s.usage.WaiterCount-1 }()
	if request.IsCostlyToRepeat {
		b.costlyWaiterCount++
		defer func() { b.costlyWaiterCount-- }()
	}
	timer, deadline, isFirst := time.NewTimer(b.maxDelay), time.Now().Add(b.maxDelay), false
	defer timer.Stop()
	s.mutex.Unlock()
	select {
	case b.head <- struct{}{}:
		isFirst = true
		defer func() { <-b.head }()
	case <-timer.C:
	case <-ctx.Done():
	}
	if !request.IsCostlyToRepeat {
		deadline = time.Now().Add(b.maxDelay)
	}
	for s.mutex.Lock(); isFirst && ctx.Err() == nil; s.mutex.Lock() {
		now := time.Now()
		b.usage.isDelayed = true
		s.finishPeriodsIfDue(now)
		delay := min(b.computeDelay(now, request), deadline.Sub(now))
		if request.IsCostlyToRepeat {
			// Waiters that arrived together would otherwise all start at their deadline, and stall the others for the sum of their costs.
			delay = min(delay, b.maxDelay/time.Duration(b.costlyWaiterCount)-now.Sub(b.lastStartTime))
		}
		if delay <= 0 {
			return nil
		}
		timer.Reset(min(max(delay, minSchedulerSleep), schedulerPeriod/2))
		s.mutex.Unlock()
		select {
		case <-timer.C:
		case <-ctx.Done():
		}
	}
	if ctx.Err() != nil || request.IsCostlyToRepeat {
		return ctx.Err()
	}
	s.usage.RefusalCount++
	return errcode.New(errcode.Overloaded, "the caller's requests exceed its share of the node, and waited for %v; retry later", b.maxDelay)
}

func (s *Scheduler) finishPeriodsIfDue(now time.Time) {
	elapsed := now.Sub(s.periodStart)
	if elapsed < schedulerPeriod {
		return
	}
	// The periods after the first had no request, and only age the averages.
	periodCount := min(1+int(elapsed/time.Second), restartPeriodCount)
	s.addReferenceLoad(now)
	for range periodCount {
		s.table.finishPeriod(elapsed.Seconds() / float64(periodCount))
		for key, b := range s.buckets {
			if b.meanRate < idleRate && b.runningCount+b.waiterCount == 0 {
				delete(s.buckets, key)
				delete(s.table.shares, key)
			}
		}
	}
	s.periodStart = now
}
