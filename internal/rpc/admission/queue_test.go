package admission

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const maxQueueDelay = 500 * time.Millisecond

var (
	heavyFlow    = NewFlow("heavy", "a/key")
	siblingFlow  = NewFlow("heavy", "b/key")
	neighborFlow = NewFlow("neighbor", "a/key")
)

// fillShare admits work of cost until flow has its share, and returns the last ticket.
func fillShare(queue *Queue, flow Flow, cost int64) (last Ticket) {
	for {
		ticket, err := queue.TryAdmit(flow, cost)
		if err != nil {
			return last
		}
		last = ticket
	}
}

// startWaiting returns a channel for the result, once the request has been queued or answered.
func startWaiting(ctx context.Context, queue *Queue, flow Flow) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := queue.WaitForAdmission(ctx, flow, 1)
		result <- err
	}()
	synctest.Wait()
	return result
}

func expectCode(t *testing.T, err error, expected errcode.Code) {
	t.Helper()
	if !errcode.Has(err, expected) {
		t.Fatalf("the error is %v, expected %s", err, expected)
	}
}

func TestWaiterIsAdmittedWhenWorkEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{Capacity: 256, MaxDelay: maxQueueDelay}
		last := fillShare(queue, heavyFlow, 1)
		result := startWaiting(t.Context(), queue, heavyFlow)
		if len(result) > 0 || !queue.HasWaiters(heavyFlow) {
			t.Fatal("a request above the flow's share did not wait")
		}
		queue.Release(last)
		synctest.Wait()
		if len(result) == 0 || <-result != nil {
			t.Fatal("the request was not admitted when capacity became free")
		}
	})
}

func TestStuckWorkExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{Capacity: 256, MaxDelay: maxQueueDelay, HasExpiry: true}
		fillShare(queue, heavyFlow, 1)
		startedAt := time.Now()
		if _, err := queue.WaitForAdmission(t.Context(), heavyFlow, 1); err != nil || time.Since(startedAt) > 2*expiryPeriod {
			t.Fatalf("the request waited %v and got %v", time.Since(startedAt), err)
		}
	})
}

func TestWorkAdmittedAtOnceKeepsOutOnlyItsOwnFlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{Capacity: 256, MaxDelay: maxQueueDelay, HasExpiry: true}
		fillShare(queue, heavyFlow, 1)
		result := startWaiting(t.Context(), queue, heavyFlow)
		for range 2 * maxQueueDelay / (expiryPeriod / 2) {
			time.Sleep(expiryPeriod / 2)
			queue.AdmitAtOnce(heavyFlow, queue.Capacity)
			for _, flow := range []Flow{siblingFlow, neighborFlow} {
				if _, err := queue.TryAdmit(flow, 1); err != nil {
					t.Errorf("another flow got %v", err)
				}
			}
		}
		expectCode(t, <-result, errcode.Overloaded)
	})
}

func TestHoldersLeaveRoomForNewcomers(t *testing.T) {
	queue := &Queue{Capacity: 1 << 20}
	fillShare(queue, heavyFlow, 16)
	if _, err := queue.TryAdmit(siblingFlow, queue.Capacity/16); err != nil {
		t.Errorf("another prefix of the principal got %v", err)
	}
	for index := range 1000 {
		fillShare(queue, NewFlow("heavy", fmt.Sprintf("%d/", index)), 16)
	}
	if _, err := queue.TryAdmit(neighborFlow, queue.Capacity/16); err != nil {
		t.Errorf("another principal got %v", err)
	}
}

func TestSlotCapacityLeavesASlotForAnotherFlow(t *testing.T) {
	for slotCount := int64(1); slotCount < 100; slotCount++ {
		queue := &Queue{Capacity: ComputeSlotCapacity(slotCount)}
		fillShare(queue, heavyFlow, SlotCost)
		heldCount := queue.GetUsage().HeldCost / SlotCost
		if _, err := queue.TryAdmit(siblingFlow, SlotCost); err != nil || heldCount != slotCount {
			t.Errorf("one flow got %d of %d slots, and another got %v", heldCount, slotCount, err)
		}
	}
}

// load is a number of closed-loop clients of one flow.
type load struct {
	flow        Flow
	clientCount int
	cost        int64
	holdTime    time.Duration
}

