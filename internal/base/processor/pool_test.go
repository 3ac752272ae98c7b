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
		pool.isSaturated = func() bool { return false }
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

func TestTaskYieldsOnlyWhileProcessorsAreSaturated(t *testing.T) {
	const stepCount = 100
	for isSaturated, expected := range map[bool]time.Duration{false: stepCount * stepDuration, true: (stepCount + maxYieldFactor*(stepCount-1)) * stepDuration} {
		synctest.Test(t, func(t *testing.T) {
			pool, startTime := NewPool(2), time.Now()
			pool.isSaturated = func() bool { return isSaturated }
			lease := pool.NewLease()
			defer lease.Release()
			for range stepCount {
				lease.Acquire()
				time.Sleep(stepDuration)
			}
			if elapsed := time.Since(startTime); elapsed != expected {
				t.Errorf("with isSaturated %t the steps took %v, expected %v", isSaturated, elapsed, expected)
			}
		})
	}
}

func TestBlockedHolderLosesItsLease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, startTime := NewPool(1), time.Now()
		pool.isSaturated = func() bool { return false }
		blocked, waiting := pool.NewLease(), pool.NewLease()
		blocked.Acquire()
		waiting.Acquire()
		defer waiting.Release()
		blocked.Release()
		if elapsed := time.Since(startTime); elapsed != leaseDuration || len(pool.freeSlots) != 0 {
			t.Errorf("after %v, %d slots are free; expected 0 after %v", elapsed, len(pool.freeSlots), leaseDuration)
		}
	})
}
