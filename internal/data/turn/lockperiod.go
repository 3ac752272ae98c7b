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
)

// ListPrecedingLocks returns the locks, with their cooldowns, that a new lock of sortedPrefixes should wait for.
// AddLock before their end gives it only the rest of their period.
func (t *LockTable) ListPrecedingLocks(sortedPrefixes []string) (precedingLocks WaitSet) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for lock := range t.periodMembers {
		if time.Since(lock.periodStartTime) > joinWindow && lock.overlapsPrefixes(sortedPrefixes) {
			precedingLocks = append(precedingLocks, lock.cooldownEnded)
		}
	}
	return precedingLocks
}

// findPeriodStart returns the start of the oldest period that overlaps sortedPrefixes, or now. It requires t.mutex.
func (t *LockTable) findPeriodStart(sortedPrefixes []string, now time.Time) time.Time {
	startTime := now
	for lock := range t.periodMembers {
		isCurrent := lock.releaseTime.IsZero() || now.Sub(lock.releaseTime) < cooldownDuration-cooldownSkew
		if isCurrent && lock.periodStartTime.Before(startTime) && lock.overlapsPrefixes(sortedPrefixes) {
			startTime = lock.periodStartTime
		}
	}
	return startTime
}

// startCooldown removes a released lock from its period, at once if that was short. It requires t.mutex.
func (t *LockTable) startCooldown(lock *prefixLock) {
	endCooldown := func() {
		delete(t.periodMembers, lock)
		close(lock.cooldownEnded)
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

func (r *LockRequest) overlapsPrefixes(sortedPrefixes []string) bool {
	return slices.ContainsFunc(r.Prefixes, func(prefix string) bool { return hasKeyWithPrefix(sortedPrefixes, prefix) }) ||
		slices.ContainsFunc(sortedPrefixes, func(prefix string) bool { return hasKeyWithPrefix(r.Prefixes, prefix) })
}

func hasKeyWithPrefix(sortedKeys []string, prefix string) bool {
	index, _ := slices.BinarySearch(sortedKeys, prefix)
	return index < len(sortedKeys) && keyspace.MatchesPrefix(sortedKeys[index], prefix)
}
