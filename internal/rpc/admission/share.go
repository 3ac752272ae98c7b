package admission

import (
	"cmp"
	"math"
	"math/bits"
	"time"
)

// Rates are costs per second, so 1 is the work of one processor. See journal/neighbors.md.
const (
	// A share is limited only for others that make minProtectedRequestRate reads and commits a second,
	// and do at least 1/protectedRateDivisor of its work or use 1/protectedProcessorDivisor of the processors.
	minProtectedRequestRate   = 50
	protectedRateDivisor      = 4
	protectedProcessorDivisor = 8
	// A limit is at least the others' rate divided by floorRateDivisor, and the processors divided by floorProcessorDivisor.
	floorRateDivisor      = 8
	floorProcessorDivisor = 64
	// The processors beyond reservedRateFactor times the protected rate count as idle. That allows for costs of twice their
	// estimates, at a utilization of 50%. The floors of the delayed transfer shares add up to idleTransferFraction of them.
	reservedRateFactor   = 4
	idleTransferFraction = 0.5
	// The others' latency may grow by baseSlowdown, or in proportion to the node's work. Bulk work
	// lengthens the tail more, so it counts divided by bulkCreditDivisor, and up to maxBulkSlowdown.
	baseSlowdown      = 1.2
	maxBulkSlowdown   = 2
	bulkCreditDivisor = 8
	// A share of few tenants slows a substantial load by at most this factor, however high its estimated cost.
	maxSubstantialSlowdown = 1.4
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
	// remote is the share's load at the reference node.
	remote shareSample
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

	// local describes the last period, and total adds the load at the reference node.
	local, total shareSample
	// baselines are the mean latencies while no share is delayed, or 0.
	baselines     [ClassOther]float64
	meanLocalRate float64

	meanRate, meanRequestRate, meanTurnRate, meanTenantCount float64
	// These count down in periods.
	delayedCountdown, restartCountdown int
}

type shareKey struct {
	principal          uint64
	isBulk, isTransfer bool
}

func (s *share) isProtected() bool { return !s.isBulk && s.delayedCountdown == 0 }

// protectedLoad sums shares that are neither bulk nor delayed.
type protectedLoad struct{ rate, localRate, requestRate, tenantCount float64 }

func (l *protectedLoad) addShare(s *share, weight float64) {
	l.rate += weight * s.meanRate
	l.localRate += weight * s.meanLocalRate
	l.requestRate += weight * s.meanRequestRate
	l.tenantCount += weight * s.meanTenantCount
}

// shareTable sets the limits of the shares. It has no clock and no lock.
type shareTable struct {
	processorCount       int
	shares               map[shareKey]*share
	protected            protectedLoad
	slowPeriodCount      int
	delayedTransferCount int
}

