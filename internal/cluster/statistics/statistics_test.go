package statistics

import (
	"fmt"
	"math"
	"testing"
	"time"

	"pgregory.net/rapid"
)

func TestBucketContainsItsLatency(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		microseconds := rapid.IntRange(0, 1<<maxLatencyBits-1).Draw(t, "microseconds")
		bucket := getLatencyBucket(time.Duration(microseconds) * time.Microsecond)
		start, end, latencyMs := getBucketStartMs(bucket), getBucketStartMs(bucket+1), float32(microseconds)/1000
		if latencyMs < start || latencyMs > end || end-start > max(start*0.126, 0.0011) {
			t.Fatalf("%v ms is in the bucket from %v to %v", latencyMs, start, end)
		}
	})
	if getLatencyBucket(time.Hour) != latencyBucketCount-1 || getLatencyBucket(-time.Second) != 0 {
		t.Error("a latency out of range is not clamped")
	}
}

func expectNear(t *testing.T, name string, actual, expected float32, tolerance float64) {
	t.Helper()
	if math.Abs(float64(actual-expected)) > tolerance*float64(expected) {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func TestConstantRateIsFlatAtAnyReportPhase(t *testing.T) {
	const period = 1100 * time.Millisecond
	var recorder Recorder
	var summed history
	var now time.Duration
	for now < 7*time.Minute {
		for index := range 1100 {
			recorder.RecordCommit(time.Duration(index) * 10 * time.Microsecond)
		}
		now += period
		summed.addReport(recorder.takeReport(period), now)
	}
	response := summed.buildResponse(time.Now(), now)
	if len(response.Samples) != maxSampleCount {
		t.Fatalf("there are %d samples, expected %d", len(response.Samples), maxSampleCount)
	}
	for _, sample := range response.Samples {
		expectNear(t, "the rate", sample.CommitsPerSecond, 1000, 0.001)
		expectNear(t, "p50", sample.LatencyP50Ms, 5.5, 0.02)
		expectNear(t, "p99", sample.LatencyP99Ms, 10.89, 0.04)
	}
	if rate := sumRequestRates(summed.buildResponse(time.Now(), now+6*time.Minute)); rate != 0 {
		t.Errorf("the ring buffer has expired rates that sum to %v", rate)
	}
	if report := recorder.takeReport(period); report != nil {
		t.Errorf("an idle recorder reports %v", report)
	}
}

func TestFrequentNameSurvivesManyRareOnes(t *testing.T) {
	const rareCount = 100_000
	var recorder Recorder
	for index := range rareCount {
		recorder.RecordAbort(0, fmt.Sprint("rare/", index))
		if index%50 == 0 {
			recorder.RecordAbort(0, "frequent/")
		}
		if nameCount := len(recorder.conflicts.counts); nameCount > maxTrackedNameCount {
			t.Fatalf("the summary has %d names", nameCount)
		}
	}
	var summed history
	summed.addReport(recorder.takeReport(time.Second), time.Second)
	top := summed.listContendedNames(time.Second)[0]
	if top.GetName() != "frequent/" || top.ConflictCount > rareCount/50 || top.ConflictCount < rareCount/50-rareCount/250 {
		t.Errorf("the most contended name is %v", top)
	}
	if names := summed.listContendedNames(contentionWindow + 2*sampleInterval); len(names) > 0 {
		t.Errorf("after the window the names are %v", names)
	}
}

func BenchmarkRecordCommit(b *testing.B) {
	var recorder Recorder
	b.RunParallel(func(loop *testing.PB) {
		for loop.Next() {
			recorder.RecordCommit(time.Millisecond)
		}
	})
}

func BenchmarkRecordAbort(b *testing.B) {
	for _, nameCount := range []int{10, 10_000} {
		b.Run(fmt.Sprint("names=", nameCount), func(b *testing.B) {
			names := make([]string, nameCount)
			for index := range names {
				names[index] = fmt.Sprintf("acme/projects/%d/", index)
			}
			var recorder Recorder
			for index := 0; b.Loop(); index++ {
				recorder.RecordAbort(time.Millisecond, names[index%nameCount])
			}
		})
	}
}
