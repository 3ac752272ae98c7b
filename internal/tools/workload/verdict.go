package workload

import (
	"fmt"
	"slices"
)

const (
	// intervalSeconds is the length of a judged interval, and of the unjudged one after an event.
	intervalSeconds = 5
	// minGoodputShare is a share of the offered rate, and minOverloadGoodputShare one of the capacity.
	minGoodputShare         = 0.9
	minOverloadGoodputShare = 0.8
	maxStatusLatency        = Milliseconds(1000)
	// DefaultLatencyLimit is the p99 up to which a rate is sustained, unless the floor allows more.
	DefaultLatencyLimit = Milliseconds(25)
	// The hosts have spoiled a run if a floor has a p99 above maxFloorP99, or commits less than minFloorRateShare of its arrivals.
	maxFloorP99       = Milliseconds(250)
	minFloorRateShare = 0.98
)

// The phases of an Interval.
const (
	PhaseSteady   = "steady"
	PhaseSettling = "settling"
	PhaseOverload = "overload"
)

// FloorRun is the output of `floor merge --json`.
type FloorRun struct {
	OfferedPerSecond   float64      `json:"offered_per_second"`
	CommittedPerSecond float64      `json:"committed_per_second"`
	P50                Milliseconds `json:"p50_ms"`
	P99                Milliseconds `json:"p99_ms"`
}

// Floor is the least latency that the hosts allowed around a run. P50 and P99 are means over Runs.
type Floor struct {
	Runs []FloorRun   `json:"runs"`
	P50  Milliseconds `json:"p50_ms"`
	P99  Milliseconds `json:"p99_ms"`
	// IsSpoiled means that the run counts neither as sustained nor as failed.
	IsSpoiled bool `json:"spoiled"`
}

// Interval sums intervalSeconds of the timeline.
type Interval struct {
	StartSecond        int     `json:"start_second"`
	Phase              string  `json:"phase"`
	OfferedPerSecond   float64 `json:"offered_per_second"`
	CommittedPerSecond float64 `json:"committed_per_second"`
	FailedPerSecond    float64 `json:"failed_per_second"`
	// ShortPerSecond counts the arrivals that found too few files, which is no fault of the store.
	ShortPerSecond float64 `json:"short_per_second"`
	// RequiredPerSecond is 0 in PhaseSettling.
	RequiredPerSecond float64 `json:"required_per_second"`
	// These are the largest of any second.
	P99           *Milliseconds `json:"p99_ms"`
	StatusLatency *Milliseconds `json:"status_ms"`
	// Miss is empty, "goodput" or "status".
	Miss string `json:"miss,omitempty"`
}

// Verdict compares the timeline of an open loop with the targets for outages and overload.
type Verdict struct {
	// EventSeconds are the seconds in which a fault began or ended.
	EventSeconds []int      `json:"event_seconds,omitempty"`
	Intervals    []Interval `json:"intervals"`
	// Misses has one sentence for each missed target.
	Misses []string `json:"misses,omitempty"`
}

// ApplyFloor sets the latency limit from runs of the floor, unless the hosts have spoiled one. Call Evaluate afterwards.
func (r *Report) ApplyFloor(runs []FloorRun) {
	r.Floor = &Floor{Runs: runs}
	for _, run := range runs {
		r.Floor.P50 = min(InfiniteLatency, r.Floor.P50+run.P50/Milliseconds(len(runs)))
		r.Floor.P99 = min(InfiniteLatency, r.Floor.P99+run.P99/Milliseconds(len(runs)))
		r.Floor.IsSpoiled = r.Floor.IsSpoiled || run.CommittedPerSecond < minFloorRateShare*run.OfferedPerSecond || run.P99 > maxFloorP99
	}
	if r.LatencyLimit = DefaultLatencyLimit; !r.Floor.IsSpoiled {
		r.LatencyLimit = max(DefaultLatencyLimit, 2*r.Floor.P99)
	}
}