// measureShares returns the fraction of the used cost and time that each load gets.
func measureShares(t *testing.T, capacity int64, loads []load) (shares []float64) {
	synctest.Test(t, func(t *testing.T) {
		queue, usages := &Queue{Capacity: capacity}, make([]atomic.Int64, len(loads))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		var clients sync.WaitGroup
		var totalUsage atomic.Int64
		for index, l := range loads {
			for range l.clientCount {
				clients.Go(func() {
					for ctx.Err() == nil {
						if ticket, err := queue.WaitForAdmission(ctx, l.flow, l.cost); err == nil {
							time.Sleep(l.holdTime)
							usages[index].Add(l.cost * int64(l.holdTime))
							totalUsage.Add(l.cost * int64(l.holdTime))
							queue.Release(ticket)
						}
					}
				})
			}
		}
		clients.Wait()
		for index := range usages {
			shares = append(shares, float64(usages[index].Load())/float64(totalUsage.Load()))
		}
	})
	return shares
}

func TestSharesAreFair(t *testing.T) {
	const holdTime = 5 * time.Millisecond
	for name, test := range map[string]struct {
		capacity       int64
		loads          []load
		expectedShares []float64
	}{
		"more clients":  {64, []load{{heavyFlow, 640, 1, holdTime}, {neighborFlow, 64, 1, holdTime}}, []float64{0.5, 0.5}},
		"longer work":   {64, []load{{heavyFlow, 64, 1, 10 * holdTime}, {neighborFlow, 64, 1, holdTime}}, []float64{0.5, 0.5}},
		"higher cost":   {1024, []load{{heavyFlow, 512, 4, 4 * holdTime}, {neighborFlow, 1024, 1, 4 * holdTime}}, []float64{0.5, 0.5}},
		"one slot":      {1, []load{{heavyFlow, 100, 1, holdTime}, {neighborFlow, 2, 1, holdTime}}, []float64{0.5, 0.5}},
		"one principal": {64, []load{{heavyFlow, 640, 1, holdTime}, {siblingFlow, 64, 1, holdTime}}, []float64{0.5, 0.5}},
		"more prefixes": {
			64, []load{{heavyFlow, 640, 1, holdTime}, {siblingFlow, 64, 1, holdTime}, {neighborFlow, 64, 1, holdTime}}, []float64{0.25, 0.25, 0.5},
		},
	} {
		shares := measureShares(t, test.capacity, test.loads)
		for index, expected := range test.expectedShares {
			if shares[index] < expected-0.08 || shares[index] > expected+0.08 {
				t.Errorf("%s: the shares are %.2f, expected %.2f", name, shares, test.expectedShares)
			}
		}
	}
}

func TestArrivalIsRefusedAtOnceOnlyBehindItsOwnBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := &Queue{Capacity: 2, MaxDelay: maxQueueDelay}
		last := fillShare(queue, heavyFlow, 1)
		first := startWaiting(t.Context(), queue, heavyFlow)
		time.Sleep(maxQueueDelay * 3 / 4)
		refused, neighbor := startWaiting(t.Context(), queue, heavyFlow), startWaiting(t.Context(), queue, neighborFlow)
		if len(refused) == 0 || len(neighbor) > 0 {
			t.Fatalf("%d requests of the flow and %d of the neighbor were answered at once, expected 1 and 0", len(refused), len(neighbor))
		}
		expectCode(t, <-refused, errcode.Overloaded)
		queue.Release(last)
		if err := <-neighbor; err != nil {
			t.Errorf("the neighbor got %v", err)
		}
		expectCode(t, <-first, errcode.Overloaded)
	})
}

func TestWaiterThatCannotMeetItsDeadlineIsDropped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const holdTime = 40 * time.Millisecond
		queue := &Queue{Capacity: 1, MaxDelay: time.Minute}
		for range 11 {
			go func() {
				ticket, _ := queue.WaitForAdmission(t.Context(), heavyFlow, 1)
				time.Sleep(holdTime)
				queue.Release(ticket)
			}()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 11*holdTime+holdTime/2)
		defer cancel()
		late, unbounded := startWaiting(ctx, queue, heavyFlow), startWaiting(t.Context(), queue, heavyFlow)
		expectCode(t, <-late, errcode.Overloaded)
		if err := errors.Join(<-unbounded, ctx.Err()); err != nil {
			t.Errorf("the next waiter did not get the slot before the dropped one's deadline: %v", err)
		}
	})
}

func TestReservationCannotOutgrowTheQueue(t *testing.T) {
	queue := &Queue{Capacity: 1 << 20, MaxDelay: maxQueueDelay}
	reservation := &Reservation{Context: t.Context(), Queue: queue}
	ctx, cancel := context.WithCancel(reservation)
	defer cancel()
	if err := errors.Join(reservation.Open(heavyFlow, 100), ReserveMemory(ctx, "b/", 1<<19), ReserveMemory(ctx, "c/", 1000)); err != nil {
		t.Fatal(err)
	}
	expectCode(t, ReserveMemory(ctx, "c/", 1<<19), errcode.TooLarge)
	if heldCost := queue.GetUsage().HeldCost; heldCost != 1<<19+1100 {
		t.Errorf("the queue holds %d, expected %d", heldCost, 1<<19+1100)
	}
	reservation.Release()
	if err := ReserveMemory(ctx, "c/", 1); err == nil || queue.GetUsage().HeldCost != 0 {
		t.Errorf("after the release, ReserveMemory returned %v and the queue holds %d", err, queue.GetUsage().HeldCost)
	}
}

