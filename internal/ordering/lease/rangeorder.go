package lease

import (
	"slices"
	"time"
)

// Conflicting requests are granted in their order of arrival. Two exceptions keep a write from waiting for a whole
// queue of slow transactions:
//   - When a lease ends, the shorter kinds that it has blocked go before the next lease of its own kind.
//     After a long hold they also get a cooldown, in which their callers can make further writes.
//   - A request passes a waiter that cannot run anyway, because it waits for a longer kind than that of the request.

// cooldownDivisor is the ratio of a long hold to its cooldown.
const cooldownDivisor = 8

// grantLeases grants every waiting lease that has no blocker. It reports whether the budget has deferred a search for one.
func (q *RangeQueue) grantLeases(now time.Time) (hasDeferred bool) {
	q.step++
	for _, own := range q.holders {
		if !own.isWaiting || own.blocker != nil && own.yieldsAsHolderTo(own.blocker) {
			continue
		}
		if !q.budget.runScan(own.Owner, func() { own.blocker = q.findBlockerOfHolder(own) }) {
			hasDeferred = true
		} else if own.blocker == nil {
			q.recordGrant(own)
		}
	}
	remaining := q.waiters[:0]
	for _, own := range q.waiters {
		if own.blocker == nil || !own.yieldsTo(own.blocker) {
			if !q.budget.runScan(own.Owner, func() { own.blocker = q.findBlocker(own, remaining) }) {
				hasDeferred, own.blocker, remaining = true, nil, append(remaining, own)
				continue
			}
		}
		if own.blocker != nil {
			own.awaitedKind, remaining = max(own.blocker.Kind, own.blocker.awaitedKind), append(remaining, own)
			continue
		}
		own.isHeld, own.grantTime, own.awaitedKind, q.holders = true, now, KindRecord, append(q.holders, own)
		q.holderCount++
		own.holderNumber = q.holderCount
		q.recordGrant(own)
	}
	clear(q.waiters[len(remaining):])
	q.waiters = remaining
	return hasDeferred
}

// recordGrant keeps the expiry of the wait. The term begins with the first renewal, which shows that the caller is present.
func (q *RangeQueue) recordGrant(own *rangeLease) {
	own.isWaiting, own.grantStep, q.effects.Granted = false, q.step, append(q.effects.Granted, own.ID)
}

// yieldsAsHolderTo reports whether the waiting holder l waits for other if they conflict. It passes the later holders
// that wait too, so holders cannot deadlock.
func (l *rangeLease) yieldsAsHolderTo(other *rangeLease) bool {
	return other.isHeld && (other.holderNumber < l.holderNumber || !other.isWaiting)
}

// findBlockerOfHolder returns nil if the waiting holder own can be granted.
func (q *RangeQueue) findBlockerOfHolder(own *rangeLease) *rangeLease {
	for _, other := range q.holders {
		if own.yieldsAsHolderTo(other) && q.budget.hasConflict(own, other) {
			return other
		}
	}
	return nil
}

// yieldsTo reports whether l waits for a holder or earlier waiter if they conflict.
func (l *rangeLease) yieldsTo(other *rangeLease) bool {
	return other.isHeld || other.isCooling && l.Kind >= other.Kind || other.isWaiting && other.awaitedKind <= l.Kind
}

// findBlocker returns nil if own can be granted. A guarded request that can join a group ignores earlierWaiters.
func (q *RangeQueue) findBlocker(own *rangeLease, earlierWaiters []*rangeLease) *rangeLease {
	joinsGroup := false
	for _, holder := range slices.Backward(q.holders) {
		if !q.budget.hasConflict(own, holder) {
			continue
		}
		if holder.grantStep != q.step || !holder.IsGuarded || !own.IsGuarded || own.hasDependency(&holder.RangeRequest) {
			return holder
		}
		joinsGroup = true
	}
	if joinsGroup {
		q.effects.HasGroup = true
		return nil
	}
	for _, ended := range q.cooling {
		if own.Kind >= ended.Kind && q.budget.hasConflict(own, ended) {
			return ended
		}
	}
	for _, waiter := range slices.Backward(earlierWaiters) {
		if own.yieldsTo(waiter) && q.budget.hasConflict(own, waiter) {
			return waiter
		}
	}
	return nil
}

// favorShorterWaiters moves the shorter kinds that the holder ended has blocked ahead of the first other waiter that it has blocked.
func (q *RangeQueue) favorShorterWaiters(ended *rangeLease, now time.Time) {
	isFavored := func(waiter *rangeLease) bool { return waiter.Kind < ended.Kind && q.budget.hasConflict(waiter, ended) }
	if ended.Kind == KindRecord || !slices.ContainsFunc(q.waiters, isFavored) {
		return
	}
	if hold := now.Sub(ended.grantTime); hold > DefaultTerm {
		ended.isCooling, ended.expiryTime, q.cooling = true, now.Add(hold/cooldownDivisor), append(q.cooling, ended)
	}
	firstIndex := slices.IndexFunc(q.waiters, func(waiter *rangeLease) bool { return waiter.Kind >= ended.Kind && q.budget.hasConflict(waiter, ended) })
	if firstIndex < 0 {
		return
	}
	ahead, behind := q.waiters[:firstIndex], make([]*rangeLease, 0, len(q.waiters)-firstIndex)
	for _, waiter := range q.waiters[firstIndex:] {
		if isFavored(waiter) {
			waiter.blocker, ahead = nil, append(ahead, waiter)
		} else {
			behind = append(behind, waiter)
		}
	}
	copy(q.waiters[len(ahead):], behind)
}
