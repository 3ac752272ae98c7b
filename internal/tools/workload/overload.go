package workload

import "time"

const (
	// The offered rates are multiples of RunOptions.Rate, which is the capacity.
	normalLoadFactor = 0.7
	overloadFactor   = 3
	// overloadQueueLength is short, or the recovery time would measure the generator's own backlog.
	overloadQueueLength = 1024
	// recoveredSecondCount consecutive seconds within the latency limit end the recovery.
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
	// RecoverySeconds runs from the end of the burst until p99 is normal. It is nil if p99 never was.
	RecoverySeconds *int `json:"recovery_seconds"`
}

// overload offers 70% of the capacity, then three times the capacity, then 70% again.
type overload struct {
	emptyScenario
	runner                 *runner
	startSecond, endSecond int
}

func newOverload(r *runner) *overload {
	options := r.options
	startSecond := int((options.Duration - options.OverloadDuration) / 3 / time.Second)
	s := &overload{runner: r, startSecond: startSecond, endSecond: startSecond + int(options.OverloadDuration/time.Second)}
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
	seconds := s.runner.recorder.seconds
	report.Overload = &OverloadReport{StartSecond: s.startSecond, EndSecond: s.endSecond}
	for _, second := range seconds[s.startSecond:s.endSecond] {
		report.Overload.GoodputPerSecond += float64(second.counts.AcknowledgedCount) / float64(s.endSecond-s.startSecond)
	}
	normalCount := 0
	for index, second := range seconds[s.endSecond:] {
		if normalCount++; second.getPercentile(0.99) > report.LatencyLimit {
			normalCount = 0
		}
		if normalCount == recoveredSecondCount {
			report.Overload.RecoverySeconds = new(index + 1 - recoveredSecondCount)
			return
		}
	}
}