func TestGrowingRequestsDoNotStarveEachOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each request needs over half of the capacity, and takes 11 ms.
		queue := &Queue{Capacity: 1 << 20, MaxDelay: maxQueueDelay}
		var completedCount atomic.Int64
		var clients sync.WaitGroup
		for range 16 {
			clients.Go(func() {
				for endTime := time.Now().Add(1100 * time.Millisecond); time.Now().Before(endTime); time.Sleep(time.Millisecond) {
					reservation := &Reservation{Context: t.Context(), Queue: queue}
					err := reservation.Open(heavyFlow, 100)
					for step := 0; step < 10 && err == nil; step++ {
						err = reservation.Grow(reservation, int64(30_000+step/9*400_000))
						time.Sleep(time.Millisecond)
					}
					if reservation.Release(); err == nil {
						completedCount.Add(1)
					}
				}
			})
		}
		if clients.Wait(); completedCount.Load() < 80 || queue.GetUsage().HeldCost != 0 {
			t.Errorf("%d requests completed, and the queue has %+v; one client alone completes 100", completedCount.Load(), queue.GetUsage())
		}
	})
}

func TestRandomOperationsKeepTheInvariants(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		rapid.SyncTest(t, func(t *rapid.T) {
			queue := &Queue{Capacity: rapid.Int64Range(1, 100).Draw(t, "capacity"), MaxDelay: maxQueueDelay, HasExpiry: rapid.Bool().Draw(t, "hasExpiry")}
			var requests sync.WaitGroup
			for range rapid.IntRange(1, 60).Draw(t, "requestCount") {
				flow := rapid.SampledFrom([]Flow{heavyFlow, siblingFlow, neighborFlow, {}}).Draw(t, "flow")
				costs := rapid.SliceOfN(rapid.Int64Range(0, queue.Capacity), 2, 2).Draw(t, "costs")
				delaysMs := rapid.SliceOfN(rapid.IntRange(0, 300), 3, 3).Draw(t, "delaysMs")
				requests.Go(func() {
					ctx, cancel := context.WithTimeout(context.Background(), time.Duration(delaysMs[0])*time.Millisecond)
					defer cancel()
					ticket, _ := queue.WaitForAdmission(ctx, flow, costs[0])
					time.Sleep(time.Duration(delaysMs[1]) * time.Millisecond)
					_ = queue.TryGrow(&ticket, flow, costs[1])
					time.Sleep(time.Millisecond)
					queue.Release(ticket)
				})
				time.Sleep(time.Duration(delaysMs[2]) * time.Millisecond / 10)
				synctest.Wait()
				queue.mutex.Lock()
				for _, owner := range queue.flows.accounts {
					if owner.waiters.Len() > 0 && queue.hasRoomFor(owner, owner.getFirstWaiter().cost) {
						t.Errorf("a request of cost %d waits although there is room", owner.getFirstWaiter().cost)
					}
				}
				if queue.heldCost > queue.Capacity {
					t.Errorf("the queue holds %d of %d", queue.heldCost, queue.Capacity)
				}
				queue.mutex.Unlock()
			}
			requests.Wait()
			if usage := queue.GetUsage(); usage.HeldCost != 0 || usage.WaiterCount != 0 || len(queue.flows.accounts)+len(queue.principals.accounts) > 0 {
				t.Fatalf("the idle queue has %+v, %d flows and %d principals", usage, len(queue.flows.accounts), len(queue.principals.accounts))
			}
		})
	})
}

func TestUncontendedAdmissionAllocatesNothing(t *testing.T) {
	queue := &Queue{Capacity: 256, MaxDelay: maxQueueDelay, HasExpiry: true}
	if count := testing.AllocsPerRun(1000, func() {
		ticket, _ := queue.WaitForAdmission(t.Context(), NewFlow("root", "tenant/key"), 1)
		queue.Release(ticket)
	}); count > 0 {
		t.Errorf("one admission makes %v allocations", count)
	}
}

func BenchmarkUncontendedAdmission(b *testing.B) {
	queue := &Queue{Capacity: 256, MaxDelay: maxQueueDelay}
	b.ReportAllocs()
	for b.Loop() {
		ticket, _ := queue.WaitForAdmission(b.Context(), NewFlow("root", "tenant/key"), 1)
		queue.Release(ticket)
	}
}
