package statistics

import (
	"time"

	"github.com/palisade-docs/quire/internal/cluster/statistics/statisticspb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	sampleInterval = 2 * time.Second
	maxSampleCount = 150
	// settleDelay is how long after its end an interval still receives reports.
	settleDelay = reportInterval + 200*time.Millisecond
	// intervalCount leaves room for the intervals that have not settled.
	intervalCount = maxSampleCount + 2

	contentionWindow      = time.Minute
	maxContendedNameCount = 10
)

// interval sums the requests that finished from number*sampleInterval until the next interval.
type interval struct {
	number                              int64
	commitCount, abortCount, errorCount float32
	failedReadCount                     float32
	loads                               loadTables
	latencies                           latencyHistogram
	conflicts                           conflictSummary
}

// history is a voter's sum of the reports. Its times are durations since the voter's process started.
type history struct {
	// intervals is a ring buffer, indexed by number.
	intervals [intervalCount]*interval
}

func getIntervalNumber(at time.Duration) int64 { return int64(at / sampleInterval) }

// findInterval returns nil for an interval without requests.
func (h *history) findInterval(number int64) *interval {
	if found := h.intervals[number%intervalCount]; found != nil && found.number == number {
		return found
	}
	return nil
}

func (h *history) getOrCreateInterval(number int64) *interval {
	if h.findInterval(number) == nil {
		h.intervals[number%intervalCount] = &interval{number: number}
		for _, older := range h.intervals {
			if older != nil && older.number < number-loadIntervalCount {
				older.loads = loadTables{}
			}
		}
	}
	return h.intervals[number%intervalCount]
}

// addReport divides report among the intervals that it overlaps. Adding it whole to one would make
// a constant rate oscillate, because reports and intervals are not in phase.
func (h *history) addReport(report *statisticspb.Report, now time.Duration) {
	duration := time.Duration(min(max(report.DurationMs, 1), uint64(maxSampleCount*sampleInterval.Milliseconds()))) * time.Millisecond
	for start := max(now-duration, 0); start < now; {
		target := h.getOrCreateInterval(getIntervalNumber(start))
		end := min(time.Duration(target.number+1)*sampleInterval, now)
		share := float32(end-start) / float32(duration)
		target.commitCount += share * float32(report.CommitCount)
		target.abortCount += share * float32(report.AbortCount)
		target.errorCount += share * float32(report.ErrorCount)
		target.failedReadCount += share * float32(report.FailedReadCount)
		for bucket, count := range report.LatencyCounts {
			target.latencies[min(bucket, latencyBucketCount-1)] += share * float32(count)
		}
		start = end
	}
	h.getOrCreateInterval(getIntervalNumber(now)).loads.addReport(report)
	for name, count := range report.ConflictCounts {
		h.getOrCreateInterval(getIntervalNumber(now)).conflicts.addConflicts(name, count)
	}
}

// buildResponse takes the wall-clock time of the history's time 0 in startTime.
func (h *history) buildResponse(startTime time.Time, now time.Duration) *quirev1.GetStatisticsResponse {
	endNumber := getIntervalNumber(max(now-settleDelay, 0))
	response := &quirev1.GetStatisticsResponse{
		SampleIntervalMs:   uint32(sampleInterval.Milliseconds()),
		EndTimeMs:          uint64(startTime.Add(time.Duration(endNumber) * sampleInterval).UnixMilli()),
		ContendedNames:     h.listContendedNames(now),
		ContentionWindowMs: uint32(contentionWindow.Milliseconds()),
	}
	h.fillLoads(response, now)
	seconds := float32(sampleInterval.Seconds())
	for number := max(endNumber-maxSampleCount, 0); number < endNumber; number++ {
		sample := &quirev1.CommitSample{}
		if found := h.findInterval(number); found != nil {
			sample.CommitsPerSecond, sample.AbortsPerSecond, sample.ErrorsPerSecond = found.commitCount/seconds, found.abortCount/seconds, found.errorCount/seconds
			sample.FailedReadsPerSecond = found.failedReadCount / seconds
			sample.LatencyP50Ms, sample.LatencyP99Ms = found.latencies.getQuantileMs(0.5), found.latencies.getQuantileMs(0.99)
		}
		response.Samples = append(response.Samples, sample)
	}
	return response
}

func (h *history) listContendedNames(now time.Duration) (names []*quirev1.ContendedName) {
	var total conflictSummary
	for number := getIntervalNumber(max(now-contentionWindow, 0)); number <= getIntervalNumber(now); number++ {
		if found := h.findInterval(number); found != nil {
			for name, count := range found.conflicts.counts {
				total.addConflicts(name, *count)
			}
		}
	}
	for _, name := range total.listTopNames(maxContendedNameCount) {
		names = append(names, &quirev1.ContendedName{Name: &name, ConflictCount: *total.counts[name]})
	}
	return names
}
