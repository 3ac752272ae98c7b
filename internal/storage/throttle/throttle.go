// Package throttle holds the one rate limiter that a node's background work shares: repair,
// scrubbing, collection, compaction, range transfer and index rebuilds.
//
// Invariants:
//   - The rate stays between the limiter's bounds, so background work always progresses.
//   - It halves while a foreground latency is well above its value without background work.
package throttle

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	burstBytes = 512 << 10
	// adjustInterval is the period over which latencies are averaged, and between changes of the rate.
	adjustInterval = 200 * time.Millisecond
	// A latency is degraded above degradedRatio times its baseline plus degradedMargin.
	degradedRatio  = 1.25
	degradedMargin = 100 * time.Microsecond
	// baselineWeight is the number of periods over which a baseline is averaged.
	baselineWeight = 8
)

// Source is a kind of foreground operation. Each has its own baseline latency.
type Source int

// The sources of foreground latency.
const (
	SourceCommit Source = iota
	SourceLogSync
	SourceBundleSync
	SourceChunkSync
	// SourceRead is a read of a shard replica, including its wait for the snapshot.
	SourceRead
	sourceCount
)

// latency describes one Source.
type latency struct {
	// sum and count cover the current period.
	sum   time.Duration
	count int
	// baseline is a moving average over the periods with little background work, or 0 before the first.
	baseline time.Duration
}

// Limiter bounds the bytes per second of background work. A nil Limiter imposes no bound.
type Limiter struct {
	tokens           *rate.Limiter
	minRate, maxRate float64

	mutex       sync.Mutex
	periodStart time.Time
	// admittedBytes counts the background work of the current period, and previousBytes that of the last.
	admittedBytes, previousBytes int
	latencies                    [sourceCount]latency
	// lastCommitTime is that of the last SourceCommit or SourceBundleSync. An idle log syncs too.
	lastCommitTime time.Time
}

// NewLimiter returns a Limiter that admits a fixed bytesPerSecond.
func NewLimiter(bytesPerSecond float64) *Limiter {
	return NewAdaptiveLimiter(bytesPerSecond, bytesPerSecond)
}

// NewAdaptiveLimiter returns a Limiter that admits maxRate bytes per second on an idle node, and as
// little as minRate while that slows the foreground.
func NewAdaptiveLimiter(minRate, maxRate float64) *Limiter {
	return &Limiter{tokens: rate.NewLimiter(rate.Limit(maxRate), burstBytes), minRate: minRate, maxRate: maxRate, periodStart: time.Now()}
}

// GetRate returns the current bound, in bytes per second.
func (l *Limiter) GetRate() float64 { return float64(l.tokens.Limit()) }

// WaitForBytes blocks until byteCount bytes of background work may run, or ctx ends.
func (l *Limiter) WaitForBytes(ctx context.Context, byteCount int) error {
	for l != nil && byteCount > 0 {
		step := min(byteCount, burstBytes)
		if err := l.tokens.WaitN(ctx, step); err != nil {
			return err
		}
		byteCount -= step
		l.mutex.Lock()
		l.admittedBytes += step
		l.finishPeriodIfDue()
		l.mutex.Unlock()
	}
	return ctx.Err()
}

// ObserveLatency records the duration of one foreground operation.
func (l *Limiter) ObserveLatency(source Source, duration time.Duration) {
	if l == nil {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.latencies[source].sum += duration
	l.latencies[source].count++
	if source == SourceCommit || source == SourceBundleSync {
		l.lastCommitTime = time.Now()
	}
	l.finishPeriodIfDue()
}

// IsServingCommits reports whether the node has recently taken part in a commit. Bulk writes should
// then leave room for the syncs of further ones.
func (l *Limiter) IsServingCommits() bool {
	if l == nil {
		return false
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return time.Since(l.lastCommitTime) < adjustInterval
}

// finishPeriodIfDue adjusts the rate. The caller holds the mutex.
func (l *Limiter) finishPeriodIfDue() {
	elapsed := time.Since(l.periodStart)
	if elapsed < adjustInterval {
		return
	}
	current := l.GetRate()
	// Work at the lowest rate counts as none. A foreground that has become slower by itself
	// therefore lowers the rate only until its baseline has followed.
	isQuiet := current <= l.minRate || float64(l.admittedBytes+l.previousBytes) <= 2*l.minRate*elapsed.Seconds()
	isIdle, isDegraded := true, false
	for index := range l.latencies {
		if observed := &l.latencies[index]; observed.count > 0 {
			isIdle = false
			isDegraded = observed.finishPeriod(isQuiet) || isDegraded
		}
	}
	next := current + l.minRate/2
	switch {
	case isIdle:
		next = 2 * current
	case isDegraded:
		next = current / 2
	case float64(l.admittedBytes) < current*elapsed.Seconds()/2:
		// An unused rate is not known to be harmless, so new work starts from a moderate one.
		next = min(next, max(current*7/8, 4*l.minRate))
	}
	l.tokens.SetLimit(rate.Limit(min(max(next, l.minRate), l.maxRate)))
	l.periodStart, l.admittedBytes, l.previousBytes = l.periodStart.Add(elapsed), 0, l.admittedBytes
}

// finishPeriod reports whether the period's mean is degraded. A source without a baseline is, so
// that the rate falls until one can be measured.
func (l *latency) finishPeriod(isQuiet bool) (isDegraded bool) {
	mean := max(l.sum/time.Duration(l.count), 1)
	l.sum, l.count = 0, 0
	if l.baseline == 0 && isQuiet {
		l.baseline = mean
	}
	isDegraded = l.baseline == 0 || mean > time.Duration(degradedRatio*float64(l.baseline))+degradedMargin
	if isQuiet || mean < l.baseline {
		l.baseline += (mean - l.baseline) / baselineWeight
	}
	return isDegraded
}
