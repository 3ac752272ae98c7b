package processor

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestTasksAlternateOnOneOfTwoProcessors(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := NewPool(2)
		var tasks sync.WaitGroup
		var order []int
		for id := range 2 {
			tasks.Go(func() {
				lease := pool.NewLease()
				defer lease.Release()
				for range 4 {
					lease.Acquire()
					order = append(order, id)
					time.Sleep(timeSlice / 2)
				}
			})
			synctest.Wait()
		}
		tasks.Wait()
		if expected := []int{0, 0, 1, 1, 0, 0, 1, 1}; !slices.Equal(order, expected) {
			t.Errorf("the steps ran in order %v, expected %v", order, expected)
		}
	})
}

func TestBlockedHolderLosesItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, startTime := NewPool(1), time.Now()
		blocked, waiting := pool.NewLease(), pool.NewLease()
		blocked.Acquire()
		waiting.Acquire()
		defer waiting.Release()
		blocked.Release()
		if elapsed := time.Since(startTime); elapsed != leaseDuration || len(pool.slots) != 1 {
			t.Errorf("after %v, %d slots are held; expected 1 after %v", elapsed, len(pool.slots), leaseDuration)
		}
	})
}
