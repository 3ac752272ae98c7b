package turn

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func requestTurn(t *testing.T, table *Table, name string, hold time.Duration) Ticket {
	t.Helper()
	ticket, _, err := table.RequestTurn(name, hold, true)
	if err != nil {
		t.Error(err)
	}
	return ticket
}

func requireState(t *testing.T, table *Table, ticket Ticket, expected State) {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if state, _ := table.WaitForTurn(ctx, ticket); state != expected {
		t.Fatalf("the state of the turn is %d, expected %d", state, expected)
	}
}

func requireBlocked(t *testing.T, released <-chan struct{}, expected bool) {
	t.Helper()
	isBlocked := released != nil
	select {
	case <-released:
		isBlocked = false
	default:
	}
	if isBlocked != expected {
		t.Fatalf("the write is blocked: %t, expected %t", isBlocked, expected)
	}
}

func TestWritersRunBetweenTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		first, second := requestTurn(t, table, "a/", time.Second), requestTurn(t, table, "a/", time.Second)
		earlyWrite := table.BeginWrite(1, "a/", true)
		requireBlocked(t, table.BeginWrite(2, "a/deeper/", true), false)
		table.BeginCommit(first)
		requireBlocked(t, earlyWrite, true)
		localWrite := table.BeginWrite(5, "a/", false)
		requireBlocked(t, localWrite, true)
		table.SetPhase(first, PhaseSubmitted)
		requireBlocked(t, localWrite, false)
		table.EndWrite(5, "a/", 0)
		requireBlocked(t, earlyWrite, true)
		table.SetPhase(first, PhaseProposed)
		requireBlocked(t, earlyWrite, false)
		requireBlocked(t, table.BeginWrite(3, "a/", true), false)

		table.EndTurn(first, 10, true)
		table.EndWrite(1, "a/", 12)
		requireState(t, table, second, StateWaiting)
		// A writer that came now and did not wait could postpone the second turn forever.
		lateWrite := table.BeginWrite(4, "a/", true)
		table.EndWrite(3, "a/", 11)
		if state, version := table.WaitForTurn(t.Context(), second); state != StateGranted || version != 12 {
			t.Fatalf("the second turn has state %d and version %d, expected a grant at version 12", state, version)
		}
		requireBlocked(t, lateWrite, true)
		table.EndTurn(second, 0, false)
		requireBlocked(t, lateWrite, false)
	})
}

func TestHoldersThatWriteIntoEachOthersFoldersDoNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		first, second := requestTurn(t, table, "a/", time.Second), requestTurn(t, table, "b/", time.Second)
		table.BeginCommit(first)
		earlyWrite := table.BeginWrite(1, "b/", true)
		table.BeginCommit(second)
		lateWrite := table.BeginWrite(2, "a/", true)
		requireBlocked(t, lateWrite, true)
		table.SetPhase(first, PhaseBlocked)
		table.SetPhase(second, PhaseBlocked)
		requireBlocked(t, earlyWrite, true)
		requireBlocked(t, lateWrite, false)
	})
}

func TestAbandonedTurnsAndWritesExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, startTime := NewTable(), time.Now()
		requestTurn(t, table, "a/", time.Hour)
		absentWaiter := requestTurn(t, table, "a/", time.Second)
		table.BeginWrite(1, "a/", true)
		state, _ := table.WaitForTurn(t.Context(), requestTurn(t, table, "a/", time.Second))
		if waited := time.Since(startTime); state != StateGranted || waited != MaxHold+maxCommitHold {
			t.Errorf("the last turn has state %d after %v, expected a grant after %v", state, waited, MaxHold+maxCommitHold)
		}
		requireState(t, table, absentWaiter, StateEnded)
	})
}

