package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strconv"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// Milliseconds is a latency in a report.
type Milliseconds float64

// InfiniteLatency is the latency of a failure. JSON has no infinity, and null would pass a
// comparison such as jq's `.p99_ms <= 25`.
const InfiniteLatency Milliseconds = math.MaxFloat64

func toMilliseconds(duration time.Duration) Milliseconds {
	return Milliseconds(duration.Microseconds()) / 1000
}

func (m Milliseconds) String() string {
	if m == InfiniteLatency {
		return "inf"
	}
	return strconv.FormatFloat(float64(m), 'f', 2, 64)
}

// OperationCounts count the arrivals scheduled in the measured interval, except AcknowledgedCount.
type OperationCounts struct {
	SucceededCount int64 `json:"succeeded_count"`
	FailedCount    int64 `json:"failed_count"`
	// ShortCount counts the transactions that listed too few files and committed nothing.
	ShortCount int64 `json:"short_count"`
	// NotFoundCount counts the successful reads of a key that a concurrent commit had moved.
	NotFoundCount int64 `json:"not_found_count"`
	AttemptCount  int64 `json:"attempt_count"`
	AbortCount    int64 `json:"abort_count"`
	// AcknowledgedCount counts the successes acknowledged in the measured interval.
	AcknowledgedCount int64  `json:"acknowledged_count"`
	FirstError        string `json:"first_error,omitempty"`
}

// OperationReport holds the results of one operation.
type OperationReport struct {
	P50       Milliseconds `json:"p50_ms"`
	P99       Milliseconds `json:"p99_ms"`
	P999      Milliseconds `json:"p999_ms"`
	Max       Milliseconds `json:"max_ms"`
	AbortRate float64      `json:"abort_rate"`
	OperationCounts
	// FailedByCode divides FailedCount by the store's error code, "timeout", "dropped", "outcome_unknown" or "other".
	FailedByCode map[string]int64 `json:"failed_by_code,omitempty"`
	// Histogram is the compressed HdrHistogram of the successes, in microseconds, in a split run.
	Histogram string `json:"histogram,omitempty"`
}

// Report is the result of a run. A nil pointer is a figure that could not be measured.
type Report struct {
	Mix             string  `json:"mix"`
	Scenario        string  `json:"scenario,omitempty"`
	Tree            string  `json:"tree,omitempty"`
	Part            string  `json:"part"`
	Seed            uint64  `json:"seed"`
	OfferedRate     float64 `json:"offered_per_second"`
	ClientCount     int     `json:"client_count"`
	DurationSeconds float64 `json:"duration_seconds"`
	// StartTime is the Unix time of the first measured second.
	StartTime     float64 `json:"start_time"`
	SharesFolders bool    `json:"shared_folders"`
	ObjectCount   int     `json:"object_count"`
	ObjectBytes   *int    `json:"object_size"`
	ManifestBytes int     `json:"manifest_size"`
	FolderRateCap float64 `json:"folder_rate_cap"`
	// IsFolderRateCapExceeded is set if the namespace has too few folders for the rate.
	IsFolderRateCapExceeded bool `json:"folder_rate_cap_exceeded"`

	// IsInterrupted is set if the run or its audit was canceled. DurationSeconds ends at the cancellation.
	IsInterrupted bool `json:"interrupted"`
	// RoundTrip is the median idle round trip to the servers.
	RoundTrip    *Milliseconds `json:"round_trip_ms"`
	LatencyLimit Milliseconds  `json:"latency_limit_ms"`
	Floor        *Floor        `json:"floor,omitempty"`

	CommittedPerSecond float64 `json:"committed_per_second"`
	// OperationReport describes the folder transactions.
	OperationReport
	// MeanStages covers all folder transactions, and SlowestStages the slowest 1%.
	MeanStages    *StageTimes `json:"mean_stages"`
	SlowestStages *StageTimes `json:"slowest_stages"`
	// Of the traced folder transactions, TypicalTrace covers the middle half and SlowestTrace the slowest 1%.
	TypicalTrace *TraceTimes `json:"typical_trace,omitempty"`
	SlowestTrace *TraceTimes `json:"slowest_trace,omitempty"`
	// TraceHistogram and StageHistogram are the input of MergeReports, in a split run.
	TraceHistogram   TraceHistogram `json:"trace_histogram,omitempty"`
	StageHistogram   StageHistogram `json:"stage_histogram,omitempty"`
	LongestCommitGap Milliseconds   `json:"longest_commit_gap_ms"`
	DispatchDelayP99 *Milliseconds  `json:"dispatch_delay_p99_ms"`
	// SubstitutedCount and UnknownOutcomeCount include the warmup.
	SubstitutedCount    int64 `json:"substituted_count"`
	UnknownOutcomeCount int   `json:"unknown_outcome_count"`
	AuditReport

	SearchRefusedFraction          *float64      `json:"search_refused_fraction"`
	IndexLagP50                    *Milliseconds `json:"index_lag_p50_ms"`
	IndexLagP99                    *Milliseconds `json:"index_lag_p99_ms"`
	ApplyLagP99                    *Milliseconds `json:"apply_lag_p99_ms"`
	IsLagGrowing                   bool          `json:"lag_growing"`
	ServerCPUMicrosecondsPerCommit *float64      `json:"server_cpu_us_per_commit"`
	ClientCPUMicrosecondsPerCommit *float64      `json:"client_cpu_us_per_commit"`
	DiskBytesPerCommit             *float64      `json:"disk_bytes_per_commit"`
	LogBytesPerCommit              *float64      `json:"log_bytes_per_commit"`
	// IsSustained is set if p99 is within LatencyLimit, no transaction failed, no lag grows, the audit passed and no floor is spoiled.
	IsSustained bool `json:"sustained"`
	UsageReport

	// Operations describes every other operation that had an arrival.
	Operations   map[string]OperationReport `json:"operations"`
	OldSnapshots *OldSnapshotsReport        `json:"old_snapshots,omitempty"`
	HotFolder    *HotFolderReport           `json:"hot_folder,omitempty"`
	Overload     *OverloadReport            `json:"overload,omitempty"`
	Neighbor     NeighborReport             `json:"neighbor,omitempty"`
	Timeline     []TimelineSecond           `json:"timeline,omitempty"`
	Verdict      *Verdict                   `json:"verdict,omitempty"`

	seconds []*statistics
}

