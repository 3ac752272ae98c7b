package turn

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

const folder = "hot/"

// fixture is a Table whose replica applies commits on request.
type fixture struct {
	*testing.T
	*Table
	applied     atomic.Uint64
	promptCount atomic.Int64
}

func (f *fixture) GetAppliedVersion() keyspace.Version { return f.applied.Load() }

func (f *fixture) BeginPrompting(string, <-chan struct{}) func() {
	f.promptCount.Add(1)
	return func() { f.promptCount.Add(-1) }
}

func runWithTable(t *testing.T, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t}
		f.Table = NewTable(7, f)
		f.applied.Store(1)
		test(f)
		time.Sleep(time.Hour)
		for index := range f.partitions {
			p := f.lockPartition(uint64(index))
			if len(p.queues)+len(p.turns)+len(p.writes) > 0 {
				t.Errorf("%d queues, %d turns and %d writes never expired", len(p.queues), len(p.turns), len(p.writes))
			}
			p.mutex.Unlock()
		}
		if f.promptCount.Load() != 0 {
			t.Errorf("promptCount is %d, expected 0", f.promptCount.Load())
		}
	})
}

func (f *fixture) requestTurn(request Request) Ticket {
	request.Name, request.Hold = cmp.Or(request.Name, folder), cmp.Or(request.Hold, time.Second)
	ticket, _, err := f.RequestTurn(request)
	if err != nil {
		f.Fatal(err)
	}
	return ticket
}

func (f *fixture) expectState(ticket Ticket, expected State) {
	f.Helper()
	if state, _ := f.WaitForTurn(f.Context(), ticket, 0, time.Microsecond); state != expected {
		f.Fatalf("the turn has state %d, expected %d", state, expected)
	}
}

func (f *fixture) applyCommit(key string) {
	f.ObserveCommits([]object.Commit{{Version: f.applied.Add(1), Mutations: []object.Mutation{{Key: key}}}})
}

func (f *fixture) beginWrite(key string) Registration {
	return f.BeginWrite(Write{Key: key, MaxWait: 10 * time.Millisecond})
}

func TestAppliedCommitsEndTurnsAndWrites(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		f.beginWrite(folder + "a")
		first, second := f.requestTurn(Request{}), f.requestTurn(Request{})
		f.applyCommit(folder + "child/a")
		f.expectState(first, StateWaiting)
		f.applyCommit(folder + "a")
		if state, version := f.WaitForTurn(f.Context(), first, 0, 0); state != StateGranted || version != 3 {
			f.Fatalf("the turn has state %d at version %d, expected a grant at 3", state, version)
		}
		// The snapshot includes this commit.
		f.ObserveCommits([]object.Commit{{Version: 3, Mutations: []object.Mutation{{Key: folder + "b"}}}})
		f.expectState(second, StateWaiting)
		f.applyCommit(folder + "b")
		f.expectState(second, StateGranted)
	})
}

func TestWriterFollowsAYoungTurn(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		first := f.requestTurn(Request{})
		time.Sleep(4 * time.Millisecond)
		if result := f.beginWrite(folder + "a"); result != (Registration{Predecessor: first, PredecessorTimeout: 6 * time.Millisecond}) {
			f.Errorf("the write returned %+v, expected the holder as its predecessor for 6ms", result)
		}
		time.Sleep(6 * time.Millisecond)
		if result := f.beginWrite(folder + "a"); result != (Registration{}) {
			f.Errorf("the write returned %+v during an old turn, expected no predecessor", result)
		}
		second, retry := f.requestTurn(Request{}), f.requestTurn(Request{IsRetry: true})
		f.EndTurn(first, 0, false)
		f.EndWrite(folder+"a", 0)
		f.expectState(retry, StateGranted)
		f.expectState(second, StateWaiting)
		if result := f.beginWrite(folder + "b"); result.Predecessor != retry || !result.IsContended {
			f.Errorf("the write returned %+v during the turn of a retry", result)
		}
	})
}

func TestCopiesOfARequestShareOneTurn(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		endCount := 0
		request := Request{ID: 5, OnEnd: func() { endCount++ }}
		first, hedge, other := f.requestTurn(request), f.requestTurn(request), f.requestTurn(Request{ID: 6})
		f.expectState(hedge, StateGranted)
		f.expectState(other, StateWaiting)
		f.EndTurn(first, 0, false)
		if f.expectState(other, StateGranted); endCount != 2 {
			f.Errorf("OnEnd was called %d times, expected once for each copy", endCount)
		}
	})
}

