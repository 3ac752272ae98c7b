package gateway

import (
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/errcode"
)

const (
	// maxActiveRequests is the number of reads and commits in progress at which new reads queue.
	maxActiveRequests = 256
	// A request stops counting as active after one to two activityPeriods, so that requests that
	// wait for one failed shard cannot keep out those for the others.
	activityPeriod = 50 * time.Millisecond
	maxQueuedReads = 4096
	maxQueueDelay  = 500 * time.Millisecond
)

// scheduler keeps an overloaded gateway at full goodput. An optimistic transaction conflicts more
// the longer it runs, so excess load must wait before it takes a snapshot, not after. Reads that
// take a fresh snapshot therefore queue, and everything else is admitted at once and only counted.
type scheduler struct {
	mutex sync.Mutex
	// activeCounts[period%2] counts the requests admitted since periodStart, and the other element
	// those of the period before.
	period       uint64
	periodStart  time.Time
	activeCounts [2]int
	queue        []queuedRead
	isTimerSet   bool
}

// ticket is the period in which a request was admitted.
type ticket uint64

// refusedTicket tells a queued read that it has waited too long.
const refusedTicket = ^ticket(0)

type queuedRead struct {
	queuedAt time.Time
	admitted chan ticket
}

// beginRequest admits a request, after a wait if mayQueue is set. Unless it returns Overloaded,
// the caller must pass the ticket to endRequest.
func (s *scheduler) beginRequest(mayQueue bool) (ticket, error) {
	now := time.Now()
	s.mutex.Lock()
	s.dispatchQueue(now)
	if !mayQueue || len(s.queue) == 0 && s.hasCapacity() {
		defer s.mutex.Unlock()
		return s.issueTicket(), nil
	}
	if len(s.queue) >= maxQueuedReads {
		s.mutex.Unlock()
		return 0, errcode.New(errcode.Overloaded, "%d reads are queued at the gateway; retry later", maxQueuedReads)
	}
	admitted := make(chan ticket, 1)
	s.queue = append(s.queue, queuedRead{queuedAt: now, admitted: admitted})
	s.setTimer()
	s.mutex.Unlock()
	if issued := <-admitted; issued != refusedTicket {
		return issued, nil
	}
	return 0, errcode.New(errcode.Overloaded, "the read was queued at the gateway for %v; retry later", maxQueueDelay)
}

func (s *scheduler) endRequest(issued ticket) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.period-uint64(issued) < 2 {
		s.activeCounts[issued%2]--
	}
	if len(s.queue) > 0 {
		s.dispatchQueue(time.Now())
	}
}

func (s *scheduler) hasCapacity() bool {
	return s.activeCounts[0]+s.activeCounts[1] < maxActiveRequests
}

func (s *scheduler) issueTicket() ticket {
	s.activeCounts[s.period%2]++
	return ticket(s.period)
}

// dispatchQueue starts a new period if one is due, and then admits or refuses queued reads.
func (s *scheduler) dispatchQueue(now time.Time) {
	if now.Sub(s.periodStart) >= activityPeriod {
		s.period, s.periodStart = s.period+1, now
		s.activeCounts[s.period%2] = 0
	}
	for ; len(s.queue) > 0; s.queue = s.queue[1:] {
		switch oldest := s.queue[0]; {
		case s.hasCapacity():
			oldest.admitted <- s.issueTicket()
		case now.Sub(oldest.queuedAt) >= maxQueueDelay:
			oldest.admitted <- refusedTicket
		default:
			return
		}
	}
}

// setTimer keeps the queue moving while no request begins or ends.
func (s *scheduler) setTimer() {
	if s.isTimerSet || len(s.queue) == 0 {
		return
	}
	s.isTimerSet = true
	time.AfterFunc(activityPeriod, func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.isTimerSet = false
		s.dispatchQueue(time.Now())
		s.setTimer()
	})
}