// SummarizeSeconds returns the folder transactions that were scheduled in the measured seconds from start to
// before end. It needs a report that Run has returned.
func (r *Report) SummarizeSeconds(start, end int) OperationReport {
	sum := newStatistics(2)
	for _, second := range r.seconds[start:end] {
		sum.addResults(second.latencies, second.counts, second.failedByCode)
	}
	summary, _ := sum.buildReport(false) // Only the encoding of a histogram can fail.
	return summary
}

func (s *statistics) buildReport(includesHistogram bool) (OperationReport, error) {
	report := OperationReport{
		P50: s.getPercentile(0.5), P99: s.getPercentile(0.99), P999: s.getPercentile(0.999), Max: s.getPercentile(1),
		AbortRate: divide(float64(s.counts.AbortCount), float64(s.counts.AttemptCount)), OperationCounts: s.counts, FailedByCode: s.failedByCode,
	}
	if !includesHistogram {
		return report, nil
	}
	encoded, err := s.latencies.Encode(hdrhistogram.V2CompressedEncodingCookieBase)
	report.Histogram = string(encoded)
	return report, err
}

// addReport adds the results of one part of a split run.
func (s *statistics) addReport(report OperationReport) error {
	if report.Histogram == "" {
		return errors.New("the report has no histogram")
	}
	latencies, err := hdrhistogram.Decode([]byte(report.Histogram))
	if err != nil {
		return fmt.Errorf("decode histogram: %w", err)
	}
	s.addResults(latencies, report.OperationCounts, report.FailedByCode)
	return nil
}

func (s *statistics) addResults(latencies *hdrhistogram.Histogram, counts OperationCounts, failedByCode map[string]int64) {
	for code, count := range failedByCode {
		addToEntry(&s.failedByCode, code, count)
	}
	s.latencies.Merge(latencies)
	s.counts.SucceededCount += latencies.TotalCount()
	s.counts.FailedCount += counts.FailedCount
	s.counts.ShortCount += counts.ShortCount
	s.counts.NotFoundCount += counts.NotFoundCount
	s.counts.AttemptCount += counts.AttemptCount
	s.counts.AbortCount += counts.AbortCount
	s.counts.AcknowledgedCount += counts.AcknowledgedCount
	s.counts.FirstError = cmp.Or(s.counts.FirstError, counts.FirstError)
}

