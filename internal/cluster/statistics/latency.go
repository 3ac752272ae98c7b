package statistics

import (
	"math/bits"
	"time"
)

const (
	// Each power of two has 1<<subBucketBits buckets, so a bucket is at most 12.5% wide.
	subBucketBits = 3
	// maxLatencyBits limits latencies to 67 s, in microseconds.
	maxLatencyBits     = 26
	latencyBucketCount = (maxLatencyBits - subBucketBits + 1) << subBucketBits
)

func getLatencyBucket(latency time.Duration) int {
	microseconds := uint64(min(max(latency.Microseconds(), 0), 1<<maxLatencyBits-1))
	shift := max(bits.Len64(microseconds)-subBucketBits-1, 0)
	return shift<<subBucketBits + int(microseconds>>shift)
}

func getBucketStartMs(bucket int) float32 {
	shift := max(bucket>>subBucketBits-1, 0)
	return float32((bucket-shift<<subBucketBits)<<shift) / 1000
}

// latencyHistogram has fractional counts, because a report is divided between two intervals.
type latencyHistogram [latencyBucketCount]float32

// getQuantileMs interpolates inside the bucket. It returns 0 for an empty histogram.
func (h *latencyHistogram) getQuantileMs(quantile float32) float32 {
	var total float32
	for _, count := range h {
		total += count
	}
	rank := quantile * total
	for bucket, count := range h {
		if count > 0 && rank <= count {
			start := getBucketStartMs(bucket)
			return start + (getBucketStartMs(bucket+1)-start)*rank/count
		}
		rank -= count
	}
	return 0
}
