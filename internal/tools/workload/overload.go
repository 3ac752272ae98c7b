package workload

import (
	"slices"
	"time"
)

const (
	// The offered rates are multiples of RunOptions.Rate, which is the capacity.
	normalLoadFactor = 0.7
	overloadFactor   = 3
	// overloadQueueLength is short, or the recovery time would measure the generator's own backlog.
	overloadQueueLength = 1024
	// normalLatencyFactor times the median second's p99 before the burst is still normal.
	normalLatencyFactor = 1.5
	// recoveredSecondCount consecutive seconds with a normal p99 end the recovery.
	recoveredSecondCount = 3
	minRecoveryWindow    = 15 * time.Second
)

// OverloadReport describes the burst of the overload scenario.
type OverloadReport struct {
	// StartSecond and EndSecond delimit the burst in the timeline.
	StartSecond int `json:"start_second"`
	EndSecond   int `json:"end_second"`
	// GoodputPerSecond is the rate of commits acknowledged during the burst.
	GoodputPerSecond float64 `json:"goodput_per_second"`
	// NormalLatency is the latency limit, or more if the p99 was near or above that before the burst.
	NormalLatency Milliseconds `json:"normal_latency_ms"`
	// RecoverySeconds runs from the end of the burst until p99 is normal. It is nil if p99 never was.
	RecoverySeconds *int `json:"recovery_seconds"`
}

// overload offers 70% of the capacity, then three times the capacity, then 70% again.
type overload struct {
	emptyScenario
	startSecond, endSecond int
}

func newOverload(r *runner) *overload {
	options := r.options
	startSecond := int((options.Duration - options.OverloadDuration) / 3 / time.Second)
	s := &overload{startSecond: startSecond, endSecond: startSecond + int(options.OverloadDuration/time.Second)}
	burstStart := options.Warmup + time.Duration(s.startSecond)*time.Second
	burstEnd := options.Warmup + time.Duration(s.endSecond)*time.Second
	r.queueLength = overloadQueueLength
	r.getRate = func(offset time.Duration) float64 {
		if offset >= burstStart && offset < burstEnd {
			return overloadFactor * options.Rate
		}
		return normalLoadFactor * options.Rate
	}
	return s
}

func (s *overload) fillReport(report *Report) {
	report.Overload = &OverloadReport{StartSecond: s.startSecond, EndSecond: s.endSecond}
}

// evaluateTimeline sets every field but StartSecond and EndSecond. The timeline of an interrupted run may end at any second.
func (r *OverloadReport) evaluateTimeline(timeline []TimelineSecond, latencyLimit Milliseconds) {
	r.GoodputPerSecond, r.NormalLatency, r.RecoverySeconds = 0, latencyLimit, nil
	var earlierLatencies []Milliseconds
	for _, second := range timeline[:min(r.EndSecond, len(timeline))] {
		if second.Second >= r.StartSecond {
			r.GoodputPerSecond += float64(second.CommittedCount) / float64(r.EndSecond-r.StartSecond)
		} else if second.P99 != nil && *second.P99 != InfiniteLatency {
			earlierLatencies = append(earlierLatencies, *second.P99)
		}
	}
	if slices.Sort(earlierLatencies); len(earlierLatencies) > 0 {
		r.NormalLatency = max(latencyLimit, normalLatencyFactor*earlierLatencies[len(earlierLatencies)/2])
	}
	normalCount := 0
	for index, second := range timeline[min(r.EndSecond, len(timeline)):] {
		if normalCount++; second.P99 == nil || *second.P99 > r.NormalLatency {
			normalCount = 0
		}
		if normalCount == recoveredSecondCount {
			r.RecoverySeconds = new(index + 1 - recoveredSecondCount)
			return
		}
	}
}