func (t *shareTable) addShare(added *share) {
	t.shares[added.shareKey] = added
	others := t.sumOthers(added)
	added.maxGrowth = headroomFactor
	added.limit, added.isLimited = t.computeFloor(added, others), t.mayLimit(added, others)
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

func (t *shareTable) isSubstantialLoad(load protectedLoad) bool {
	return protectedProcessorDivisor*load.rate >= float64(t.processorCount)
}

func (t *shareTable) mayLimit(s *share, others protectedLoad) bool {
	hasProtectedLoad := protectedRateDivisor*others.rate >= s.meanRate || t.isSubstantialLoad(others)
	return others.requestRate >= minProtectedRequestRate &&
		(s.isBulk || hasProtectedLoad && s.meanTenantCount < tenantCountFactor*others.tenantCount)
}

func (t *shareTable) computeFloor(s *share, others protectedLoad) float64 {
	floor := float64(t.processorCount) / floorProcessorDivisor
	if s.isBulk {
		floor *= 2
	}
	if s.isTransfer {
		idleProcessors := float64(t.processorCount) - reservedRateFactor*t.protected.rate
		floor = max(floor, idleTransferFraction*idleProcessors/float64(max(t.delayedTransferCount, 1)))
	}
	return max(floor, others.localRate/floorRateDivisor)
}

func updateMean(mean *float64, sample float64) { *mean += (sample - *mean) / meanPeriodCount }

// finishPeriod sets the limits from the usage of a period of the given length, and resets that usage.
func (t *shareTable) finishPeriod(seconds float64) {
	delayedRate, isAboveFloor := 0.0, false
	var protected protectedLoad
	delayedTransferCount := 0
	for _, s := range t.shares {
		if s.updateMeans(seconds); s.isProtected() {
			protected.addShare(s, 1)
		} else if s.delayedCountdown > 0 {
			delayedRate += min(s.limit, s.getRecentRate())
			isAboveFloor = isAboveFloor || s.limit > baseSlowdown*t.computeFloor(s, t.protected)
			if s.isTransfer {
				delayedTransferCount++
			}
		}
	}
	t.protected, t.delayedTransferCount = protected, delayedTransferCount
	slowdown := t.measureSlowdown(delayedRate > 0, isAboveFloor)
	for _, s := range t.shares {
		t.adjustLimit(s, slowdown, delayedRate)
		s.usage = periodUsage{}
	}
}

func (s *share) getRecentRate() float64 { return max(s.meanLocalRate, float64(s.local.Rate)) }

func (s *share) updateMeans(seconds float64) {
	if s.delayedCountdown = max(s.delayedCountdown-1, 0); s.usage.isDelayed {
		s.delayedCountdown = meanPeriodCount
	}
	s.local = shareSample{
		Principal: s.principal, Rate: float32(s.usage.cost.Seconds() / seconds), TurnRate: float32(float64(s.usage.turnCount) / seconds),
		TenantCount: float32(bits.OnesCount64(s.usage.tenantMask)),
	}
	for class, sum := range s.usage.latencies {
		s.local.RequestRates[class], s.local.Concurrencies[class] = float32(float64(sum.count)/seconds), float32(sum.seconds/seconds)
	}
	s.total = s.local
	s.total.addSample(s.usage.remote)
	updateMean(&s.meanLocalRate, float64(s.local.Rate))
	updateMean(&s.meanRate, float64(s.total.Rate))
	updateMean(&s.meanRequestRate, float64(s.total.RequestRates[ClassRead]+s.total.RequestRates[ClassCommit]))
	updateMean(&s.meanTurnRate, float64(s.total.TurnRate))
	tenantCount := float64(max(s.local.TenantCount, s.usage.remote.TenantCount))
	updateMean(&s.meanTenantCount, tenantCount)
	s.meanTenantCount = max(s.meanTenantCount, tenantCount)
}

// measureSlowdown returns the ratio of the protected latencies to their baselines, and then updates those.
func (t *shareTable) measureSlowdown(hasDelayedShare, isAboveFloor bool) float64 {
	var requestRate, concurrency, baselineConcurrency float64
	for _, s := range t.shares {
		for class := range ClassOther {
			if !s.isProtected() || s.total.Concurrencies[class] == 0 {
				continue
			}
			rate := float64(s.total.RequestRates[class])
			mean, baseline := float64(s.total.Concurrencies[class])/rate, &s.baselines[class]
			*baseline = cmp.Or(*baseline, mean)
			requestRate, concurrency, baselineConcurrency = requestRate+rate, concurrency+rate*mean, baselineConcurrency+rate**baseline
			switch {
			case !hasDelayedShare || mean < *baseline:
				updateMean(baseline, mean)
				*baseline = min(*baseline, headroomFactor*mean)
			case !isAboveFloor:
				// The share has become slower by itself.
				updateMean(baseline, min(mean, *baseline*baseSlowdown))
			}
		}
	}
	if t.slowPeriodCount++; concurrency <= slowLatency.Seconds()*requestRate {
		t.slowPeriodCount = 0
	}
	if baselineConcurrency == 0 {
		return 1
	}
	return concurrency / baselineConcurrency
}

func (t *shareTable) adjustLimit(s *share, slowdown, delayedRate float64) {
	others := t.sumOthers(s)
	s.isLimited, s.restartCountdown = t.mayLimit(s, others), max(s.restartCountdown-1, 0)
	hasFewTenants := s.isBulk || tenantCountFactor*s.meanTenantCount <= others.tenantCount
	switch {
	case s.isLimited && hasFewTenants && t.slowPeriodCount >= meanPeriodCount/2 && s.restartCountdown == 0:
		s.limit, s.maxGrowth, s.restartCountdown = 0, 1, restartPeriodCount
	case s.isLimited && s.restartCountdown > restartPeriodCount-drainPeriodCount:
	case s.isLimited && s.delayedCountdown > 0:
		allowedSlowdown := max(baseSlowdown, 1+delayedRate/others.rate)
		if s.isBulk {
			allowedSlowdown = min(baseSlowdown+delayedRate/others.rate/bulkCreditDivisor, maxBulkSlowdown)
		} else if hasFewTenants && t.isSubstantialLoad(others) {
			allowedSlowdown = min(allowedSlowdown, maxSubstantialSlowdown)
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
		s.limit = min(s.limit*min(margin*margin*margin, s.maxGrowth), max(s.limit, 2*headroomFactor*float64(s.local.Rate)))
	case s.previousMargin == 0 || minLimitFactor*margin < s.previousMargin:
		// Otherwise the queues are draining already.
		if !s.usage.isDelayed {
			s.limit = min(s.limit, s.getRecentRate()/minLimitFactor)
		}
		s.limit, s.maxGrowth = s.limit*max(math.Sqrt(margin), minLimitFactor), max(1, baseSlowdown*margin)
	}
	s.previousMargin = margin
}
