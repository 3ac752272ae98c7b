package admission

import (
	"math"
	"math/bits"
	"time"
)

// Rates are costs per second, so 1 is the work of one processor. See journal/neighbors.md.
const (
	// A share is limited only for others that make minProtectedRequestRate small requests a second,
	// and do at least 1/protectedRateDivisor of its work.
	minProtectedRequestRate = 50
	protectedRateDivisor    = 4
	// A limit is at least the others' rate divided by floorRateDivisor, and the processors divided by floorProcessorDivisor.
	floorRateDivisor      = 8
	floorProcessorDivisor = 32
	// The others' latency may grow by baseSlowdown, or in proportion to the node's work. For bulk
	// work it may grow by maxBulkSlowdown at most.
	baseSlowdown    = 1.2
	maxBulkSlowdown = 1.3
	// A limit falls to minLimitFactor of itself at most. After that, its growth per period rises by growthStep.
	minLimitFactor = 0.7
	growthStep     = 0.03
	// headroomFactor times its mean rate is the limit of a share that is not delayed.
	headroomFactor = 2
	// meanPeriodCount is the weight of the moving averages, and how long a share counts as delayed.
	meanPeriodCount = 8
	// A load that came first sets the baseline of the others. So if their mean latency stays above
	// slowLatency, a share of few tenants restarts from its floor, once in restartPeriodCount periods.
	slowLatency        = 20 * time.Millisecond
	restartPeriodCount = 300
	// It stays there for drainPeriodCount periods, while the queues drain and the baseline falls.
	drainPeriodCount = 20
	// A share has few tenants if others have tenantCountFactor times as many.
	tenantCountFactor = 4
)

// latencySum adds the latencies of one Class.
type latencySum struct {
	seconds float64
	count   int
}

// periodUsage is what one share used in one period.
type periodUsage struct {
	cost      time.Duration
	latencies [ClassBulk]latencySum
	turnCount int
	// tenantMask has a bit for the hash of each top-level prefix.
	tenantMask uint64
	isDelayed  bool
}

// share is the state of the rate control for the bulk or the small requests of one principal.
type share struct {
	shareKey
	usage periodUsage
	// limit is a rate, which applies while isLimited.
	limit     float64
	isLimited bool
	// maxGrowth bounds the next factor of limit.
	maxGrowth, previousMargin float64

	// rate is that of the last period.
	rate                                                     float64
	meanRate, meanRequestRate, meanTurnRate, meanTenantCount float64
	// These count down in periods.
	delayedCountdown, restartCountdown int
}

type shareKey struct {
	principal uint64
	isBulk    bool
}

func (s *share) isProtected() bool { return !s.isBulk && s.delayedCountdown == 0 }

// protectedLoad sums shares that are neither bulk nor delayed.
type protectedLoad struct{ rate, requestRate, tenantCount float64 }

func (l *protectedLoad) addShare(s *share, weight float64) {
	l.rate += weight * s.meanRate
	l.requestRate += weight * s.meanRequestRate
	l.tenantCount += weight * s.meanTenantCount
}

// shareTable sets the limits of the shares. It has no clock and no lock.
type shareTable struct {
	processorCount int
	shares         map[shareKey]*share
	protected      protectedLoad
	// baselines are the mean latencies of the protected shares without a delayed one, or 0.
	baselines       [ClassBulk]float64
	slowPeriodCount int
}

func (t *shareTable) addShare(added *share) {
	t.shares[added.shareKey] = added
	others := t.sumOthers(added)
	added.maxGrowth = headroomFactor
	added.limit, added.isLimited = t.computeFloor(added, others), mayLimit(added, others)
}

// sumOthers returns the load to which s yields. That includes its principal's small requests if those are
// folder transactions. Other small requests may be a part of the same import or backup.
func (t *shareTable) sumOthers(s *share) protectedLoad {
	others := t.protected
	if own := t.shares[shareKey{principal: s.principal}]; own != nil && own.isProtected() && (own == s || own.meanTurnRate < minProtectedRequestRate) {
		others.addShare(own, -1)
	}
	return others
}

func mayLimit(s *share, others protectedLoad) bool {
	return others.requestRate >= minProtectedRequestRate &&
		(s.isBulk || protectedRateDivisor*others.rate >= s.meanRate && s.meanTenantCount < tenantCountFactor*others.tenantCount)
}

func (t *shareTable) computeFloor(s *share, others protectedLoad) float64 {
	floor := float64(t.processorCount) / floorProcessorDivisor
	if s.isBulk {
		floor *= 2
	}
	return max(floor, others.rate/floorRateDivisor)
}

func updateMean(mean *float64, sample float64) { *mean += (sample - *mean) / meanPeriodCount }

