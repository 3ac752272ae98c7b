package workload

import (
	"fmt"
	"time"
)

// TimelineSecond describes the folder transactions of one measured second: the commits
// acknowledged in it, and the count, failures and latencies of the arrivals scheduled in it.
type TimelineSecond struct {
	Second         int              `json:"second"`
	OfferedCount   int64            `json:"offered_count"`
	CommittedCount int64            `json:"committed_count"`
	FailedCount    int64            `json:"failed_count"`
	ShortCount     int64            `json:"short_count"`
	FailedByCode   map[string]int64 `json:"failed_by_code,omitempty"`
	P50            *Milliseconds    `json:"p50_ms"`
	P99            *Milliseconds    `json:"p99_ms"`
	P999           *Milliseconds    `json:"p999_ms"`
	Max            *Milliseconds    `json:"max_ms"`
	ServerSample
	// Histogram is like OperationReport.Histogram.
	Histogram string `json:"histogram,omitempty"`
}

// ServerSample is what the first part has learned from the status calls that it began in one second.
type ServerSample struct {
	// StatusLatency is InfiniteLatency if the call failed.
	StatusLatency *Milliseconds `json:"status_ms,omitempty"`
	Leader        uint64        `json:"leader,omitempty"`
	// ApplyLag is that of the slowest node.
	ApplyLag           *Milliseconds `json:"apply_lag_ms"`
	ApplyLagByNode     *Spread       `json:"apply_lag_by_node,omitempty"`
	TextLagByPartition *Spread       `json:"text_lag_by_partition,omitempty"`
}

func buildTimeline(seconds []*statistics, samples map[int]ServerSample, includesHistograms bool) ([]TimelineSecond, error) {
	timeline := make([]TimelineSecond, len(seconds))
	for index, second := range seconds {
		results, err := second.buildReport(includesHistograms)
		if err != nil {
			return nil, err
		}
		point := &timeline[index]
		*point = TimelineSecond{
			Second: index, OfferedCount: results.SucceededCount + results.FailedCount + results.ShortCount, CommittedCount: results.AcknowledgedCount,
			FailedCount: results.FailedCount, ShortCount: results.ShortCount, FailedByCode: results.FailedByCode, ServerSample: samples[index], Histogram: results.Histogram,
		}
		if results.SucceededCount+results.FailedCount > 0 {
			point.P50, point.P99, point.P999, point.Max = &results.P50, &results.P99, &results.P999, &results.Max
		}
	}
	return timeline, nil
}

func mergeTimelines(parts []*Report) ([]TimelineSecond, error) {
	var seconds []*statistics
	samples := map[int]ServerSample{}
	for _, part := range parts {
		for index, point := range part.Timeline {
			if index == len(seconds) {
				seconds = append(seconds, newStatistics(2))
			}
			counts := OperationCounts{AcknowledgedCount: point.CommittedCount, FailedCount: point.FailedCount, ShortCount: point.ShortCount}
			if err := seconds[index].addReport(OperationReport{OperationCounts: counts, FailedByCode: point.FailedByCode, Histogram: point.Histogram}); err != nil {
				return nil, fmt.Errorf("part %s, second %d: %w", part.Part, index, err)
			}
			if point.ServerSample != (ServerSample{}) {
				samples[index] = point.ServerSample
			}
		}
	}
	return buildTimeline(seconds, samples, false)
}

// getMeasuredSecond returns the index in the timeline of offset.
func (r *runner) getMeasuredSecond(offset time.Duration) int {
	return int((offset - r.options.Warmup) / time.Second)
}