// fillResults sets the fields that derive from the statistics, after the audit and lag fields.
func (r *Report) fillResults(headline *statistics, others map[string]*statistics, includesHistograms bool) (err error) {
	if r.OperationReport, err = headline.buildReport(includesHistograms); err != nil {
		return err
	}
	r.CommittedPerSecond = divide(float64(r.AcknowledgedCount), r.DurationSeconds)
	r.MeanStages, r.SlowestStages = r.StageHistogram.getSlowestMeans(1), r.StageHistogram.getSlowestMeans(slowestFraction)
	r.TypicalTrace, r.SlowestTrace = r.TraceHistogram.getMeans(0.25, 0.75), r.TraceHistogram.getMeans(1-slowestFraction, 1)
	r.fillUsage(r.CommittedPerSecond)
	if !includesHistograms {
		r.StageHistogram, r.TraceHistogram, r.CounterRates = nil, nil, nil
	}
	r.Operations = map[string]OperationReport{}
	for name, other := range others {
		if other.counts == (OperationCounts{}) {
			continue
		}
		if r.Operations[name], err = other.buildReport(includesHistograms); err != nil {
			return err
		}
	}
	r.SearchRefusedFraction = getSearchRefusedFraction(r.Operations)
	return nil
}

func (r *runner) buildReport(audit AuditReport, stoppedAt time.Duration, isInterrupted bool) (*Report, error) {
	options := r.options
	r.recorder.closeCommitGap(stoppedAt)
	report := &Report{
		Mix: options.Mix, Scenario: options.Scenario, Tree: options.Tree, Part: options.Part.String(), Seed: options.Seed,
		OfferedRate: options.Rate, ClientCount: options.ClientCount, DurationSeconds: (stoppedAt - options.Warmup).Seconds(),
		ManifestBytes: r.layout.manifestBytes, FolderRateCap: options.Skew.FolderRateCap,
		LongestCommitGap: toMilliseconds(r.recorder.longestCommitGap), SubstitutedCount: r.substitutedCount.Load(),
		UnknownOutcomeCount: len(r.ledger.unknownOutcomes), AuditReport: audit, IsInterrupted: isInterrupted,
		StartTime: float64(r.start.Add(options.Warmup).UnixMilli()) / 1000, SharesFolders: options.SharesFolders,
		LatencyLimit: toMilliseconds(options.LatencyLimit), TraceHistogram: TraceHistogram{},
		RoundTrip: r.roundTrip, StageHistogram: r.recorder.stages, seconds: r.recorder.seconds,
		UsageReport: UsageReport{CounterRates: r.usage.rates, UsageProblems: r.usage.problems.descriptions},
	}
	report.TraceHistogram.addHistogram(r.recorder.traces)
	if options.SharesFolders && options.Part.Index != 0 {
		report.SubstitutedCount = 0 // Every part has planned the same moves.
	}
	for _, folder := range r.layout.folders {
		report.ObjectCount += int(folder.targetSize)
	}
	if r.layout.generated != nil {
		report.ObjectBytes = &r.layout.generated.Parameters.ObjectBytes
	}
	if r.recorder.dispatchDelays.counts.SucceededCount > 0 {
		report.DispatchDelayP99 = new(r.recorder.dispatchDelays.getPercentile(0.99))
	}
	r.costs.fillReport(report, options.Part.Count > 1)
	r.indexLag.fillReport(report)
	if err := report.fillResults(r.recorder.headline, r.otherStatistics, options.Part.Count > 1); err != nil {
		return nil, err
	}
	capacityWithinCap := options.Skew.FolderRateCap * float64(len(r.skew.rankedFolders))
	report.IsFolderRateCapExceeded = capacityWithinCap > 0 && cmp.Or(options.Rate, report.CommittedPerSecond) > capacityWithinCap
	if r.scenario != nil {
		r.scenario.fillReport(report)
	}
	timeline, err := buildTimeline(r.recorder.seconds, r.costs.samples, options.Part.Count > 1)
	if err != nil {
		return nil, err
	}
	for second, spread := range r.textLags {
		timeline[second].TextLagByPartition = spread
	}
	report.Timeline = timeline[:int(math.Ceil(report.DurationSeconds))]
	if report.Evaluate(nil); !options.IncludesTimeline && options.Part.Count == 1 {
		report.Timeline = nil
	}
	return report, nil
}

// divide returns 0 for a denominator of 0, because JSON cannot hold NaN or infinity.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}
