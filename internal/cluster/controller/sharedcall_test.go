package controller

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

func TestSharedCallIsFreshAndIndependentOfTheCallerCount(t *testing.T) {
	const duration = 10 * time.Second
	spacing := getStatusSpacing(1000, 1)
	for _, runTime := range []time.Duration{time.Millisecond, statusProbeTimeout} {
		synctest.Test(t, func(t *testing.T) {
			var call sharedCall[time.Time]
			var runCount atomic.Int64
			var callers sync.WaitGroup
			for index := range 300 {
				callers.Go(func() {
					time.Sleep(time.Duration(index) * time.Millisecond)
					for start := time.Now(); time.Since(start) < duration; {
						arrivalTime := time.Now()
						runStart, err := call.getResult(t.Context(), spacing, func(context.Context) (time.Time, error) {
							runCount.Add(1)
							defer time.Sleep(runTime)
							return time.Now(), nil
						})
						if err != nil || runStart.Before(arrivalTime) || time.Since(arrivalTime) > maxStatusSpacing+runTime {
							t.Errorf("a caller waited %v for a run that started %v after its arrival, with error %v", time.Since(arrivalTime), runStart.Sub(arrivalTime), err)
							return
						}
					}
				})
			}
			if callers.Wait(); runCount.Load() > int64(duration/maxStatusSpacing)+8 {
				t.Errorf("%d runs in %v, expected one in %v", runCount.Load(), duration, maxStatusSpacing)
			}
		})
	}
}

func TestSharedCallEndsWithItsLastCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var call sharedCall[bool]
		var runTimes []time.Duration
		waitForResult := func(timeout time.Duration) {
			ctx, cancel := context.WithTimeout(t.Context(), timeout)
			defer cancel()
			_, err := call.getResult(ctx, runSpacing{afterEnd: time.Minute}, func(ctx context.Context) (bool, error) {
				start := time.Now()
				lifetime.Sleep(ctx, time.Hour)
				runTimes = append(runTimes, time.Since(start))
				return false, newAbandonedError(ctx)
			})
			if !errcode.Has(err, errcode.Unavailable) {
				t.Errorf("the call returned %v, expected Unavailable", err)
			}
		}
		waitForResult(time.Second)
		waitForResult(time.Second) // It leaves before its run is due.
		var callers sync.WaitGroup
		callers.Go(func() { waitForResult(time.Minute) })
		waitForResult(2 * time.Minute)
		if callers.Wait(); len(runTimes) != 2 || runTimes[0] != time.Second || runTimes[1] != time.Minute+2*time.Second {
			t.Errorf("the runs took %v, expected 1s and 1m2s", runTimes)
		}
	})
}

func TestComputationsTakeAFifthOfOneProcessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const computationCount, duration = 100, 10 * time.Millisecond
		budget, _ := newCPUBudgets(nil)
		start := time.Now()
		var callers sync.WaitGroup
		for range computationCount {
			callers.Go(func() { _ = budget.runComputation(t.Context(), func() { time.Sleep(duration) }) })
		}
		if callers.Wait(); time.Since(start) < (computationCount-2)*budgetDivisor*duration || time.Since(start) > computationCount*budgetDivisor*duration {
			t.Errorf("%d computations of %v took %v, expected %d times their sum", computationCount, duration, time.Since(start), budgetDivisor)
		}
	})
}
