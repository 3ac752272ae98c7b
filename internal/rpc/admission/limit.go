package admission

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// Work is queueing while all but its fastest 1/fastSampleDivisor exceed 1.5 times the base latency by queueingAllowance.
	fastSampleDivisor = 5
	queueingAllowance = 40 * time.Millisecond
	// A round has at least minRoundSampleCount samples, and lasts about twice their latency.
	minRoundSampleCount = 8
	maxRoundSampleCount = 4096
	minRoundDuration    = 50 * time.Millisecond
	// A queue is standing once all rounds of standingDuration have been slow. Pauses of nodes let a fast one through.
	standingDuration = 500 * time.Millisecond
	// For lossMemory after a round that lost most of its work, a new base latency does not restore the initial limit.
	lossMemory = 30 * time.Second
	// Each round moves the base latency by 1/baseSmoothingDivisor of its distance from the measured one.
	baseSmoothingDivisor = 16
	// So little work in progress causes no queue, so its latency is the base latency.
	minLimit = 32
	// The limit stays within maxLimitFactor times its initial value.
	maxLimitFactor = 8
	// limitIncrement makes limits that share a bottleneck converge on equal values.
	limitIncrement     = 2
	accelerationFactor = 1.1
	maxStepCount       = 8
	// The targets of limits that share a bottleneck have at least this ratio.
	peerTargetRatio = 0.6
	// lostLatency is the sample of work that was refused, or that its caller gave up.
	lostLatency = time.Duration(math.MaxInt64)
)

// limit derives a bound on the work in progress from the latency of that work. It has no clock, lock or goroutine.
//
// Once per round it multiplies the bound by the ratio of the target to the latency of the fastest fifth. A standing queue
// delays those too, and a failed shard, a busy folder or a pause does not. It halves the bound if most of the work is lost.
// A latency that no reduction lowers drives the bound to minLimit, and there becomes the base. See journal/admission-by-delay.md.
type limit struct {
	initial, value float64
	// baseLatency is that of the fastest fifth without queueing, and medianLatency that of the last round that had one.
	baseLatency, medianLatency time.Duration
	// These are the ends of the last round within the target, and of the last that lost most of its work.
	fastRoundTime, lostRoundTime time.Time
	// stepCount counts the consecutive increases of value, or if negative its reductions.
	stepCount int

	// A round takes the samples of work that began after its start, which the current value has admitted.
	roundStartTime, roundEndTime time.Time
	latencies                    []time.Duration
	// isBinding reports that work has waited for admission during the round.
	isBinding bool
}

func (l *limit) getTargetLatency() time.Duration { return l.baseLatency*3/2 + queueingAllowance }

// addSample takes work that ran from startTime to now, while heldCount others run, and reports whether that ends a round.
func (l *limit) addSample(startTime, now time.Time, isLost bool, heldCount int64, hasWaiters bool) (isRoundOver bool) {
	if startTime.Before(l.roundStartTime) {
		return false
	}
	latency := now.Sub(startTime)
	if len(l.latencies) == 0 {
		l.roundEndTime = now.Add(max(minRoundDuration, min(latency, l.getTargetLatency())))
	}
	if isLost {
		latency = lostLatency
	}
	l.latencies, l.isBinding = append(l.latencies, latency), l.isBinding || hasWaiters
	if count := len(l.latencies); count < minRoundSampleCount || now.Before(l.roundEndTime) && count < maxRoundSampleCount {
		return false
	}
	if slices.Sort(l.latencies); l.latencies[len(l.latencies)/2] == lostLatency {
		// The reduction must take effect at once, since nothing is served meanwhile.
		l.value = min(l.value, float64(heldCount))
	}
	l.finishRound(now, l.latencies[len(l.latencies)/fastSampleDivisor], l.latencies[len(l.latencies)/2])
	l.roundStartTime, l.latencies, l.isBinding = now, l.latencies[:0], false
	return true
}

func (l *limit) finishRound(now time.Time, latency, median time.Duration) {
	if median == lostLatency {
		l.lostRoundTime = now
		l.reduceValue(0)
		return
	}
	l.medianLatency = median
	ratio := float64(l.getTargetLatency()) / float64(cmp.Or(latency, 1))
	if !l.isBinding {
		l.baseLatency += (min(latency, l.getTargetLatency()) - l.baseLatency) / baseSmoothingDivisor
	}
	switch {
	case ratio >= 1:
		l.fastRoundTime = now
		l.raiseValue(ratio)
	case now.Sub(l.fastRoundTime) < standingDuration:
		l.stepCount = 0
	case l.value > minLimit || now.Sub(l.lostRoundTime) < 2*(standingDuration+latency):
		// After a loss, the queue may still hold work that its callers have given up.
		l.reduceValue(ratio)
	case ratio > peerTargetRatio:
		// Another limit may be holding the latency at its own target. A new base would begin a race of targets.
		l.baseLatency, l.fastRoundTime = (latency+latency/32-queueingAllowance)*2/3, now
	case now.Sub(l.lostRoundTime) < lossMemory:
		// The initial value would lose the work again, so the value grows by rounds.
		l.baseLatency, l.fastRoundTime = latency, now
	default:
		l.baseLatency, l.value, l.fastRoundTime = latency, l.initial, now
	}
}

// A queue responds to the first change of the value. Further ones in the same direction accelerate, since the latency does not depend on it.
func (l *limit) reduceValue(ratio float64) {
	l.stepCount = min(l.stepCount, 0)
	l.value = max(minLimit, l.value*max(0.5, ratio*math.Pow(accelerationFactor, float64(l.stepCount))))
	l.stepCount--
}

func (l *limit) raiseValue(ratio float64) {
	maxValue := max(l.initial, l.value)
	if l.stepCount = max(l.stepCount, 0); l.isBinding {
		maxValue = maxLimitFactor * l.initial
	}
	// The square root damps the growth, since the latency is flat until a queue forms.
	l.value = min(maxValue, l.value*min(2, math.Sqrt(ratio*math.Pow(accelerationFactor, float64(l.stepCount))))+limitIncrement)
	l.stepCount = min(l.stepCount+1, maxStepCount)
}
