// Package admission keeps an overloaded gateway or client at full goodput.
//
// An optimistic transaction conflicts more the longer it runs, and each conflict adds a retry to the
// load. Excess work must therefore wait before it takes a snapshot, not after.
package admission

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// Work stops counting as active after one to two activityPeriods, so that work which waits for one
// failed shard, or for a slow caller, cannot keep out the rest.
const activityPeriod = 50 * time.Millisecond

// Queue limits the work that is active at once. Its exported fields are set before its first use.
type Queue struct {
	MaxActiveCount int
	// MaxQueuedCount and MaxDelay bound the waiting work. 0 is no bound.
	MaxQueuedCount int
	MaxDelay       time.Duration

	mutex sync.Mutex
	// activeCounts[period%2] counts the work admitted since periodStart, and the other element that
	// of the period before.
	period       uint64
	periodStart  time.Time
	activeCounts [2]int
	waiters      []waiter
	timer        *time.Timer
}

// Ticket is the period in which work was admitted.
type Ticket uint64

// refusedTicket tells a waiter that it has waited too long.
const refusedTicket = ^Ticket(0)

type waiter struct {
	ctx      context.Context
	queuedAt time.Time
	admitted chan Ticket
}

// AdmitAtOnce counts work that must not wait. The caller passes the ticket to Release.
func (q *Queue) AdmitAtOnce() Ticket {
	now := time.Now()
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.dispatchWaiters(now)
	return q.issueTicket()
}

// WaitForAdmission admits work in order of arrival. Unless it fails with Overloaded or the error of
// ctx, the caller passes the ticket to Release.
func (q *Queue) WaitForAdmission(ctx context.Context) (Ticket, error) {
	now := time.Now()
	q.mutex.Lock()
	q.dispatchWaiters(now)
	if len(q.waiters) == 0 && q.hasCapacity() {
		defer q.mutex.Unlock()
		return q.issueTicket(), nil
	}
	if q.MaxQueuedCount > 0 && len(q.waiters) >= q.MaxQueuedCount {
		q.mutex.Unlock()
		return 0, errcode.New(errcode.Overloaded, "%d requests are queued; retry later", q.MaxQueuedCount)
	}
	admitted := make(chan Ticket, 1)
	q.waiters = append(q.waiters, waiter{ctx: ctx, queuedAt: now, admitted: admitted})
	q.setTimer()
	q.mutex.Unlock()
	select {
	case ticket := <-admitted:
		if ticket == refusedTicket {
			return 0, errcode.New(errcode.Overloaded, "the request was queued for %v; retry later", q.MaxDelay)
		}
		return ticket, nil
	case <-ctx.Done():
		// A ticket that was issued just now expires by itself.
		return 0, ctx.Err()
	}
}

// Release ends admitted work.
func (q *Queue) Release(ticket Ticket) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.period-uint64(ticket) < 2 {
		q.activeCounts[ticket%2]--
	}
	if len(q.waiters) > 0 {
		q.dispatchWaiters(time.Now())
	}
}

func (q *Queue) hasCapacity() bool { return q.activeCounts[0]+q.activeCounts[1] < q.MaxActiveCount }

func (q *Queue) issueTicket() Ticket {
	q.activeCounts[q.period%2]++
	return Ticket(q.period)
}

// dispatchWaiters starts a new period if one is due, and then admits or refuses waiters.
func (q *Queue) dispatchWaiters(now time.Time) {
	if now.Sub(q.periodStart) >= activityPeriod {
		q.period, q.periodStart = q.period+1, now
		q.activeCounts[q.period%2] = 0
	}
	for ; len(q.waiters) > 0; q.waiters = q.waiters[1:] {
		switch oldest := q.waiters[0]; {
		case oldest.ctx.Err() != nil:
		case q.hasCapacity():
			oldest.admitted <- q.issueTicket()
		case q.MaxDelay > 0 && now.Sub(oldest.queuedAt) >= q.MaxDelay:
			oldest.admitted <- refusedTicket
		default:
			return
		}
	}
}

// setTimer keeps the queue moving while no work begins or ends.
func (q *Queue) setTimer() {
	if q.timer != nil || len(q.waiters) == 0 {
		return
	}
	q.timer = time.AfterFunc(activityPeriod, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.timer = nil
		q.dispatchWaiters(time.Now())
		q.setTimer()
	})
}
