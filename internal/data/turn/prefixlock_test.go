package turn

import (
	"testing"
	"testing/synctest"
	"time"
)

func isProposalBlocked(table *LockTable, key string, ticket Ticket) bool {
	proposal := table.BeginProposal([]string{key}, ticket)
	defer table.EndProposal(proposal)
	return proposal.IsBlocked()
}

func TestOnlyTheLockWithPriorityIsNotBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table LockTable
		for index, hold := range []time.Duration{time.Second, time.Second, 2 * time.Second} {
			table.AddLock(LockRequest{Ticket: Ticket(3 - index), Prefixes: []string{"a/"}, Hold: hold, Sequence: table.GetNextSequence()})
		}
		for _, expected := range []Ticket{1, 3, 2} {
			for ticket := range Ticket(4) {
				if isBlocked := isProposalBlocked(&table, "a/b/c", ticket); isBlocked == (ticket == expected) {
					t.Errorf("isBlocked is %v for ticket %d while ticket %d has priority", isBlocked, ticket, expected)
				}
			}
			table.ReleaseLock(expected)
		}
	})
}

func TestLockWaitsForEarlierProposalsAndRenewalsAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table LockTable
		const proposalDuration = 100 * time.Millisecond
		startTime, proposal := time.Now(), table.BeginProposal([]string{"a/b"}, 0)
		time.AfterFunc(proposalDuration, func() { table.EndProposal(proposal) })
		earlierProposals, _ := table.AddLock(LockRequest{Ticket: 1, Prefixes: []string{"a/"}, Hold: LockLease})
		earlierProposals.WaitForEnd(t.Context())
		if elapsed := time.Since(startTime); elapsed != proposalDuration {
			t.Errorf("WaitForEnd returned after %v, expected %v", elapsed, proposalDuration)
		}
		for table.HasLock(1) && time.Since(startTime) < time.Minute {
			table.RenewLock(1)
			time.Sleep(proposalDuration)
			synctest.Wait()
		}
		if elapsed := time.Since(startTime); elapsed != MaxLockHold {
			t.Errorf("the lock lasted %v, expected %v", elapsed, MaxLockHold)
		}
	})
}

func TestLockLimitAppliesToEachPrincipal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table LockTable
		for index, principal := range []string{"acme", "acme", "beta"} {
			table.AddLock(LockRequest{Ticket: Ticket(index + 1), Principal: principal, Prefixes: make([]string, MaxLockedPrefixCount), Hold: LockLease})
		}
		if table.HasLock(2) || !table.HasLock(3) {
			t.Errorf("HasLock is %v above the limit and %v for another principal", table.HasLock(2), table.HasLock(3))
		}
	})
}

func TestOverlappingLocksShareOnePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var table LockTable
		startTime := time.Now()
		for index, prefix := range []string{"a/b/", "a/", "a/b/c", "a/"} {
			table.AddLock(LockRequest{Ticket: Ticket(index + 1), Prefixes: []string{prefix}, Hold: MaxLockHold})
			time.Sleep(MaxLockHold / 4)
		}
		synctest.Wait()
		request := LockRequest{Ticket: 5, Prefixes: []string{"a/"}, Hold: MaxLockHold}
		if table.AddLock(request); isProposalBlocked(&table, "a/b/c", 0) {
			t.Error("a proposal is blocked after MaxLockHold")
		}
		if lockCount := len(table.ListPrecedingLocks(LockRequest{Prefixes: []string{"b/"}, Hold: MaxLockHold})); lockCount != 0 {
			t.Errorf("a disjoint prefix waits for %d locks", lockCount)
		}
		table.ListPrecedingLocks(request).WaitForEnd(t.Context())
		if _, isAdded := table.AddLock(request); !isAdded || time.Since(startTime) != MaxLockHold+cooldownDuration {
			t.Errorf("isAdded is %v after %v, expected a lock at the end of the cooldown", isAdded, time.Since(startTime))
		}
	})
}
