package statistics

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/statistics/statisticspb"
)

const maxReportedNameCount = 32

// Recorder counts one gateway's requests. The zero value is ready, and is safe for concurrent use.
type Recorder struct {
	commitCounts, abortCounts [latencyBucketCount]atomic.Uint32
	errorCount                atomic.Uint32
	failedReadTotal           atomic.Uint64
	// reportedFailedReadTotal belongs to the caller of takeReport.
	reportedFailedReadTotal uint64
	sampler                 loadSampler

	mutex     sync.Mutex
	conflicts conflictSummary
}

// RecordCommit costs one atomic addition.
func (r *Recorder) RecordCommit(latency time.Duration) {
	r.commitCounts[getLatencyBucket(latency)].Add(1)
}

// RecordAbort takes the contended folder or key in conflictName, which is empty if there is none.
func (r *Recorder) RecordAbort(latency time.Duration, conflictName string) {
	r.abortCounts[getLatencyBucket(latency)].Add(1)
	if conflictName != "" {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.conflicts.addConflicts(conflictName, 1)
	}
}

// RecordError counts a request that ended without a decision.
func (r *Recorder) RecordError() { r.errorCount.Add(1) }

// takeReport resets the counts, and returns nil if all were zero.
func (r *Recorder) takeReport(duration time.Duration) *statisticspb.Report {
	report := &statisticspb.Report{
		DurationMs: uint64(duration.Milliseconds()), ErrorCount: uint64(r.errorCount.Swap(0)),
		LatencyCounts: map[uint32]uint64{}, ConflictCounts: map[string]uint32{},
	}
	report.FailedReadCount = r.failedReadTotal.Load() - r.reportedFailedReadTotal
	r.reportedFailedReadTotal += report.FailedReadCount
	r.sampler.fillReport(report)
	for bucket := range uint32(latencyBucketCount) {
		commitCount, abortCount := uint64(r.commitCounts[bucket].Swap(0)), uint64(r.abortCounts[bucket].Swap(0))
		if commitCount+abortCount > 0 {
			report.CommitCount += commitCount
			report.AbortCount += abortCount
			report.LatencyCounts[bucket] = commitCount + abortCount
		}
	}
	r.mutex.Lock()
	conflicts := r.conflicts
	r.conflicts = conflictSummary{}
	r.mutex.Unlock()
	for _, name := range conflicts.listTopNames(maxReportedNameCount) {
		report.ConflictCounts[name] = *conflicts.counts[name]
	}
	if report.TotalLoad == nil && !hasOutcomes(report) {
		return nil
	}
	return report
}

// hasOutcomes reports whether report counts a commit, an abort or a failure.
func hasOutcomes(report *statisticspb.Report) bool {
	return report.ErrorCount+report.FailedReadCount > 0 || len(report.LatencyCounts)+len(report.ConflictCounts) > 0
}
