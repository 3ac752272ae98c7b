package turn

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// Locks that overlap in time and in their prefixes form one lock period, which ends within MaxLockHold.
// Otherwise a sequence of locks could block a writer indefinitely.
const (
	// joinWindow is the age of a period after which a new lock waits for its end.
	joinWindow = time.Second
	// A period of at least MaxHold may have refused writers. A new lock waits for cooldownDuration after it, so
	// that their retries commit.
	cooldownDuration = time.Second
	// cooldownSkew is how much earlier a cooldown may end on the node that requests a lock than on this one.
	cooldownSkew = 250 * time.Millisecond
	// A lock with a hold of at most maxShortHold ends before a writer is refused. It waits for no cooldown and no barrier,
	// after which it would lose to the longer locks.
	maxShortHold = MaxHold * 3 / 4
)

// ListPrecedingLocks returns the locks and barriers, with their cooldowns, that request should wait for.
// AddLock before their end gives it only the rest of their MaxLockHold.
func (t *LockTable) ListPrecedingLocks(request LockRequest) (precedingLocks WaitSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for lock := range t.periodMembers {
		isClosed := time.Since(lock.periodStartTime) > joinWindow
		mustWait, ended := isClosed, lock.cooldownEnded
		if request.Hold <= maxShortHold {
			mustWait, ended = lock.releaseTime.IsZero() && (isClosed || lock.Hold > maxShortHold), lock.released
		}
		if mustWait && hasOverlap(lock.Prefixes, request.Prefixes) {
			precedingLocks = append(precedingLocks, ended)
		}
	}
	for b := range t.barriers {
		if request.Hold > maxShortHold && b.memberPrincipals[request.Principal] && hasOverlap(b.prefixes, request.Prefixes) {
			precedingLocks = append(precedingLocks, b.ended)
		}
	}
	return precedingLocks
}

// findPeriodStart returns the start of the oldest period that overlaps request, or now. It requires t.mutex.
func (t *LockTable) findPeriodStart(request LockRequest, now time.Time) time.Time {
	startTime := now
	for lock := range t.periodMembers {
		isCurrent := lock.releaseTime.IsZero() || request.Hold > maxShortHold && now.Sub(lock.releaseTime) < cooldownDuration-cooldownSkew
		if isCurrent && lock.periodStartTime.Before(startTime) && hasOverlap(lock.Prefixes, request.Prefixes) {
			startTime = lock.periodStartTime
		}
	}
	return startTime
}

// startCooldown removes a released lock from its period, at once if that was short. It requires t.mutex.
func (t *LockTable) startCooldown(lock *prefixLock) {
	endCooldown := func() {
		delete(t.periodMembers, lock)
		t.memory.Release(lock.reservation)
		close(lock.cooldownEnded)
		t.leaveBarriers(lock)
	}
	if lock.releaseTime = time.Now(); lock.releaseTime.Sub(lock.periodStartTime) < MaxHold {
		endCooldown()
		return
	}
	time.AfterFunc(cooldownDuration, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		endCooldown()
	})
}

// hasOverlap takes two sorted lists of prefixes.
func hasOverlap(first, second []string) bool {
	return slices.ContainsFunc(first, func(prefix string) bool { return hasKeyWithPrefix(second, prefix) }) ||
		slices.ContainsFunc(second, func(prefix string) bool { return hasKeyWithPrefix(first, prefix) })
}

func hasKeyWithPrefix(sortedKeys []string, prefix string) bool {
	index, _ := slices.BinarySearch(sortedKeys, prefix)
	return index < len(sortedKeys) && keyspace.MatchesPrefix(sortedKeys[index], prefix)
}
