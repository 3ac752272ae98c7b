package throttle

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	mebibyte    = 1 << 20
	baseLatency = 2 * time.Millisecond
)

// measureShares runs unbounded work in each of shares, beside a foreground whose latency depends on the sum of their
// rates, or beside none if getLatency is nil. It returns the mean rates and latency, after a period of adjustment.
func measureShares(budget Budget, getLatency func(rate float64) time.Duration, shares ...*Limiter) (rates []float64, latency time.Duration) {
	const duration = 20 * time.Second
	ctx, cancel := context.WithCancel(context.Background())
	byteCounts := make([]atomic.Int64, len(shares))
	var workers sync.WaitGroup
	for index, share := range shares {
		workers.Go(func() {
			for share.WaitForBytes(ctx, mebibyte) == nil {
				byteCounts[index].Add(mebibyte)
			}
		})
	}
	defer workers.Wait()
	defer cancel()
	const stepCount = int(duration / (10 * time.Millisecond))
	for range 2 {
		latency, rates = 0, nil
		for range stepCount {
			if time.Sleep(10 * time.Millisecond); getLatency != nil {
				totalRate := 0.0
				for _, share := range shares {
					totalRate += share.GetRate()
				}
				sample := getLatency(totalRate)
				budget.ObserveLatency(SourceCommit, sample)
				latency += sample / time.Duration(stepCount)
			}
		}
		for index := range shares {
			rates = append(rates, float64(byteCounts[index].Swap(0))/duration.Seconds())
		}
	}
	return rates, latency
}

// newSaturatingDisk returns the latency of a disk that queues above capacity bytes per second.
func newSaturatingDisk(capacity float64) func(rate float64) time.Duration {
	return func(rate float64) time.Duration {
		return baseLatency + time.Duration(max(0, rate-capacity)/mebibyte)*100*time.Microsecond
	}
}

func getProportionalLatency(rate float64) time.Duration {
	return time.Duration(float64(baseLatency) * rate / minRate)
}

func TestRateFollowsForegroundLatency(t *testing.T) {
	maxRate := maintenancePolicy.maxRate
	// Each case starts where the previous one ended.
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget()
		for _, test := range []struct {
			name            string
			getLatency      func(rate float64) time.Duration
			lowest, highest float64
			maxLatency      time.Duration
		}{
			{"idle", nil, 0.95 * maxRate, 1.05 * maxRate, 0},
			{"disk saturates at 60 MiB/s", newSaturatingDisk(60 * mebibyte), 30 * mebibyte, 70 * mebibyte, baseLatency * 5 / 4},
			{"any background work hurts", getProportionalLatency, 0.95 * minRate, 2 * minRate, baseLatency * 3 / 2},
			{"foreground became slower by itself", func(float64) time.Duration { return 10 * baseLatency }, 0.9 * maxRate, 1.05 * maxRate, 10 * baseLatency},
			{"idle again", nil, 0.95 * maxRate, 1.05 * maxRate, 0},
		} {
			rates, latency := measureShares(budget, test.getLatency, budget.Maintenance)
			if t.Logf("%s: %.0f MiB/s, latency %v", test.name, rates[0]/mebibyte, latency); rates[0] < test.lowest || rates[0] > test.highest || latency > test.maxLatency {
				t.Errorf("expected %.0f to %.0f MiB/s and a latency of at most %v", test.lowest/mebibyte, test.highest/mebibyte, test.maxLatency)
			}
		}
	})
}

func TestNoiseDoesNotPinRepairToItsFloor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget, random, getDiskLatency := NewBudget(), rand.New(rand.NewPCG(1, 2)), newSaturatingDisk(400*mebibyte)
		rates, latency := measureShares(budget, func(rate float64) time.Duration {
			return getDiskLatency(rate) + time.Duration(random.ExpFloat64()*random.ExpFloat64()*float64(baseLatency))
		}, budget.Repair, budget.Maintenance)
		if t.Logf("%.0f and %.0f MiB/s, latency %v", rates[0]/mebibyte, rates[1]/mebibyte, latency); rates[0] < 200*mebibyte || latency > 4*baseLatency {
			t.Errorf("expected a repair at half of the disk's capacity, and at most twice the latency of %v", 2*baseLatency)
		}
	})
}

// Under a light load, the mean of a period is that of one or two operations.
func TestNoiseOfWholePeriodsDoesNotPinAShareToItsFloor(t *testing.T) {
	for name, getShare := range map[string]func(Budget) *Limiter{
		"repair": func(b Budget) *Limiter { return b.Repair }, "journal reads": func(b Budget) *Limiter { return b.JournalReads },
	} {
		synctest.Test(t, func(t *testing.T) {
			budget, random := NewBudget(), rand.New(rand.NewPCG(1, 2))
			var noise time.Duration
			sampleCount := 0
			rates, _ := measureShares(budget, func(float64) time.Duration {
				if sampleCount++; sampleCount%20 == 0 {
					noise = time.Duration(random.ExpFloat64() * float64(10*time.Millisecond))
				}
				return 5*time.Millisecond + noise
			}, getShare(budget))
			if t.Logf("%s: %.0f MiB/s", name, rates[0]/mebibyte); rates[0] < 5*minRate {
				t.Errorf("expected at least 5 times the floor")
			}
		})
	}
}

func TestMaintenanceYieldsToRepair(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget()
		rates, latency := measureShares(budget, newSaturatingDisk(100*mebibyte), budget.Repair, budget.Maintenance)
		if rates[0] < 80*mebibyte || rates[1] < 0.95*minRate || rates[1] > 2*minRate || latency > 2*baseLatency {
			t.Errorf("repair has %.0f and maintenance %.0f MiB/s at a latency of %v, expected maintenance near its floor", rates[0]/mebibyte, rates[1]/mebibyte, latency)
		}
	})
}

func TestFloorFollowsTargetDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floor = 100 * mebibyte
		budget := NewBudget()
		for _, share := range []*Limiter{budget.Repair, budget.Scrub} {
			releaseFirst, releaseSecond := share.RaiseFloor(floor*1800, time.Hour), share.RaiseFloor(floor*30, time.Minute)
			latency := baseLatency
			rates, _ := measureShares(budget, func(float64) time.Duration { latency += latency / 200; return latency }, share)
			if rates[0] < 0.95*floor || rates[0] > 1.05*floor {
				t.Errorf("the rate beside a rising latency is %.0f, expected the floor of %d", rates[0], floor)
			}
			releaseFirst()
			releaseSecond()
			if share.state.getFloor() != minRate {
				t.Errorf("the floor after the releases is %.0f, expected %d", share.state.getFloor(), minRate)
			}
		}
	})
}

func TestChargedBytesDelayFurtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(minRate)
		if delay := limiter.ChargeBytes(burstBytes + minRate); delay != time.Second {
			t.Errorf("the delay is %v, expected 1s", delay)
		}
		if delay := limiter.ChargeBytes(1000 * minRate); delay < maxChargedDelay || delay > maxChargedDelay+adjustInterval {
			t.Errorf("the delay is %v, expected about %v", delay, maxChargedDelay)
		}
	})
}

func TestOnlyRecentCommitsCountAsServing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		budget := NewBudget()
		for source, isExpected := range map[Source]bool{SourceCommit: true, SourceBundleSync: true, SourceLogSync: false, SourceChunkSync: false} {
			time.Sleep(adjustInterval)
			if budget.ObserveLatency(source, time.Millisecond); budget.IsServingCommits() != isExpected {
				t.Errorf("IsServingCommits is %t after an observation of source %d", !isExpected, source)
			}
		}
	})
}
