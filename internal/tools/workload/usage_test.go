package workload_test

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
)

// countingBackend has counters that grow at fixed rates, and one server that does not answer.
type countingBackend struct {
	workload.Backend
	startTime time.Time
}

func (b countingBackend) ReadClientCounters() map[workload.CounterID]float64 {
	return map[workload.CounterID]float64{{Kind: workload.CounterMessages, Name: "Read request"}: 100 * time.Since(b.startTime).Seconds()}
}

func (b countingBackend) ListCounterSources(context.Context) ([]workload.CounterSource, error) {
	gateway := workload.CounterSource{Role: "gateway", ReadCounters: func(context.Context) (map[workload.CounterID]float64, error) {
		seconds := time.Since(b.startTime).Seconds()
		return map[workload.CounterID]float64{
			{Kind: workload.CounterCPUSeconds}: seconds / 4, {Kind: workload.CounterMessageBytes, Name: "Read reply"}: 5000 * seconds,
			{Kind: workload.CounterStageCalls, Name: "read"}: 50 * seconds, {Kind: workload.CounterStageSeconds, Name: "read"}: 0.15 * seconds,
		}, nil
	}}
	unreachable := workload.CounterSource{Role: "storage", ReadCounters: func(ctx context.Context) (map[workload.CounterID]float64, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	return []workload.CounterSource{gateway, gateway, unreachable}, nil
}

// runAndMergeParts passes the reports through JSON, as the merge command does.
func runAndMergeParts(ctx context.Context, t *testing.T, backend workload.Backend, options workload.RunOptions, partCount int) *workload.Report {
	t.Helper()
	reports, errs := make([]*workload.Report, partCount), make([]error, partCount)
	var parts sync.WaitGroup
	for index := range reports {
		partOptions := options
		partOptions.Part, partOptions.StartAt = workload.Part{Index: index, Count: partCount}, time.Now().Add(time.Second)
		parts.Go(func() { reports[index], errs[index] = workload.Run(ctx, backend, partOptions) })
	}
	parts.Wait()
	var decoded []*workload.Report
	encoded, err := json.Marshal(reports)
	if err := errors.Join(errors.Join(errs...), err, json.Unmarshal(encoded, &decoded)); err != nil {
		t.Fatal(err)
	}
	merged, err := workload.MergeReports(decoded)
	if err != nil {
		t.Fatal(err)
	}
	return merged
}

func TestMergedReportCountsEachSourceOnce(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		report := runAndMergeParts(t.Context(), t, countingBackend{backend, time.Now()}, getRunOptions(300, 4*time.Second), 3)
		rate := report.CommittedPerSecond
		checkNear(t, "gateway CPU", report.Roles["gateway"].CPUMicroseconds, 2*250_000/rate, 0.001)
		checkNear(t, "generator messages", report.Roles["generator"].MessageCount, 3*100/rate, 0.001)
		checkNear(t, "reply bytes", report.Messages["Read reply"].Bytes, 2*5000/rate, 0.001)
		checkNear(t, "server stage mean", report.ServerStages["read"].Mean, 3, 0.001)
		checkNear(t, "mean read", report.MeanStages.Read, 1, 0.001)
		checkNear(t, "transactions with stages", report.MeanStages.Count, float64(report.SucceededCount), 0)
		if len(report.UsageProblems) == 0 || !strings.Contains(strings.Join(report.UsageProblems, ""), "storage") {
			t.Errorf("usage problems are %q, expected the storage server", report.UsageProblems)
		}
		var commitCount int64
		for _, second := range report.Timeline {
			commitCount += second.CommittedCount
			checkNear(t, "p50 of a second", *second.P50, 2, 0.02)
			if *second.P999 < *second.P99 || *second.P999 > *second.Max {
				t.Errorf("second %d has p99 %v, p99.9 %v and maximum %v", second.Second, second.P99, second.P999, second.Max)
			}
		}
		checkNear(t, "commits in the timeline", commitCount, float64(report.AcknowledgedCount), 0)
	})
}

func TestInterruptedPartsMerge(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		for _, test := range []struct {
			warmup              time.Duration
			expectedSecondCount int
		}{{time.Second, 3}, {time.Minute, 0}} {
			ctx, cancel := context.WithTimeout(t.Context(), 4500*time.Millisecond)
			options := getRunOptions(300, time.Minute)
			options.Warmup = test.warmup
			report := runAndMergeParts(ctx, t, backend, options, 2)
			cancel()
			if !report.IsInterrupted || report.IsSustained || len(report.Timeline) != test.expectedSecondCount {
				t.Errorf("expected an interrupted report of %d seconds, got %+v", test.expectedSecondCount, report)
			}
		}
	})
}

// stallingBackend answers no transaction and opens no snapshot after stallTime.
type stallingBackend struct {
	workload.Backend
	stallTime time.Time
}

func (b stallingBackend) TransactFolder(ctx context.Context, _ *workload.FolderTransaction) (uint64, error) {
	<-ctx.Done()
	return 0, ctx.Err()
}

func (b stallingBackend) OpenSnapshot(ctx context.Context) (workload.Snapshot, error) {
	if time.Now().Before(b.stallTime) {
		return b.Backend.OpenSnapshot(ctx)
	}
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestStalledStoreStillGetsAReport(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options, startTime := getRunOptions(100, 2*time.Second), time.Now()
		options.AuditTimeout = 3 * time.Second
		report := runAndMergeParts(t.Context(), t, stallingBackend{backend, startTime.Add(time.Second)}, options, 2)
		if report.FailedCount == 0 || report.AuditOK || report.IsInterrupted || time.Since(startTime) > 16*time.Second {
			t.Errorf("expected failures and a failed audit within 16s, got %+v after %v", report, time.Since(startTime))
		}
		checkNear(t, "read of the slowest", report.SlowestStages.Read, 10_000, 0.001)
	})
}
