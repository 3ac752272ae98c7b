package turn

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestBarrierBoundsLaterLocksAndDelaysNoOtherPrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table LockTable
		table.AddLock(LockRequest{Ticket: 1, Principal: "acme", Prefixes: []string{"acme/1/"}, Hold: MaxLockHold})
		if table.AddBarrier("root", []string{"acme/1/a", "acme/1/b"}) || table.AddBarrier("root", []string{"beta/a"}) {
			t.Error("AddBarrier accepted a waiter that one lock covers, or that overlaps none")
		}
		if keys := []string{"acme/1/a", "acme/2/a", "beta/a"}; !table.AddBarrier("root", keys) || table.AddBarrier("root", keys) {
			t.Error("AddBarrier did not accept the same waiter exactly once")
		}
		time.Sleep(MaxLockHold / 2)
		own := LockRequest{Ticket: 2, Principal: "acme", Prefixes: []string{"acme/2/"}, Hold: MaxLockHold}
		other := LockRequest{Ticket: 3, Principal: "beta", Prefixes: []string{"beta/"}, Hold: MaxLockHold}
		if ownCount, otherCount := len(table.ListPrecedingLocks(own)), len(table.ListPrecedingLocks(other)); ownCount != 1 || otherCount != 0 {
			t.Errorf("the member's principal waits for %d barriers and another for %d, expected 1 and 0", ownCount, otherCount)
		}
		table.AddLock(other)
		table.AddLock(LockRequest{Ticket: 4, Principal: "acme", Prefixes: []string{"acme/3/"}, Hold: MaxLockHold})
		time.Sleep(MaxLockHold/2 - time.Millisecond)
		table.RenewLock(other.Ticket)
		time.Sleep(2 * time.Millisecond)
		if table.HasLock(other.Ticket) || !table.HasLock(4) {
			t.Errorf("HasLock is %v for a member of the expired barrier, and %v for a disjoint lock", table.HasLock(other.Ticket), table.HasLock(4))
		}
		time.Sleep(cooldownDuration)
		if lockCount := len(table.ListPrecedingLocks(own)); lockCount != 0 {
			t.Errorf("a lock waits for %d barriers after the cooldown", lockCount)
		}
	})
}

func TestSummaryCoversItsKeysAndNoOtherTenant(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, keyCount := range []int{1, maxBarrierPrefixCount, 2 * maxBarrierPrefixCount, 20_000} {
		keys := []string{"acme/t"}
		for range keyCount {
			keys = append(keys, fmt.Sprintf("%s/%c/%d", []string{"acme", "archive"}[random.IntN(2)], 'é'+random.Int32N(2000), random.IntN(100)))
		}
		prefixes := SummarizeKeys(append(slices.Sorted(slices.Values(keys[1:])), keyspace.FolderTombstonePrefix+keys[0]))
		isValid := slices.IsSorted(prefixes) && !slices.ContainsFunc(prefixes, func(prefix string) bool { return !utf8.ValidString(prefix) })
		if !isValid || len(prefixes) > maxBarrierPrefixCount || !coversAllKeys(prefixes, keys) || hasOverlap(prefixes, []string{"alpha/"}) {
			t.Errorf("the summary of %d keys is %q", keyCount, prefixes)
		}
	}
}
