package lease

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// endedSlotCount is the size of RangeQueue.ended. An id that is overwritten early can cost one unused term.
const endedSlotCount = 4093

type rangeLease struct {
	RangeRequest
	// A holder waits again if its record writes into the lease of another. It keeps its protection meanwhile.
	isHeld, isWaiting     bool
	isCooling             bool
	grantTime, expiryTime time.Time
	// grantStep is the RangeQueue.step of the latest grant.
	grantStep uint64
	// holderNumber ascends in RangeQueue.holders.
	holderNumber uint64
	// blocker is one lease that the waiter conflicts with and waits for.
	blocker *rangeLease
	// awaitedKind is the longest Kind in the chain of blockers.
	awaitedKind Kind
}

// RangeEffects is the result of RangeQueue.Advance.
type RangeEffects struct {
	// Granted and Ended list the leases whose state has changed. An id in both has ended first.
	Granted, Ended []ID
	// HasGroup reports that guarded leases among Granted write a common key.
	HasGroup bool
	// NextExpiry is when Advance is due again, or zero for an empty queue.
	NextExpiry time.Time
}

// RangeQueue holds the leases of one leader. The caller reports events, and then calls Advance. The zero value is empty.
type RangeQueue struct {
	leases map[ID]*rangeLease
	// holders is in the order of their grants, and waiters in the order in which they are served.
	holders, waiters []*rangeLease
	// cooling holds the ended leases that still delay the next one of their kind.
	cooling []*rangeLease
	// protected covers what the holders protect, and what staleCount former holders did.
	protected  keyspace.RangeSet
	staleCount int
	// ended is a direct-mapped set of recent leases, which a delayed renewal must not register again.
	ended [endedSlotCount]ID
	step  uint64
	// holderCount includes the former holders.
	holderCount uint64
	budget      stepBudget
	effects     RangeEffects
}

// HasEnded reports whether the lease id has ended recently.
func (q *RangeQueue) HasEnded(id ID) bool {
	return q.leases[id] == nil && q.ended[id%endedSlotCount] == id
}

// AddRequest queues request, and reports whether a new wait has begun. A repeated request keeps its position, and adds
// its Writes to the earlier ones. A waiter expires one term after waitEndTime.
func (q *RangeQueue) AddRequest(request RangeRequest, waitEndTime time.Time) (isNewWait bool) {
	own := q.leases[request.ID]
	wasWaiting := own != nil && own.isWaiting
	switch {
	case own == nil:
		if q.leases == nil {
			q.leases = map[ID]*rangeLease{}
		}
		own = &rangeLease{RangeRequest: request, isWaiting: true}
		q.leases[own.ID], q.waiters = own, append(q.waiters, own)
	case !own.Writes.CoversSet(request.Writes):
		own.Writes, own.isWaiting = SummarizeLeaseRanges(own.Writes.Union(request.Writes)), true
	}
	if own.isWaiting {
		own.setExpiry(waitEndTime.Add(own.Term))
	}
	return own.isWaiting && !wasWaiting
}

// RenewLease makes the lease id expire one term after now. It ignores an unknown id, and shortens no wait.
func (q *RangeQueue) RenewLease(id ID, now time.Time) {
	if own := q.leases[id]; own != nil && (!own.isWaiting || now.Add(own.Term).After(own.expiryTime)) {
		own.setExpiry(now.Add(own.Term))
	}
}

func (l *rangeLease) setExpiry(expiryTime time.Time) {
	if l.expiryTime = expiryTime; l.isHeld && expiryTime.Sub(l.grantTime) > MaxHold {
		l.expiryTime = l.grantTime.Add(MaxHold)
	}
}

// EndLease removes the holder or waiter id. It ignores an unknown id.
func (q *RangeQueue) EndLease(id ID, now time.Time) {
	own := q.leases[id]
	if own == nil {
		return
	}
	delete(q.leases, id)
	q.ended[id%endedSlotCount], q.effects.Ended = id, append(q.effects.Ended, id)
	isOwn := func(other *rangeLease) bool { return other == own }
	if own.isHeld {
		q.holders, q.staleCount = slices.DeleteFunc(q.holders, isOwn), q.staleCount+1
		// Without the budget for this, the waiters keep their order of arrival.
		q.budget.runScan(own.Owner, func() { q.favorShorterWaiters(own, now) })
	} else {
		q.waiters = slices.DeleteFunc(q.waiters, isOwn)
	}
	own.isHeld, own.isWaiting, own.blocker = false, false, nil
}

// Advance ends the leases that have expired at now, grants those that nothing blocks, and returns the changes since the previous call.
func (q *RangeQueue) Advance(now time.Time) RangeEffects {
	q.cooling = slices.DeleteFunc(q.cooling, func(ended *rangeLease) bool {
		ended.isCooling = ended.expiryTime.After(now)
		return !ended.isCooling
	})
	var expired []ID
	for own := range q.listLeases {
		if !own.expiryTime.After(now) {
			expired = append(expired, own.ID)
		}
	}
	for _, id := range expired {
		q.EndLease(id, now)
	}
	if q.grantLeases(now) {
		q.effects.NextExpiry = now
	}
	q.budget.resetCounts()
	q.updateProtected()
	effects := q.effects
	for own := range q.listLeases {
		if effects.NextExpiry.IsZero() || own.expiryTime.Before(effects.NextExpiry) {
			effects.NextExpiry = own.expiryTime
		}
	}
	q.effects = RangeEffects{}
	return effects
}

// TakeEnded returns and removes the part of the next RangeEffects.Ended that is already known.
func (q *RangeQueue) TakeEnded() (ids []ID) {
	ids, q.effects.Ended = q.effects.Ended, nil
	return ids
}

func (q *RangeQueue) listLeases(yield func(*rangeLease) bool) {
	for _, leases := range [][]*rangeLease{q.holders, q.waiters, q.cooling} {
		for _, own := range leases {
			if !yield(own) {
				return
			}
		}
	}
}

// updateProtected adds the new grants to q.protected, or rebuilds it once most of its leases have ended.
func (q *RangeQueue) updateProtected() {
	isRebuilt := q.staleCount > len(q.holders)
	if isRebuilt {
		q.protected, q.staleCount = nil, 0
	}
	var added []keyspace.Range
	for _, holder := range q.holders {
		if isRebuilt || holder.grantStep == q.step {
			if added = append(added, holder.Protected...); holder.IsGuarded {
				added = append(added, holder.Writes...)
			}
		}
	}
	if len(added) > 0 {
		q.protected = q.protected.Union(keyspace.NewRangeSet(added...))
	}
}
