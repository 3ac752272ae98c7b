package turn

import (
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// maxBarrierPrefixCount bounds the result of SummarizeKeys.
const maxBarrierPrefixCount = 256

// barrier stands for a commit or a lock request that waits for locks and spans more than one of them. Their periods
// are independent, so no moment might come at which all are free. Every lock that overlaps a barrier becomes its
// member, and ends within MaxLockHold of startTime. A barrier blocks no commit.
type barrier struct {
	principal string
	// prefixes is sorted.
	prefixes  []string
	startTime time.Time
	// memberPrincipals holds the principals whose new locks wait for ended. Others are not delayed by foreign locks.
	memberPrincipals map[string]bool
	// memberCount counts the members until the end of their cooldown, and heldCount until their release.
	memberCount, heldCount int
	ended                  chan struct{}
	reservation            admission.Ticket
}

func (b *barrier) addMember(lock *prefixLock) {
	b.memberCount, b.heldCount, b.memberPrincipals[lock.Principal] = b.memberCount+1, b.heldCount+1, true
	lock.barriers = append(lock.barriers, b)
}

// AddBarrier records a waiter of principal for sortedPrefixes. It ignores one that overlaps no lock, one that a single lock
// or barrier covers, and one that would give the barriers of principal over MaxLockedPrefixCount prefixes
// or exceed its share of maxLockTableBytes.
func (t *LockTable) AddBarrier(principal string, sortedPrefixes []string) (isAdded bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	prefixCount := len(sortedPrefixes)
	for other := range t.barriers {
		if other.heldCount > 0 && coversAllKeys(other.prefixes, sortedPrefixes) {
			return false
		}
		if other.principal == principal {
			prefixCount += len(other.prefixes)
		}
	}
	var members []*prefixLock
	for _, lock := range t.locks {
		if coversAllKeys(lock.Prefixes, sortedPrefixes) {
			return false
		}
		if hasOverlap(lock.Prefixes, sortedPrefixes) {
			members = append(members, lock)
		}
	}
	if len(members) == 0 || prefixCount > MaxLockedPrefixCount {
		return false
	}
	prefixes, reservation, err := t.reserveMemory(principal, sortedPrefixes, len(members))
	if err != nil {
		return false
	}
	added := &barrier{
		principal: principal, prefixes: prefixes, startTime: time.Now(), memberPrincipals: map[string]bool{}, ended: make(chan struct{}), reservation: reservation,
	}
	for _, lock := range members {
		added.addMember(lock)
	}
	t.barriers[added] = struct{}{}
	return true
}

// listOpenBarriers returns the barriers that a new lock of sortedPrefixes joins. It requires t.mutex.
func (t *LockTable) listOpenBarriers(sortedPrefixes []string) (barriers []*barrier) {
	for b := range t.barriers {
		if b.heldCount > 0 && hasOverlap(b.prefixes, sortedPrefixes) {
			barriers = append(barriers, b)
		}
	}
	return barriers
}

// leaveBarriers is called at the end of the cooldown of lock. It requires t.mutex.
func (t *LockTable) leaveBarriers(lock *prefixLock) {
	for _, b := range lock.barriers {
		if b.memberCount--; b.memberCount == 0 {
			delete(t.barriers, b)
			t.memory.Release(b.reservation)
			close(b.ended)
		}
	}
}

func coversAllKeys(prefixes, keys []string) bool {
	return !slices.ContainsFunc(keys, func(key string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return keyspace.MatchesPrefix(key, prefix) })
	})
}

// SummarizeKeys returns at most maxBarrierPrefixCount sorted prefixes that cover the visible keys
// and the scopes of the tombstones among sortedKeys.
func SummarizeKeys(sortedKeys []string) []string {
	keys := slices.DeleteFunc(slices.Concat(sortedKeys, keyspace.ListTombstoneScopes(sortedKeys)), keyspace.IsHidden)
	slices.Sort(keys)
	if keys = slices.Compact(keys); len(keys) <= maxBarrierPrefixCount {
		return keys
	}
	// The groups are split between the neighbors with the shortest common prefixes.
	commonLengths := make([]int, len(keys)-1)
	for index := range commonLengths {
		commonLengths[index] = keyspace.GetCommonPrefixLength(keys[index], keys[index+1])
	}
	minGroupLength := slices.Sorted(slices.Values(commonLengths))[maxBarrierPrefixCount-1]
	var prefixes []string
	firstIndex := 0
	for index, key := range keys {
		if index == len(commonLengths) || commonLengths[index] < minGroupLength {
			prefixes = append(prefixes, strings.ToValidUTF8(key[:keyspace.GetCommonPrefixLength(keys[firstIndex], key)], ""))
			firstIndex = index + 1
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}