// Evaluate sets IsSustained, and from the timeline Verdict and the figures of Overload. eventSeconds become Verdict.EventSeconds.
func (r *Report) Evaluate(eventSeconds []int) {
	r.IsSustained = r.P99 <= r.LatencyLimit && r.FailedCount == 0 && !r.IsLagGrowing && r.AuditOK && (r.Floor == nil || !r.Floor.IsSpoiled)
	if r.Verdict = nil; len(r.Timeline) == 0 || r.OfferedRate == 0 {
		return
	}
	r.Verdict = &Verdict{EventSeconds: eventSeconds}
	boundaries := append([]int{0, len(r.Timeline)}, eventSeconds...)
	if r.Overload != nil {
		r.Overload.evaluateTimeline(r.Timeline, r.LatencyLimit)
		boundaries = append(boundaries, r.Overload.StartSecond, r.Overload.EndSecond)
	}
	boundaries = slices.Compact(slices.Sorted(slices.Values(boundaries)))
	for index, start := range boundaries[:slices.Index(boundaries, len(r.Timeline))] {
		if start >= 0 {
			r.addIntervals(start, boundaries[index+1], slices.Contains(eventSeconds, start) || r.Overload != nil && start == r.Overload.EndSecond)
		}
	}
	r.addMisses()
}

// addIntervals covers the seconds from start to before end. The last interval may overlap the one before it.
func (r *Report) addIntervals(start, end int, followsEvent bool) {
	if followsEvent {
		r.addInterval(r.Timeline[start:min(end, start+intervalSeconds)], PhaseSettling)
		start += intervalSeconds
	}
	phase := PhaseSteady
	if r.Overload != nil && start >= r.Overload.StartSecond && start < r.Overload.EndSecond {
		phase = PhaseOverload
	}
	for second := start; second < end && end-start >= intervalSeconds; second += intervalSeconds {
		r.addInterval(r.Timeline[min(second, end-intervalSeconds):][:intervalSeconds], phase)
	}
}

func (r *Report) addInterval(seconds []TimelineSecond, phase string) {
	interval, secondCount := Interval{StartSecond: seconds[0].Second, Phase: phase}, float64(len(seconds))
	for _, second := range seconds {
		interval.OfferedPerSecond += float64(second.OfferedCount) / secondCount
		interval.CommittedPerSecond += float64(second.CommittedCount) / secondCount
		interval.FailedPerSecond += float64(second.FailedCount) / secondCount
		interval.ShortPerSecond += float64(second.ShortCount) / secondCount
		interval.P99, interval.StatusLatency = getLargerLatency(interval.P99, second.P99), getLargerLatency(interval.StatusLatency, second.StatusLatency)
	}
	switch phase {
	case PhaseSteady:
		interval.RequiredPerSecond = minGoodputShare * interval.OfferedPerSecond
	case PhaseOverload:
		part, _ := ParsePart(r.Part) // Run and MergeReports have validated it.
		interval.RequiredPerSecond = minOverloadGoodputShare * r.OfferedRate / float64(max(1, part.Count))
	}
	if interval.CommittedPerSecond < interval.RequiredPerSecond {
		interval.Miss = "goodput"
	} else if phase != PhaseSettling && interval.StatusLatency != nil && *interval.StatusLatency > maxStatusLatency {
		interval.Miss = "status"
	}
	r.Verdict.Intervals = append(r.Verdict.Intervals, interval)
}

func (r *Report) addMisses() {
	missCounts, verdict := map[string]int{}, r.Verdict
	for _, interval := range verdict.Intervals {
		missCounts[interval.Miss]++
		if interval.Miss == "goodput" && interval.CommittedPerSecond+interval.ShortPerSecond >= interval.RequiredPerSecond {
			missCounts["short"]++
		}
	}
	if count := missCounts["goodput"]; count > 0 {
		verdict.Misses = append(verdict.Misses, fmt.Sprintf("%d of %d intervals committed too little", count, len(verdict.Intervals)))
	}
	if count := missCounts["short"]; count > 0 {
		verdict.Misses = append(verdict.Misses, fmt.Sprintf("in %d of them the generator's arrivals with too few files exceed the deficit", count))
	}
	if count := missCounts["status"]; count > 0 {
		verdict.Misses = append(verdict.Misses, fmt.Sprintf("the status took over %.0f ms in %d intervals that committed enough", maxStatusLatency, count))
	}
	if r.Overload != nil && (r.Overload.RecoverySeconds == nil || *r.Overload.RecoverySeconds > intervalSeconds) {
		verdict.Misses = append(verdict.Misses, fmt.Sprintf("the p99 was not back at %v ms within %d s of the overload", r.Overload.NormalLatency, intervalSeconds))
	}
	if !r.AuditOK {
		verdict.Misses = append(verdict.Misses, "the audit failed")
	}
}