func TestFolderThatIsOnlyReadGivesNoOptionalTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable()
		var tickets []Ticket
		for range 2*sharedTurnCount + 1 {
			tickets = append(tickets, requestTurn(t, table, "a/", time.Second))
		}
		for index, ticket := range tickets[:2*sharedTurnCount] {
			requireState(t, table, ticket, StateGranted)
			table.EndTurn(ticket, 0, index == sharedTurnCount-1)
		}
		requireState(t, table, tickets[2*sharedTurnCount], StateEnded)
		if requestTurn(t, table, "a/", time.Second) != 0 {
			t.Error("a shared folder gave an optional turn")
		}
		table.ResetSharing("a/")
		requireState(t, table, requestTurn(t, table, "a/", time.Second), StateGranted)
	})
}

func TestRandomTrafficLeavesNothingBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, names := NewTable(), []string{"a/", "b/", "a/key"}
		var group sync.WaitGroup
		for seed := range uint64(32) {
			group.Go(func() {
				random := rand.New(rand.NewPCG(seed, 0))
				drawDuration := func() time.Duration { return time.Duration(1+random.IntN(20)) * time.Millisecond }
				for range 50 {
					ticket, _, _ := table.RequestTurn(names[random.IntN(len(names))], drawDuration(), random.IntN(2) == 0)
					ctx, cancel := context.WithTimeout(t.Context(), 20*drawDuration())
					table.WaitForTurn(ctx, ticket)
					time.Sleep(drawDuration())
					table.BeginCommit(ticket)
					writeTicket, writeName := NewTicket(), names[random.IntN(len(names))]
					if released := table.BeginWrite(writeTicket, writeName, random.IntN(2) == 0); released != nil {
						select {
						case <-released:
						case <-ctx.Done():
						}
					}
					cancel()
					table.SetPhase(ticket, PhaseBlocked+Phase(random.IntN(3)))
					time.Sleep(drawDuration())
					if random.IntN(8) > 0 {
						table.EndWrite(writeTicket, writeName, 0)
						table.EndTurn(ticket, 0, random.IntN(2) == 0)
					}
				}
			})
		}
		group.Wait()
		time.Sleep(time.Minute)
		for index := range uint64(partitionCount) {
			p := table.lockPartition(index)
			if len(p.queues)+len(p.turns)+len(p.writes) != 0 || table.keyQueueCount.Load() != 0 {
				t.Errorf("%d queues, %d turns and %d writes remain in partition %d", len(p.queues), len(p.turns), len(p.writes), index)
			}
			p.mutex.Unlock()
		}
	})
}

func TestRemovingAGatewayMovesOnlyItsFolders(t *testing.T) {
	var homes Homes
	for index := range 5 {
		homes.AddGateway(fmt.Sprintf("10.0.0.%d:7400", index))
	}
	folderCounts := make([]int, len(homes))
	for number := range 5000 {
		folder := fmt.Sprintf("tenant/%d/", number)
		index := homes.FindIndex(folder)
		if folderCounts[index]++; index < 4 && homes[:4].FindIndex(folder) != index {
			t.Fatalf("folder %q left gateway %d", folder, index)
		}
	}
	if slices.Min(folderCounts) < 900 {
		t.Errorf("the gateways have %v folders, expected about 1,000 each", folderCounts)
	}
}

// BenchmarkUncontendedCommit makes the calls of one folder transaction.
func BenchmarkUncontendedCommit(b *testing.B) {
	table, folders := NewTable(), make([]string, 1<<16)
	for index := range folders {
		folders[index] = fmt.Sprintf("tenant-0001/projects/reports/%d/", index)
	}
	b.ReportAllocs()
	b.RunParallel(func(loop *testing.PB) {
		for loop.Next() {
			ticket, _, _ := table.RequestTurn(folders[rand.IntN(len(folders))], time.Second, true)
			writeTicket, destination := NewTicket(), folders[rand.IntN(len(folders))]
			table.GetListing(ticket)
			table.BeginCommit(ticket)
			table.BeginWrite(writeTicket, destination, false)
			table.SetPhase(ticket, PhaseSubmitted)
			table.SetPhase(ticket, PhaseProposed)
			table.EndWrite(writeTicket, destination, 1)
			table.EndTurn(ticket, 1, true)
		}
	})
}
