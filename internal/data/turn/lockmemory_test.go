package turn

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
)

func TestLocksAndBarriersOfAllPrincipalsShareOneMemoryLimit(t *testing.T) {
	const prefixBytes, maxBytes = 1000, 32 << 20
	for name, addEntry := range map[string]func(*LockTable, LockRequest) bool{
		"locks": func(table *LockTable, request LockRequest) bool { _, isAdded := table.AddLock(request); return isAdded },
		"barriers": func(table *LockTable, request LockRequest) bool {
			table.AddLock(LockRequest{Ticket: request.Ticket, Prefixes: []string{request.Prefixes[0] + "/"}, Hold: LockLease})
			return table.AddBarrier(request.Principal, request.Prefixes)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const principalCount = 40
				var table LockTable
				for range 2 { // The second iteration needs the memory that the first has released.
					byteCount := 0
					for ticket := range Ticket(principalCount) {
						principal := fmt.Sprintf("%03d/", ticket)
						prefixes := slices.Repeat([]string{principal + strings.Repeat("a", prefixBytes-len(principal))}, MaxLockedPrefixCount)
						if addEntry(&table, LockRequest{Ticket: ticket + 1, Principal: principal, Prefixes: prefixes, Hold: LockLease}) {
							byteCount += len(prefixes) * prefixBytes
						}
					}
					if byteCount > maxBytes || byteCount < maxBytes/2 {
						t.Errorf("the table holds %d bytes of prefixes, expected %d to %d", byteCount, maxBytes/2, maxBytes)
					}
					if !addEntry(&table, LockRequest{Ticket: principalCount + 1, Principal: "beta", Prefixes: []string{"beta/"}, Hold: LockLease}) {
						t.Error("the table refused one prefix of another principal")
					}
					for ticket := range Ticket(principalCount + 1) {
						table.ReleaseLock(ticket + 1)
					}
				}
			})
		})
	}
}

func TestLockDoesNotRetainTheSliceOfItsRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table LockTable
		prefixes := []string{"a/"}
		table.AddLock(LockRequest{Ticket: 1, Prefixes: prefixes, Hold: LockLease})
		if prefixes[0] = "b/"; !isProposalBlocked(&table, "a/key", 0) {
			t.Error("the lock shares the backing array of request.Prefixes")
		}
	})
}