// finishPeriod sets the limits from the usage of a period of the given length, and resets that usage.
func (t *shareTable) finishPeriod(seconds float64) {
	var latencies [ClassBulk]latencySum
	delayedRate, isAboveFloor := 0.0, false
	var protected protectedLoad
	for _, s := range t.shares {
		if s.delayedCountdown = max(s.delayedCountdown-1, 0); s.usage.isDelayed {
			s.delayedCountdown = meanPeriodCount
		}
		requestCount := 0
		for class, sum := range s.usage.latencies {
			if requestCount += sum.count; s.isProtected() {
				latencies[class].seconds += sum.seconds
				latencies[class].count += sum.count
			}
		}
		s.rate = s.usage.cost.Seconds() / seconds
		updateMean(&s.meanRate, s.rate)
		updateMean(&s.meanRequestRate, float64(requestCount)/seconds)
		updateMean(&s.meanTurnRate, float64(s.usage.turnCount)/seconds)
		tenantCount := float64(bits.OnesCount64(s.usage.tenantMask))
		updateMean(&s.meanTenantCount, tenantCount)
		if s.meanTenantCount = max(s.meanTenantCount, tenantCount); s.isProtected() {
			protected.addShare(s, 1)
		} else if s.delayedCountdown > 0 {
			delayedRate += min(s.limit, max(s.meanRate, s.rate))
			isAboveFloor = isAboveFloor || s.limit > baseSlowdown*t.computeFloor(s, t.protected)
		}
	}
	t.protected = protected
	slowdown := t.measureSlowdown(latencies, delayedRate > 0, isAboveFloor)
	for _, s := range t.shares {
		t.adjustLimit(s, slowdown, delayedRate)
		s.usage = periodUsage{}
	}
}

// measureSlowdown returns the ratio of latencies to their baselines, and then updates those.
func (t *shareTable) measureSlowdown(latencies [ClassBulk]latencySum, hasDelayedShare, isAboveFloor bool) float64 {
	var total latencySum
	baselineSeconds := 0.0
	for class, sum := range latencies {
		if sum.seconds == 0 {
			continue
		}
		mean, baseline := sum.seconds/float64(sum.count), &t.baselines[class]
		if *baseline == 0 {
			*baseline = mean
		}
		total.seconds, total.count = total.seconds+sum.seconds, total.count+sum.count
		baselineSeconds += *baseline * float64(sum.count)
		switch {
		case !hasDelayedShare || mean < *baseline:
			updateMean(baseline, mean)
			*baseline = min(*baseline, headroomFactor*mean)
		case !isAboveFloor:
			// The others have become slower by themselves.
			updateMean(baseline, min(mean, *baseline*baseSlowdown))
		}
	}
	if t.slowPeriodCount++; total.seconds <= slowLatency.Seconds()*float64(total.count) {
		t.slowPeriodCount = 0
	}
	if baselineSeconds == 0 {
		return 1
	}
	return total.seconds / baselineSeconds
}

func (t *shareTable) adjustLimit(s *share, slowdown, delayedRate float64) {
	others := t.sumOthers(s)
	s.isLimited, s.restartCountdown = mayLimit(s, others), max(s.restartCountdown-1, 0)
	hasFewTenants := s.isBulk || tenantCountFactor*s.meanTenantCount <= others.tenantCount
	switch {
	case s.isLimited && hasFewTenants && t.slowPeriodCount >= meanPeriodCount/2 && s.restartCountdown == 0:
		s.limit, s.maxGrowth, s.restartCountdown = 0, 1, restartPeriodCount
	case s.isLimited && s.restartCountdown > restartPeriodCount-drainPeriodCount:
	case s.isLimited && s.delayedCountdown > 0:
		allowedSlowdown := max(baseSlowdown, 1+delayedRate/others.rate)
		if s.isBulk {
			allowedSlowdown = min(allowedSlowdown, maxBulkSlowdown)
		}
		s.scaleLimit(allowedSlowdown / slowdown)
	case s.delayedCountdown == 0:
		updateMean(&s.limit, 0)
		s.limit = max(s.limit, headroomFactor*s.meanRate)
	}
	s.limit = max(s.limit, t.computeFloor(s, others))
}

// scaleLimit takes the ratio of the allowed slowdown to the measured one.
func (s *share) scaleLimit(margin float64) {
	s.maxGrowth = min(s.maxGrowth+growthStep, headroomFactor)
	switch {
	case margin >= 1:
		s.limit = min(s.limit*min(margin*margin*margin, s.maxGrowth), max(s.limit, 2*headroomFactor*s.rate))
	case s.previousMargin == 0 || minLimitFactor*margin < s.previousMargin:
		// Otherwise the queues are draining already.
		if !s.usage.isDelayed {
			s.limit = min(s.limit, max(s.rate, s.meanRate)/minLimitFactor)
		}
		s.limit, s.maxGrowth = s.limit*max(math.Sqrt(margin), minLimitFactor), 1
	}
	s.previousMargin = margin
}
