package throttle

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

const (
	mebibyte = 1 << 20
	minRate  = 8 * mebibyte
	maxRate  = 256 * mebibyte
)

// measureBackground runs unbounded background work beside a foreground whose latency depends on the
// rate, or beside none if getLatency is nil. It returns both means, after a period of adjustment.
func measureBackground(limiter *Limiter, getLatency func(rate float64) time.Duration) (rate float64, latency time.Duration) {
	const duration = 20 * time.Second
	ctx, cancel := context.WithCancel(context.Background())
	var byteCount atomic.Int64
	var worker sync.WaitGroup
	worker.Go(func() {
		for limiter.WaitForBytes(ctx, mebibyte) == nil {
			byteCount.Add(mebibyte)
		}
	})
	defer worker.Wait()
	defer cancel()
	const stepCount = int(duration / (10 * time.Millisecond))
	for range 2 {
		byteCount.Store(0)
		latency = 0
		for range stepCount {
			if time.Sleep(10 * time.Millisecond); getLatency != nil {
				sample := getLatency(limiter.GetRate())
				limiter.ObserveLatency(SourceCommit, sample)
				latency += sample / time.Duration(stepCount)
			}
		}
	}
	return float64(byteCount.Load()) / duration.Seconds(), latency
}

func TestRateFollowsForegroundLatency(t *testing.T) {
	const base = 2 * time.Millisecond
	// Each case starts where the previous one ended.
	synctest.Test(t, func(t *testing.T) {
		limiter := NewAdaptiveLimiter(minRate, maxRate)
		for _, test := range []struct {
			name            string
			getLatency      func(rate float64) time.Duration
			lowest, highest float64
			maxLatency      time.Duration
		}{
			{"idle", nil, 0.95 * maxRate, 1.05 * maxRate, 0},
			{"disk saturates at 60 MiB/s", func(rate float64) time.Duration {
				return base + time.Duration(max(0, rate/mebibyte-60))*100*time.Microsecond
			}, 30 * mebibyte, 70 * mebibyte, base * 5 / 4},
			{"any background work hurts", func(rate float64) time.Duration {
				return time.Duration(float64(base) * rate / minRate)
			}, 0.95 * minRate, 2 * minRate, base * 3 / 2},
			{"foreground became slower by itself", func(float64) time.Duration { return 10 * base }, 0.9 * maxRate, 1.05 * maxRate, 10 * base},
			{"idle again", nil, 0.95 * maxRate, 1.05 * maxRate, 0},
		} {
			rate, latency := measureBackground(limiter, test.getLatency)
			if t.Logf("%s: %.0f MiB/s, latency %v", test.name, rate/mebibyte, latency); rate < test.lowest || rate > test.highest || latency > test.maxLatency {
				t.Errorf("expected %.0f to %.0f MiB/s and a latency of at most %v", test.lowest/mebibyte, test.highest/mebibyte, test.maxLatency)
			}
		}
	})
}

func TestOnlyRecentCommitsCountAsServing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := NewLimiter(1)
		for source, isExpected := range map[Source]bool{SourceCommit: true, SourceBundleSync: true, SourceLogSync: false, SourceChunkSync: false} {
			time.Sleep(adjustInterval)
			if limiter.ObserveLatency(source, time.Millisecond); limiter.IsServingCommits() != isExpected {
				t.Errorf("IsServingCommits is %t after an observation of source %d", !isExpected, source)
			}
		}
	})
}
