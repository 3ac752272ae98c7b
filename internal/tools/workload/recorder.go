package workload

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const maxRecordedLatency = time.Hour

func (r result) isFailure() bool {
	return r.err != nil && !errors.Is(r.err, errTooFewFiles) && !errors.Is(r.err, ErrNotFound)
}

// getErrorCode returns the key of err in OperationReport.FailedByCode.
func getErrorCode(backend Backend, err error) string {
	if _, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		return "outcome_unknown"
	}
	var code string
	if classifier, hasCodes := backend.(ErrorClassifier); hasCodes {
		code = classifier.GetErrorCode(err)
	}
	if code == "" && errors.Is(err, context.DeadlineExceeded) {
		return "timeout"
	}
	return cmp.Or(code, "other")
}

// statistics accumulates the results of one operation.
type statistics struct {
	mutex sync.Mutex
	// latencies holds the successes, in microseconds.
	latencies    *hdrhistogram.Histogram
	counts       OperationCounts
	failedByCode map[string]int64
}

func newStatistics(significantDigitCount int) *statistics {
	return &statistics{latencies: hdrhistogram.New(1, maxRecordedLatency.Microseconds(), significantDigitCount)}
}

func (s *statistics) addResult(latency time.Duration, outcome result) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts.AttemptCount += int64(outcome.attemptCount)
	s.counts.AbortCount += int64(max(0, outcome.attemptCount-1))
	switch {
	case errors.Is(outcome.err, errTooFewFiles):
		s.counts.ShortCount++
	case outcome.isFailure():
		s.counts.FailedCount++
		addToEntry(&s.failedByCode, outcome.errorCode, 1)
		if s.counts.FirstError == "" {
			s.counts.FirstError = outcome.err.Error()
		}
	default:
		if outcome.err != nil {
			s.counts.NotFoundCount++
		}
		s.counts.SucceededCount++
		_ = s.latencies.RecordValue(min(latency, maxRecordedLatency).Microseconds()) // The value is in range.
	}
}

func (s *statistics) addAcknowledgement() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.counts.AcknowledgedCount++
}

// getPercentile returns the latency that fraction of the results do not exceed. Failures rank
// above every success. Without any result it is InfiniteLatency.
func (s *statistics) getPercentile(fraction float64) Milliseconds {
	rank := math.Ceil(fraction*float64(s.counts.SucceededCount+s.counts.FailedCount) - 1e-9)
	if rank < 1 || rank > float64(s.counts.SucceededCount) {
		return InfiniteLatency
	}
	return Milliseconds(s.latencies.ValueAtPercentile(100*rank/float64(s.counts.SucceededCount))) / 1000
}

// recorder assigns results to the measured interval [from, until): latencies by their scheduled
// arrival, and throughput by their acknowledgement, so that draining a backlog inflates no rate.
type recorder struct {
	from, until time.Duration
	// dispatchDelays holds the scheduler's lateness.
	dispatchDelays *statistics
	headline       *statistics
	// seconds holds the headline results of each measured second.
	seconds []*statistics

	stagesMutex sync.Mutex
	stages      StageHistogram
	traces      TraceHistogram

	gapMutex         sync.Mutex
	lastCommitAt     time.Duration
	longestCommitGap time.Duration
}

func newRecorder(from, until time.Duration) *recorder {
	r := &recorder{from: from, until: until, lastCommitAt: from, dispatchDelays: newStatistics(2), headline: newStatistics(3), stages: StageHistogram{}, traces: TraceHistogram{}}
	for offset := from; offset < until; offset += time.Second {
		r.seconds = append(r.seconds, newStatistics(2))
	}
	return r
}

func (r *recorder) isMeasured(offset time.Duration) bool { return offset >= r.from && offset < r.until }

func (r *recorder) getSecond(offset time.Duration) *statistics {
	return r.seconds[(offset-r.from)/time.Second]
}

func (r *recorder) recordDispatchDelay(scheduledAt, delay time.Duration) {
	if r.isMeasured(scheduledAt) {
		r.dispatchDelays.addResult(delay, result{})
	}
}

func (r *recorder) recordResult(finished arrival, finishedAt time.Duration, outcome result) {
	operation := finished.operation
	if r.isMeasured(finished.scheduledAt) {
		latency := finishedAt - finished.scheduledAt
		if operation.statistics != r.headline {
			operation.statistics.addResult(latency, outcome)
		}
		if operation.isHeadline {
			r.headline.addResult(latency, outcome)
			r.getSecond(finished.scheduledAt).addResult(latency, outcome)
			r.recordStages(finished.scheduledAt, finishedAt, outcome)
		}
	}
	if outcome.isFailure() || errors.Is(outcome.err, errTooFewFiles) || !r.isMeasured(finishedAt) {
		return
	}
	if operation.statistics != r.headline {
		operation.statistics.addAcknowledgement()
	}
	if operation.isHeadline {
		r.headline.addAcknowledgement()
		r.getSecond(finishedAt).addAcknowledgement()
		r.closeCommitGap(finishedAt)
	}
}

func (r *recorder) recordStages(scheduledAt, finishedAt time.Duration, outcome result) {
	if errors.Is(outcome.err, errTooFewFiles) {
		return
	}
	r.stagesMutex.Lock()
	defer r.stagesMutex.Unlock()
	r.stages.addResult(scheduledAt, finishedAt, outcome)
	if outcome.stages != nil {
		r.traces.addResult(finishedAt-scheduledAt, outcome)
	}
}

// closeCommitGap ends the current interval without a commit at offset.
func (r *recorder) closeCommitGap(offset time.Duration) {
	r.gapMutex.Lock()
	defer r.gapMutex.Unlock()
	r.longestCommitGap = max(r.longestCommitGap, offset-r.lastCommitAt)
	r.lastCommitAt = max(r.lastCommitAt, offset)
}
