package transport

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// A call is hedged after hedgeLatencyFactor times the mean latency, and at most after maxHedgeDelayFactor times its minimum delay.
	hedgeLatencyFactor  = 3
	maxHedgeDelayFactor = 12
	// More than maxHedgeCount hedges in flight mean that the other peers are slow too. Further calls
	// then wait for at least overloadedHedgeDelay.
	maxHedgeCount        = 64
	overloadedHedgeDelay = 500 * time.Millisecond
	// latencyScale is the value of HedgePolicy.meanLatency for calls that take their minimum delay.
	latencyScale = 1 << 16
)

// HedgePolicy makes the hedge delay of one kind of call relative to its latency at all peers, so that uniform slowness
// causes no hedge. The zero value is ready for use. See journal/uniform-slowness.md.
type HedgePolicy struct {
	// meanLatency is a moving average. Concurrent calls may lose a sample.
	meanLatency atomic.Int64
	hedgeCount  atomic.Int64
}

// GetDelay returns the hedge delay of a call that would be hedged after minDelay among fast peers.
func (p *HedgePolicy) GetDelay(minDelay time.Duration) time.Duration {
	delay := minDelay * time.Duration(hedgeLatencyFactor*p.meanLatency.Load()) / latencyScale
	return min(max(delay, minDelay), maxHedgeDelayFactor*minDelay)
}

// RecordLatency takes a successful call. The sample is capped, so that one stalled peer does not delay later hedges.
func (p *HedgePolicy) RecordLatency(latency, minDelay time.Duration) {
	sample, mean := int64(min(latency, p.GetDelay(minDelay))*latencyScale/minDelay), p.meanLatency.Load()
	p.meanLatency.Store(mean + (sample-mean)/64)
}

// HedgeWithPolicy is Hedge with the delay and the budget of policy.
func HedgeWithPolicy[T any](ctx context.Context, policy *HedgePolicy, candidateCount int, minDelay time.Duration, attempt func(ctx context.Context, index int) (T, error)) (T, error) {
	startTime, delay := time.Now(), policy.GetDelay(minDelay)
	if policy.hedgeCount.Load() > maxHedgeCount {
		delay = max(delay, overloadedHedgeDelay)
	}
	result, err := Hedge(ctx, candidateCount, delay, func(ctx context.Context, index int) (T, error) {
		if index > 0 {
			policy.hedgeCount.Add(1)
			defer policy.hedgeCount.Add(-1)
		}
		return attempt(ctx, index)
	})
	if err == nil {
		policy.RecordLatency(time.Since(startTime), minDelay)
	}
	return result, err
}
