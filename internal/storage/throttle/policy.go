package throttle

import (
	"math"
	"time"
)

const (
	// minRate is the floor of a share for which no target duration requires more, in bytes per second.
	minRate = 8 << 20
	// allProcessorsRate is the cost of using every processor, so that minRate is 1/24 of them. See journal/hot-replicas.md.
	allProcessorsRate = 24 * minRate
	// baselineWeight is the number of periods over which a baseline is averaged.
	baselineWeight = 8
)

// policy says how much spare capacity a share takes.
type policy struct {
	minRate, maxRate float64
	// The share tolerates a mean latency that exceeds its baseline by toleratedRatio of it, plus toleratedDelay.
	toleratedRatio float64
	toleratedDelay time.Duration
	// It also tolerates toleratedDeviations times the noise that the latency has without background work.
	toleratedDeviations float64
	// In a period without any added latency, the rate rises by half of minRate, or by growthRatio of itself.
	growthRatio float64
}

var (
	// A sync is a small part of a commit, so repair may add an absolute delay to it.
	repairPolicy      = policy{minRate: minRate, maxRate: 1 << 30, toleratedRatio: 0.5, toleratedDelay: time.Millisecond, toleratedDeviations: 2, growthRatio: 0.25}
	maintenancePolicy = policy{minRate: minRate, maxRate: 256 << 20, toleratedRatio: 0.25, toleratedDelay: 100 * time.Microsecond}
	journalReadPolicy = policy{minRate: minRate, maxRate: allProcessorsRate / 2, toleratedRatio: 0.25, toleratedDelay: time.Millisecond, toleratedDeviations: 2, growthRatio: 0.25}
	scrubPolicy       = policy{minRate: minRate, maxRate: minRate}
)

// computePressure returns the highest added latency of samples, as a multiple of the tolerated one.
func (p policy) computePressure(samples []sample) (pressure float64) {
	for _, s := range samples {
		if s.baseline == 0 {
			return math.Inf(1) // The rate falls until a baseline can be measured.
		}
		tolerated := p.toleratedRatio*float64(s.baseline) + p.toleratedDeviations*float64(s.deviation) + float64(p.toleratedDelay)
		pressure = max(pressure, float64(s.mean-s.baseline)/max(tolerated, 1))
	}
	return pressure
}

// shareState determines the rate of one share. It uses no clock.
type shareState struct {
	policy
	// spareRate is the rate that the foreground tolerates, and requiredRate the sum of the rates of RaiseFloor.
	spareRate    float64
	requiredRate int64
	// admittedBytes counts the work of the current period, and previousBytes that of the last.
	admittedBytes, previousBytes int
}

func (s *shareState) getFloor() float64 { return max(s.minRate, float64(s.requiredRate)) }

func (s *shareState) getRate() float64 { return max(s.spareRate, s.getFloor()) }

// isQuiet reports whether the share has stayed at its floor. Such work counts as none, so a foreground that has become
// slower by itself lowers the rates only until its baseline has followed.
func (s *shareState) isQuiet(elapsed time.Duration) bool {
	return s.spareRate <= s.getFloor() || float64(s.admittedBytes+s.previousBytes) <= 2*s.getFloor()*elapsed.Seconds()
}

func (s *shareState) finishPeriod(samples []sample, elapsed time.Duration) {
	current, usedRate, pressure := s.getRate(), float64(s.admittedBytes)/elapsed.Seconds(), s.computePressure(samples)
	next := current + max(s.minRate/2, current*s.growthRatio*(1-pressure))
	switch {
	case len(samples) == 0:
		next = 2 * current
	case pressure > 1 && s.growthRatio > 0:
		next = current / min(pressure, 2)
	case pressure > 1:
		next = current / 2
	case usedRate < current/2:
		// An unused rate is not known to be harmless, so new work starts from a moderate one.
		next = min(next, max(current*7/8, 4*s.minRate))
	}
	s.spareRate, s.admittedBytes, s.previousBytes = min(max(next, s.minRate), s.maxRate), 0, s.admittedBytes
}

// latency describes one Source.
type latency struct {
	// sum and count cover the current period.
	sum   time.Duration
	count int
	// baseline is a moving average over the quiet periods, or 0 before the first.
	baseline time.Duration
	// deviation is a moving average of the difference between consecutive quiet periods, so that a step counts only once.
	// lastQuietMean is the mean of the previous period, or 0 unless that was quiet.
	deviation, lastQuietMean time.Duration
}

// sample is the latency of one Source in one period.
type sample struct{ mean, baseline, deviation time.Duration }

func (l *latency) finishPeriod(isQuiet bool) sample {
	mean := max(l.sum/time.Duration(l.count), 1)
	l.sum, l.count = 0, 0
	if l.baseline == 0 && isQuiet {
		l.baseline = mean
	}
	// Without the bound, one stall would lift the limit until the next quiet periods.
	result := sample{mean: mean, baseline: l.baseline, deviation: min(l.deviation, l.baseline/2)}
	if isQuiet && l.lastQuietMean != 0 {
		l.deviation += ((mean - l.lastQuietMean).Abs() - l.deviation) / baselineWeight
	}
	if l.lastQuietMean = 0; isQuiet {
		l.lastQuietMean = mean
	}
	if isQuiet || mean < l.baseline {
		l.baseline += (mean - l.baseline) / baselineWeight
	}
	return result
}
