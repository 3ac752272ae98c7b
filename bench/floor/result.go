//go:build linux

package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	bucketRatio  = 1.03
	failedBucket = 9999 // Infinite latency.
)

// histogram maps a bucket index to a count. Bucket i starts at bucketRatio^i microseconds.
type histogram map[int]int

func getBucketIndex(latency time.Duration) int {
	return int(math.Log(max(1, latency.Seconds()*1e6)) / math.Log(bucketRatio))
}

// formatQuantile returns the midpoint of the quantile's bucket in milliseconds.
func (h histogram) formatQuantile(quantile float64) string {
	totalCount, cumulativeCount := 0, 0
	for _, count := range h {
		totalCount += count
	}
	for _, index := range slices.Sorted(maps.Keys(h)) {
		if cumulativeCount += h[index]; float64(cumulativeCount) < quantile*float64(totalCount) {
			continue
		}
		if index == failedBucket {
			return "inf"
		}
		return fmt.Sprintf("%.2f", math.Pow(bucketRatio, float64(index)+0.5)/1000)
	}
	return "none"
}

// result is one generator's output. HedgedCount and DroppedFrameCount include the warmup.
type result struct {
	Pattern                                             string
	PartIndex, PartCount                                int
	DurationSeconds                                     float64
	ArrivalCount, CommitCount, FailedCount, HedgedCount int
	DroppedFrameCount                                   int64
	Total, Read, Commit, DispatchDelay                  histogram
}

func newResult() *result {
	return &result{Total: histogram{}, Read: histogram{}, Commit: histogram{}, DispatchDelay: histogram{}}
}

func (h histogram) addCounts(other histogram) {
	for index, count := range other {
		h[index] += count
	}
}

func mergeResults(paths []string) error {
	isJSON := len(paths) > 0 && paths[0] == "--json"
	if isJSON {
		paths = paths[1:]
	}
	if len(paths) == 0 {
		return errors.New("usage: floor merge [--json] FILE [FILE ...]")
	}
	sum, commitRate, arrivalRate := newResult(), 0.0, 0.0
	var partSummaries []string
	for _, path := range paths {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		r := newResult()
		if err := json.Unmarshal(content, r); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		if sum.Pattern != "" && r.Pattern != sum.Pattern {
			return fmt.Errorf("%s: expected pattern %q, got %q", path, sum.Pattern, r.Pattern)
		}
		sum.Pattern, sum.PartCount = r.Pattern, r.PartCount
		commitRate += float64(r.CommitCount) / r.DurationSeconds
		arrivalRate += float64(r.ArrivalCount) / r.DurationSeconds
		sum.Total.addCounts(r.Total)
		sum.Read.addCounts(r.Read)
		sum.Commit.addCounts(r.Commit)
		sum.DispatchDelay.addCounts(r.DispatchDelay)
		partSummaries = append(partSummaries, fmt.Sprintf("%d=%s", r.PartIndex, r.Total.formatQuantile(0.99)))
	}
	if isJSON {
		// JSON has no infinity, so the benchmark writes the largest float.
		encoding := strings.NewReplacer("inf", fmt.Sprint(math.MaxFloat64), "none", fmt.Sprint(math.MaxFloat64))
		fmt.Printf(`{"offered_per_second":%.1f,"committed_per_second":%.1f,"p50_ms":%s,"p99_ms":%s}`+"\n",
			arrivalRate, commitRate, encoding.Replace(sum.Total.formatQuantile(0.5)), encoding.Replace(sum.Total.formatQuantile(0.99)))
		return nil
	}
	fmt.Printf("%-8s commits/s=%.0f failed=%d | ms: total p50=%s p90=%s p99=%s p99.9=%s | read p50=%s p99=%s | commit p50=%s p99=%s | dispatch p99=%s\n",
		sum.Pattern, commitRate, sum.Total[failedBucket],
		sum.Total.formatQuantile(0.5), sum.Total.formatQuantile(0.9), sum.Total.formatQuantile(0.99), sum.Total.formatQuantile(0.999),
		sum.Read.formatQuantile(0.5), sum.Read.formatQuantile(0.99),
		sum.Commit.formatQuantile(0.5), sum.Commit.formatQuantile(0.99), sum.DispatchDelay.formatQuantile(0.99))
	fmt.Printf("  total p99 by part (%d of %d): %s\n", len(paths), sum.PartCount, strings.Join(partSummaries, " "))
	return nil
}