func TestWritersRunBetweenTurns(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		first, second := f.requestTurn(Request{IsRetry: true}), f.requestTurn(Request{})
		getKey := func(index int) string { return folder + strconv.Itoa(index) }
		f.beginWrite(getKey(0))
		f.EndTurn(first, 10, false)
		for index := range 1 + maxOvertakeCount {
			if result := f.beginWrite(getKey(index)); result.Predecessor != 0 {
				f.Fatalf("write %d returned %+v between two turns, expected no predecessor", index, result)
			}
		}
		// Further writers ahead of the second turn could postpone it forever.
		if result := f.beginWrite(folder + "last"); result.Predecessor != second {
			f.Fatalf("the last write returned %+v, expected the second turn as its predecessor", result)
		}
		for index := range 1 + maxOvertakeCount {
			f.expectState(second, StateWaiting)
			f.EndWrite(getKey(index), keyspace.Version(20-index))
		}
		if state, version := f.WaitForTurn(f.Context(), second, 0, 0); state != StateGranted || version != 20 {
			f.Fatalf("the second turn has state %d at version %d, expected a grant at 20", state, version)
		}
		f.applied.Store(20)
		third := f.requestTurn(Request{})
		f.applyCommit(folder + "second")
		f.expectState(third, StateWaiting)
		f.applyCommit(folder + "last")
		f.expectState(third, StateGranted)
	})
}

func TestAbandonedTurnsAndWritesExpire(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		startTime := time.Now()
		f.requestTurn(Request{Hold: time.Hour, IsRetry: true})
		absentWaiter := f.requestTurn(Request{})
		f.beginWrite(folder + "a")
		state, _ := f.WaitForTurn(f.Context(), f.requestTurn(Request{}), 0, time.Minute)
		if elapsed := time.Since(startTime); state != StateGranted || elapsed != MaxHold+minWriteTimeout {
			f.Errorf("the last turn has state %d after %v, expected a grant after %v", state, elapsed, MaxHold+minWriteTimeout)
		}
		f.expectState(absentWaiter, StateEnded)
	})
}

func TestOnlyReadersReleaseAQueue(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		var tickets []Ticket
		for range 4 * sharedTurnCount {
			tickets = append(tickets, f.requestTurn(Request{}))
		}
		last := tickets[len(tickets)-1]
		for index, ticket := range tickets[:3*sharedTurnCount] {
			f.expectState(ticket, StateGranted)
			if index < sharedTurnCount {
				time.Sleep(600 * time.Millisecond)
			}
			for _, waiter := range tickets[index+1:] {
				f.expectState(waiter, StateWaiting)
			}
			// The first turns expire, the next are abandoned, and the last only read.
			if index < sharedTurnCount {
				time.Sleep(401 * time.Millisecond)
			} else {
				f.EndTurn(ticket, 0, index >= 2*sharedTurnCount)
			}
		}
		if f.expectState(last, StateEnded); f.requestTurn(Request{}) != 0 {
			f.Error("a shared folder gave a turn")
		}
		f.expectState(f.requestTurn(Request{IsRetry: true}), StateGranted)
		f.applyCommit(folder + "a")
		f.expectState(f.requestTurn(Request{}), StateGranted)
	})
}

