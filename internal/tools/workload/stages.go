package workload

import (
	"maps"
	"math"
	"slices"
	"time"
)

const (
	stageBucketsPerDoubling = 8
	// failureBucketIndex ranks failures above every success.
	failureBucketIndex = 1000
	slowestFraction    = 0.01
)

// StageTimes divides the latency of folder transactions. The four durations add up to it.
type StageTimes struct {
	Count float64 `json:"count"`
	// Queue runs from the scheduled arrival to the call of the client.
	Queue Milliseconds `json:"queue_ms"`
	// Read runs until the first attempt has its listing.
	Read Milliseconds `json:"read_ms"`
	// Retry runs until the last attempt has its listing: aborted commits, backoff and repeated reads.
	Retry Milliseconds `json:"retry_ms"`
	// Commit runs until the acknowledgement or the failure.
	Commit       Milliseconds `json:"commit_ms"`
	AttemptCount float64      `json:"attempts"`
}

// addScaled adds weight times each field of other.
func (s *StageTimes) addScaled(other StageTimes, weight float64) {
	s.Count += weight * other.Count
	s.Queue += Milliseconds(weight) * other.Queue
	s.Read += Milliseconds(weight) * other.Read
	s.Retry += Milliseconds(weight) * other.Retry
	s.Commit += Milliseconds(weight) * other.Commit
	s.AttemptCount += weight * other.AttemptCount
}

// StageHistogram maps the index of a logarithmic latency bucket to the sums of its transactions.
type StageHistogram map[int]StageTimes

func getBucketIndex(latency time.Duration, outcome result) int {
	if outcome.isFailure() {
		return failureBucketIndex
	}
	return int(stageBucketsPerDoubling * math.Log2(float64(max(1, latency))))
}

func (h StageHistogram) addBucket(index int, added StageTimes) {
	sums := h[index]
	sums.addScaled(added, 1)
	h[index] = sums
}

func (h StageHistogram) addResult(scheduledAt, finishedAt time.Duration, outcome result) {
	// A stage that a failed transaction did not finish lasts until its failure.
	if outcome.attemptCount == 0 {
		outcome.firstReadAt, outcome.lastReadAt = finishedAt, finishedAt
	}
	startedAt := max(outcome.startedAt, scheduledAt)
	h.addBucket(getBucketIndex(finishedAt-scheduledAt, outcome), StageTimes{
		Count: 1, Queue: toMilliseconds(startedAt - scheduledAt), Read: toMilliseconds(outcome.firstReadAt - startedAt),
		Retry: toMilliseconds(outcome.lastReadAt - outcome.firstReadAt), Commit: toMilliseconds(finishedAt - outcome.lastReadAt),
		AttemptCount: float64(outcome.attemptCount),
	})
}

// getSlowestMeans returns the means of the slowest fraction of the transactions, or nil without any.
func (h StageHistogram) getSlowestMeans(fraction float64) *StageTimes {
	var totalCount float64
	for _, sums := range h {
		totalCount += sums.Count
	}
	if totalCount == 0 {
		return nil
	}
	selectedCount := math.Ceil(fraction * totalCount)
	means, remainingCount := &StageTimes{}, selectedCount
	for _, index := range slices.Backward(slices.Sorted(maps.Keys(h))) {
		count := min(remainingCount, h[index].Count)
		means.addScaled(h[index], divide(count, h[index].Count)/selectedCount)
		remainingCount -= count
	}
	means.Count = selectedCount
	return means
}
