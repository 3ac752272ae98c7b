package admission

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"
)

const (
	// A report names the busiest principals, and sums the others under principal 0.
	maxNamedPrincipalCount = 3
	maxReferenceAge        = 1500 * time.Millisecond
)

// shareSample describes the small requests of a principal in one period. Its rates are per second.
type shareSample struct {
	Principal                   uint64
	Rate, TurnRate, TenantCount float32
	// Concurrencies are the request rates times the mean latencies.
	RequestRates, Concurrencies [ClassBulk]float32
}

func (s *shareSample) addSample(other shareSample) {
	s.Rate, s.TurnRate, s.TenantCount = s.Rate+other.Rate, s.TurnRate+other.TurnRate, s.TenantCount+other.TenantCount
	for class := range ClassBulk {
		s.RequestRates[class] += other.RequestRates[class]
		s.Concurrencies[class] += other.Concurrencies[class]
	}
}

// BuildReport describes the load that the Scheduler protects. The node whose report has the highest
// weight serves the most tenants. A node with little load returns 0 and nil.
func (s *Scheduler) BuildReport() (weight uint32, report []byte) {
	s.mutex.Lock()
	s.finishPeriodsIfDue(time.Now())
	var samples []shareSample
	var total shareSample
	for _, b := range s.buckets {
		if b.isProtected() && b.local.Rate > 0 {
			samples = append(samples, b.local)
			total.addSample(b.local)
		}
	}
	s.mutex.Unlock()
	if total.RequestRates[ClassRead]+total.RequestRates[ClassCommit] < minProtectedRequestRate {
		return 0, nil
	}
	slices.SortFunc(samples, func(a, b shareSample) int { return cmp.Compare(b.Rate, a.Rate) })
	if len(samples) > maxNamedPrincipalCount {
		var others shareSample
		for _, sample := range samples[maxNamedPrincipalCount:] {
			others.addSample(sample)
		}
		samples = append(samples[:maxNamedPrincipalCount], others)
	}
	if weight = uint32(total.TenantCount); total.RequestRates[ClassCommit] > 0 {
		weight *= 2 // The latency of commits reflects the most nodes.
	}
	report, _ = binary.Append(nil, binary.LittleEndian, samples) // The type has a fixed size.
	return weight, report
}

// SetReferenceReport makes the Scheduler protect the load in another node's report as if it were local. Otherwise
// nothing would limit a principal at a node that the others do not call. A malformed report counts as empty.
func (s *Scheduler) SetReferenceReport(report []byte) {
	samples := make([]shareSample, len(report)/binary.Size(shareSample{}))
	if length, err := binary.Decode(report, binary.LittleEndian, samples); err != nil || length != len(report) {
		samples = nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reference, s.referenceTime = samples, time.Now()
}

// addReferenceLoad requires s.mutex.
func (s *Scheduler) addReferenceLoad(now time.Time) {
	if now.Sub(s.referenceTime) <= maxReferenceAge {
		for _, sample := range s.reference {
			s.findOrAddBucket(shareKey{principal: sample.Principal}).usage.remote = sample
		}
	}
}
