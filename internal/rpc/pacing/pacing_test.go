package pacing

import (
	"context"
	"testing"
	"testing/synctest"
	"time"
)

func TestWaitForNext(t *testing.T) {
	const interval = 10 * time.Millisecond
	for _, test := range []struct {
		size                   int
		duration, expectedWait time.Duration
	}{
		{1, time.Millisecond, time.Millisecond},
		{1, time.Second, interval},
		{minBusySize, time.Millisecond, interval},
		{minBusySize, time.Second, interval},
	} {
		synctest.Test(t, func(t *testing.T) {
			done := make(chan struct{})
			defer time.AfterFunc(test.duration, func() { close(done) }).Stop()
			batch := Batch{StartedAt: time.Now(), Size: test.size, Done: done}
			batch.WaitForNext(Spacing{Interval: interval}, new(MeanDuration), nil)
			if wait := time.Since(batch.StartedAt); wait != test.expectedWait {
				t.Errorf("after a batch of %d that took %v the wait was %v, expected %v", test.size, test.duration, wait, test.expectedWait)
			}
		})
	}
}

func TestIntervalFollowsSlowBatchesWithinItsBounds(t *testing.T) {
	for sampleMs, expectedMs := range map[time.Duration]time.Duration{0: 2, 3: 2, 15: 5, 400: 8} {
		var mean MeanDuration
		mean.AddSample(sampleMs * time.Millisecond)
		if interval := mean.StretchInterval(Spacing{Interval: 2 * time.Millisecond}); interval != expectedMs*time.Millisecond {
			t.Errorf("batches of %d ms have the interval %v, expected %d ms", sampleMs, interval, expectedMs)
		}
	}
}

func TestSavingCPUDelaysAllButALoneCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		done := make(chan struct{})
		close(done)
		for size, expected := range map[int]time.Duration{1: 0, 2: 2 * time.Millisecond, minAmortizedSize: time.Millisecond} {
			batch := Batch{StartedAt: time.Now(), Size: size, Done: done}
			if batch.WaitForNext(Spacing{Interval: time.Millisecond, SavesCPU: true}, new(MeanDuration), nil); time.Since(batch.StartedAt) != expected {
				t.Errorf("a batch of size %d delayed the next by %v, expected %v", size, time.Since(batch.StartedAt), expected)
			}
		}
	})
}

func TestFilledRoundStartsEarly(t *testing.T) {
	const interval, earlyInterval = 10 * time.Millisecond, 2 * time.Millisecond
	for itemCount, expected := range map[int]time.Duration{minEarlySize - 1: interval, minEarlySize: earlyInterval} {
		synctest.Test(t, func(t *testing.T) {
			queue := Queue[int, time.Time]{EarlyInterval: earlyInterval}
			runRound := func(itemCount int) time.Time {
				var round *Round[int, time.Time]
				for item := range itemCount {
					round, _ = queue.AddItem(item, 0)
				}
				queue.RunRound(t.Context(), round, Spacing{Interval: interval}, func(context.Context, []int) (time.Time, error) { return time.Now(), nil })
				return round.result
			}
			firstTime := runRound(minBusySize)
			time.Sleep(earlyInterval)
			if spacing := runRound(itemCount).Sub(firstTime); spacing != expected {
				t.Errorf("rounds of %d items are %v apart, expected %v", itemCount, spacing, expected)
			}
		})
	}
}
