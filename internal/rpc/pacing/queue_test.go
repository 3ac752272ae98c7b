package pacing

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
)

func TestEachItemIsInOneRoundThatStartsAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const itemCount, maxWeight, slotCount = 500, 40, 2
		type result struct {
			items     []int
			startTime time.Time
		}
		queue := Queue[int, result]{MaxWeight: maxWeight, Slots: make(chan struct{}, slotCount)}
		var roundCount, runningCount, seenCount atomic.Int64
		runRound := func(_ context.Context, items []int) (result, error) {
			defer runningCount.Add(-1)
			if count := runningCount.Add(1); count > slotCount || 2*len(items) > maxWeight {
				t.Errorf("%d rounds run, one with %d items of weight 2", count, len(items))
			}
			roundCount.Add(1)
			seenCount.Add(int64(len(items)))
			defer time.Sleep(5 * time.Millisecond)
			return result{items, time.Now()}, nil
		}
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		var callers sync.WaitGroup
		for item := range itemCount {
			time.Sleep(100 * time.Microsecond)
			callers.Go(func() {
				addTime := time.Now()
				round, index := queue.SubmitItem(tasks, item, 2, Spacing{Interval: time.Millisecond}, runRound)
				round.WaitUntilDone(t.Context())
				if actual, _ := round.GetResult(); actual.items[index] != item || actual.startTime.Before(addTime) {
					t.Errorf("item %d, added at %v, has index %d in the round %v", item, addTime, index, actual)
				}
			})
		}
		callers.Wait()
		if seenCount.Load() != itemCount || roundCount.Load() > itemCount/10 {
			t.Errorf("%d rounds had %d items, expected %d items in a tenth as many rounds", roundCount.Load(), seenCount.Load(), itemCount)
		}
	})
}