func TestOverloadedFolderKeepsItsSerialRate(t *testing.T) {
	const turnDuration, callerTimeout, arrivalCount = 20 * time.Millisecond, 200 * time.Millisecond, 5000
	runWithTable(t, func(f *fixture) {
		var commitCount, lateCount atomic.Int64
		var callers sync.WaitGroup
		for range arrivalCount {
			callers.Go(func() {
				deadline := time.Now().Add(callerTimeout)
				ticket, _, err := f.RequestTurn(Request{Name: folder, Hold: time.Second, Deadline: deadline})
				if err != nil {
					if !errcode.Has(err, errcode.Overloaded) || !strings.Contains(err.Error(), folder) {
						f.Errorf("the refusal is %v", err)
					}
					return
				}
				if state, _ := f.WaitForTurn(f.Context(), ticket, 0, time.Hour); state == StateGranted {
					time.Sleep(turnDuration)
					f.applyCommit(folder + "a")
					if commitCount.Add(1); time.Now().After(deadline) {
						lateCount.Add(1)
					}
				}
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		if serialCount := int64(arrivalCount * time.Millisecond / turnDuration); commitCount.Load() < serialCount || lateCount.Load() > 1 {
			f.Errorf("%d of %d possible transactions committed, %d after their deadline", commitCount.Load(), serialCount, lateCount.Load())
		}
	})
}

func TestRandomTrafficLeavesNothingBehind(t *testing.T) {
	rapid.Check(t, func(r *rapid.T) {
		steps := rapid.SliceOfN(rapid.IntRange(0, 1<<20), 1, 100).Draw(r, "steps")
		runWithTable(t, func(f *fixture) {
			tickets := []Ticket{0}
			for _, step := range steps {
				key, ticket, flag := folder+strconv.Itoa(step>>4%3), tickets[step>>8%len(tickets)], step>>7&1 == 0
				switch step % 8 {
				case 0, 1:
					tickets = append(tickets, f.requestTurn(Request{IsRetry: flag}))
				case 2:
					go f.WaitForTurn(f.Context(), ticket, 0, time.Second)
				case 3:
					f.EndTurn(ticket, 0, flag)
				case 4, 5:
					f.BeginWrite(Write{Key: key, Ticket: ticket, MaxWait: 10 * time.Millisecond})
				case 6:
					f.EndWrite(key, 0)
				default:
					f.applyCommit(key)
				}
				time.Sleep(3 * time.Millisecond)
			}
		})
	})
}

func TestLosingAReplicaMovesOnlyItsFolders(t *testing.T) {
	getAddress := func(index int) string { return fmt.Sprintf("10.0.0.%d:7400", index) }
	folderCounts := make([]int, 5)
	for number := range 5000 {
		name := fmt.Sprintf("tenant/%d/", number)
		index := FindHome(name, 5, getAddress)
		if folderCounts[index]++; index < 4 && FindHome(name, 4, getAddress) != index {
			t.Fatalf("folder %q left replica %d", name, index)
		}
	}
	if slices.Min(folderCounts) < 900 {
		t.Errorf("the replicas have %v folders, expected about 1,000 each", folderCounts)
	}
}

func TestOneLongTurnRefusesNoWaiter(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		first := f.requestTurn(Request{})
		time.Sleep(900 * time.Millisecond)
		for range 20 {
			f.requestTurn(Request{})
		}
		f.EndTurn(first, 0, false)
		f.expectState(f.requestTurn(Request{Deadline: time.Now().Add(10 * time.Second)}), StateWaiting)
	})
}

func TestShortQueueAtASlowHomeRefusesNoWaiter(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		for range 40 {
			f.requestTurn(Request{Hold: MaxHold})
		}
		p := f.lockPartition(computeStableHash(folder))
		p.queues[folder].meanInterval = 300 * time.Millisecond
		p.mutex.Unlock()
		f.expectState(f.requestTurn(Request{Deadline: time.Now().Add(7 * time.Second)}), StateWaiting)
		if _, _, err := f.RequestTurn(Request{Name: folder, Deadline: time.Now().Add(3 * time.Second)}); !errcode.Has(err, errcode.Overloaded) {
			f.Errorf("a turn behind 40 waiters with a timeout of 3s returned %v, expected overloaded", err)
		}
	})
}

func TestFullPartitionRefusesOnlyItsLongQueue(t *testing.T) {
	runWithTable(t, func(f *fixture) {
		for range maxEntryCount {
			f.requestTurn(Request{})
		}
		if _, _, err := f.RequestTurn(Request{Name: folder, Hold: time.Second}); !errcode.Has(err, errcode.Overloaded) {
			f.Errorf("RequestTurn on the full queue returned %v, expected overloaded", err)
		}
		partitionIndex, requestCount := computeStableHash(folder)%partitionCount, 0
		for index := 0; requestCount <= maxEntryCount; index++ {
			if name := fmt.Sprint(index, "/"); computeStableHash(name)%partitionCount == partitionIndex {
				requestCount++
				if ticket := f.requestTurn(Request{Name: name}); ticket == 0 && requestCount < maxEntryCount-1 {
					f.Fatalf("idle folder number %d got no turn", requestCount)
				}
			}
		}
		p := f.lockPartition(partitionIndex)
		defer p.mutex.Unlock()
		if len(p.turns) != maxEntryCount {
			f.Errorf("the partition has %d turns, expected %d", len(p.turns), maxEntryCount)
		}
	})
}
