package workload_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

const testObjectCount = 20_000

func getLoadOptions() workload.LoadOptions {
	return workload.LoadOptions{
		Parameters: namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: testObjectCount, Seed: 7, ObjectBytes: 40, ManifestBytes: 512},
		Part:       workload.Part{Count: 1}, Concurrency: 4,
	}
}

func getRunOptions(rate float64, duration time.Duration) workload.RunOptions {
	options := workload.GetDefaultRunOptions()
	options.Rate, options.Duration, options.Sleep = rate, duration, time.Sleep
	return options
}

// testLoadedStore calls test on a simulated clock with a loaded store whose transactions take 2 ms.
func testLoadedStore(t *testing.T, test func(*testing.T, *memorybackend.Backend)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		backend := memorybackend.New(time.Millisecond)
		if _, err := workload.Load(t.Context(), backend, getLoadOptions()); err != nil {
			t.Fatal(err)
		}
		test(t, backend)
	})
}

func runAudited(t *testing.T, backend workload.Backend, options workload.RunOptions) *workload.Report {
	t.Helper()
	report, err := workload.Run(t.Context(), backend, options)
	if err != nil {
		t.Fatal(err)
	}
	if !report.AuditOK {
		t.Fatalf("the audit failed: %q", report.AuditProblems)
	}
	return report
}

func checkNear[T ~float64 | ~int64](t *testing.T, name string, actual T, expected, relativeTolerance float64) {
	t.Helper()
	if math.Abs(float64(actual)-expected) > relativeTolerance*expected {
		t.Errorf("%s is %v, expected %g within %g%%", name, actual, expected, 100*relativeTolerance)
	}
}

func listKeys(t *testing.T, backend workload.Backend) (keys []string) {
	t.Helper()
	snapshot, err := backend.OpenSnapshot(t.Context())
	if err == nil {
		err = snapshot.VisitKeys(t.Context(), "", func(key string) { keys = append(keys, key) })
	}
	if err != nil {
		t.Fatal(err)
	}
	return keys
}

func countKeysByFolder(t *testing.T, backend workload.Backend) map[string]int {
	counts := map[string]int{}
	for _, key := range listKeys(t, backend) {
		counts[path.Dir(key)]++
	}
	return counts
}

func TestOpenLoopReport(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		var attemptCount, otherTenantCount float64
		backend.ChooseFault = func(transaction *workload.FolderTransaction) memorybackend.Fault {
			attemptCount++
			if tenant, _, _ := strings.Cut(transaction.Source, "/"); !strings.HasPrefix(transaction.Destination, tenant+"/") {
				otherTenantCount++
			}
			return memorybackend.FaultNone
		}
		options := getRunOptions(200, 64*time.Second)
		options.Warmup, options.IncludesTimeline = 5*time.Second, true
		report := runAudited(t, backend, options)

		checkNear(t, "committed_per_second", report.CommittedPerSecond, 200, 0.03)
		checkNear(t, "p50_ms", report.P50, 2, 0.01)
		checkNear(t, "share of moves to another tenant", otherTenantCount/attemptCount, 0.05, 0.15)
		checkNear(t, "server_cpu_us_per_commit", *report.ServerCPUMicrosecondsPerCommit, 100, 0.01)
		checkNear(t, "disk_bytes_per_commit", *report.DiskBytesPerCommit, 2000, 0.01)
		checkNear(t, "log_bytes_per_commit", *report.LogBytesPerCommit, 500, 0.01)
		if !report.IsSustained || report.FailedCount != 0 || report.AbortRate == 0 || report.AuditedFileCount != testObjectCount || report.ShortCount > report.SucceededCount/100 {
			t.Errorf("unexpected report: %+v", report)
		}
		// The counts of a Poisson process have a variance equal to their mean.
		var variance float64
		for _, second := range report.Timeline {
			variance += math.Pow(float64(second.CommittedCount)-200, 2) / 64
		}
		checkNear(t, "variance of commits per second", variance, 200, 0.5)
	})
}

func TestPeakMixProportions(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getRunOptions(200, 15*time.Second)
		options.Mix = workload.MixPeak
		report := runAudited(t, backend, options)
		sumCounts := func(names ...string) (total float64) {
			for _, name := range names {
				operation := report.Operations[name]
				total += float64(operation.SucceededCount)
				if operation.FailedCount != 0 || operation.NotFoundCount > operation.SucceededCount/50 {
					t.Errorf("operation %s has counts %+v", name, operation.OperationCounts)
				}
			}
			return total
		}
		checkNear(t, "transaction count", report.SucceededCount, 3000, 0.06)
		checkNear(t, "read count", sumCounts("get", "stat", "list"), 27_000, 0.03)
		checkNear(t, "write count", sumCounts("upload", "overwrite", "delete"), 150, 0.25)
		// The second run inherits the uploads of the first.
		options.Duration = 3 * time.Second
		runAudited(t, backend, options)
	})
}

func TestFolderSizesStayStableAcrossRuns(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		loadedCounts := countKeysByFolder(t, backend)
		for seed := range uint64(4) {
			options := getRunOptions(500, 15*time.Second)
			options.Seed = seed
			runAudited(t, backend, options)
		}
		// A folder was the source of 75 transactions on average. With random destinations, its size
		// would have changed by about 70 files.
		var totalDrift float64
		for folder, count := range countKeysByFolder(t, backend) {
			drift := math.Abs(float64(count - loadedCounts[folder]))
			totalDrift += drift
			if drift > 12+float64(loadedCounts[folder])/2 {
				t.Errorf("folder %q has %d keys, loaded with %d", folder, count, loadedCounts[folder])
			}
		}
		if meanDrift := totalDrift / float64(len(loadedCounts)); meanDrift > 3 {
			t.Errorf("sizes changed by %.1f files on average, expected at most 3", meanDrift)
		}
	})
}

func TestClosedLoop(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getRunOptions(0, 3*time.Second)
		options.ClientCount = 1
		checkNear(t, "committed_per_second of 1 client", runAudited(t, backend, options).CommittedPerSecond, 500, 0.01)
		options.ClientCount, options.Skew.FolderRateCap, options.Duration = 32, 0, time.Second/2
		if report := runAudited(t, backend, options); report.AbortRate < 0.1 {
			t.Errorf("abort_rate is %g with 32 clients and no cap, expected at least 0.1", report.AbortRate)
		}
	})
}

func TestLatencyIncludesQueueing(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		// One worker serves 500/s, so the half that is left at the end waits for up to 4 s.
		options := getRunOptions(1000, 2*time.Second)
		options.MaxInFlight = 1
		report := runAudited(t, backend, options)
		checkNear(t, "committed_per_second", report.CommittedPerSecond, 500, 0.02)
		checkNear(t, "p99_ms", report.P99, 3920, 0.1)
		options.OperationTimeout = 100 * time.Millisecond
		if report := runAudited(t, backend, options); report.P99 != workload.InfiniteLatency || report.IsSustained {
			t.Errorf("p99_ms is %v with %d timeouts, expected infinite", report.P99, report.FailedCount)
		}
	})
}

func TestOverloadedQueueServesNewestArrivals(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		// In the order of arrival, every success would have waited for almost the whole timeout.
		options := getRunOptions(1500, 3*time.Second)
		options.MaxInFlight, options.OperationTimeout = 1, 200*time.Millisecond
		report := runAudited(t, backend, options)
		checkNear(t, "committed_per_second", report.CommittedPerSecond, 500, 0.02)
		checkNear(t, "arrivals with a result", report.SucceededCount+report.FailedCount+report.ShortCount, 4500, 0.05)
		options.Rate = 600
		if report := runAudited(t, backend, options); report.P50 > 10 || report.FailedCount == 0 {
			t.Errorf("p50_ms is %v with %d failures, expected at most 10 with some failures", report.P50, report.FailedCount)
		}
	})
}

// slowStatusBackend counts the status calls, each of which takes latency.
type slowStatusBackend struct {
	*memorybackend.Backend
	latency   time.Duration
	callCount atomic.Int64
}

func (b *slowStatusBackend) GetStatus(ctx context.Context) (workload.ServerStatus, error) {
	b.callCount.Add(1)
	time.Sleep(b.latency)
	return b.Backend.GetStatus(ctx)
}

func TestStatusCallsDoNotGrowWithPartsOrLatency(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		for latency, expectedCount := range map[time.Duration]float64{0: 11, time.Second: 3} {
			counting := &slowStatusBackend{Backend: backend, latency: latency}
			runAndMergeParts(t.Context(), t, counting, getRunOptions(50, 10*time.Second), 4)
			checkNear(t, "status calls", counting.callCount.Load(), expectedCount, 0)
		}
	})
}

func TestFailuresAreInfinitelySlow(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		outageStart := time.Now().Add(5 * time.Second)
		backend.ChooseFault = func(*workload.FolderTransaction) memorybackend.Fault {
			if elapsed := time.Since(outageStart); elapsed > 0 && elapsed < 500*time.Millisecond {
				return memorybackend.FaultRefused
			}
			return memorybackend.FaultNone
		}
		report := runAudited(t, backend, getRunOptions(400, 10*time.Second))
		checkNear(t, "failed_count", report.FailedCount, 200, 0.2)
		checkNear(t, "longest_commit_gap_ms", report.LongestCommitGap, 500, 0.05)
		encoded, err := json.Marshal(report)
		var decoded map[string]any
		if err := errors.Join(err, json.Unmarshal(encoded, &decoded)); err != nil {
			t.Fatal(err)
		}
		if decoded["p50_ms"].(float64) > 3 || decoded["p99_ms"] != math.MaxFloat64 || decoded["max_ms"] != math.MaxFloat64 {
			t.Errorf("expected a finite p50_ms and an infinite p99_ms and max_ms in %s", encoded)
		}
	})
}

func TestSplitLoad(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, unsplit *memorybackend.Backend) {
		backend, options := memorybackend.New(time.Millisecond), getLoadOptions()
		for index := range 3 {
			if _, err := workload.Run(t.Context(), backend, getRunOptions(100, time.Second)); err == nil {
				t.Fatalf("a run started after %d of 3 parts", index)
			}
			options.Part = workload.Part{Index: index, Count: 3}
			if _, err := workload.Load(t.Context(), backend, options); err != nil {
				t.Fatal(err)
			}
		}
		if actual, expected := len(listKeys(t, backend)), len(listKeys(t, unsplit))+2; actual != expected {
			t.Errorf("the split load wrote %d keys, expected %d", actual, expected)
		}
		runAudited(t, backend, getRunOptions(100, time.Second))
		if report, err := workload.Load(t.Context(), backend, getLoadOptions()); err != nil || report.WrittenCount != 0 {
			t.Errorf("a repeated load returned %+v and %v, expected no writes", report, err)
		}
		options.Parameters.Seed++
		if _, err := workload.Load(t.Context(), backend, options); err == nil {
			t.Error("a load with another seed succeeded on a loaded store")
		}
	})
}

func TestSplitRunEqualsUnsplitRun(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getRunOptions(200, 4*time.Second)
		options.Mix = workload.MixPeak
		unsplit := runAudited(t, backend, options)

		options.StartAt = time.Now().Add(time.Second)
		reports, errs := make([]*workload.Report, 3), make([]error, 3)
		var parts sync.WaitGroup
		for index := range reports {
			partOptions := options
			partOptions.Part = workload.Part{Index: index, Count: len(reports)}
			parts.Go(func() { reports[index], errs[index] = workload.Run(t.Context(), backend, partOptions) })
		}
		parts.Wait()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
		merged, err := workload.MergeReports(reports)
		if err != nil || !merged.AuditOK || merged.AuditedFileCount != testObjectCount {
			t.Fatalf("merging returned %+v and %v", merged, err)
		}
		checkNear(t, "transaction arrivals", merged.SucceededCount+merged.ShortCount, float64(unsplit.SucceededCount+unsplit.ShortCount), 0)
		checkNear(t, "get arrivals", merged.Operations["get"].SucceededCount, float64(unsplit.Operations["get"].SucceededCount), 0)
		checkNear(t, "p50_ms", merged.P50, 2, 0.01)
		checkNear(t, "server_cpu_us_per_commit", *merged.ServerCPUMicrosecondsPerCommit, 100, 0.01)
		if _, err := workload.MergeReports([]*workload.Report{reports[0], reports[1], reports[1]}); err == nil {
			t.Error("merging accepted a repeated part")
		}
		if _, err := workload.Run(t.Context(), backend, options); err == nil {
			t.Error("a run accepted a start time in the past")
		}
	})
}

func TestTreeWithRepeatedNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := memorybackend.New(time.Millisecond)
		writes := []workload.Write{{Key: "docs-other/index.md"}}
		for _, directory := range []string{"", "a/", "a/nested/", "b/", "c/d/e/"} {
			for _, name := range []string{"index.md", "README", ".hidden", `quo"te.txt`, "日本.tar.gz", "1.md", "2.md", "3.md", "4.md", "5.md", "6.md", "7.md", "8.md"} {
				writes = append(writes, workload.Write{Key: "docs/" + directory + name, Body: []byte(directory + name)})
			}
		}
		if _, err := backend.Write(t.Context(), writes); err != nil {
			t.Fatal(err)
		}
		options := getRunOptions(40, 20*time.Second)
		options.Tree = "docs"
		for range 2 {
			if report := runAudited(t, backend, options); report.AuditedFileCount != 65 || report.SucceededCount < 700 {
				t.Errorf("audited %d files after %d commits, expected 65 and at least 700", report.AuditedFileCount, report.SucceededCount)
			}
		}
		for _, key := range listKeys(t, backend) {
			if strings.Count(key, "~q") > 1 {
				t.Errorf("key %q has more than one tag", key)
			}
		}
		backend.ChooseFault = injectOnce(memorybackend.FaultLostFile)
		if report, err := workload.Run(t.Context(), backend, options); err != nil || report.AuditOK {
			t.Errorf("the audit passed after a lost file, or the run returned %v", err)
		}
	})
}

func TestCancellationEndsARunWithAReport(t *testing.T) {
	for _, scenario := range []string{"", workload.ScenarioHotFolder} {
		t.Run(fmt.Sprintf("scenario=%s", scenario), func(t *testing.T) {
			testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				defer cancel()
				options, start := getRunOptions(100, 10*time.Minute), time.Now()
				options.Scenario, options.HotFolderRate = scenario, 100
				report, err := workload.Run(ctx, backend, options)
				if err != nil || time.Since(start) > 2*time.Second {
					t.Fatalf("the run returned %v after %v", err, time.Since(start))
				}
				if !report.IsInterrupted || report.AuditOK || report.IsSustained || report.DurationSeconds > 1 {
					t.Errorf("expected an interrupted report of at most 1 s without a passed audit, got %+v", report)
				}
				checkNear(t, "committed_per_second", report.CommittedPerSecond, 100, 0.3)
			})
		})
	}
}

func TestFindCapacity(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		// An M/D/1 queue that serves 500/s reaches a p99 of 25 ms between 70% and 90% utilization.
		backend.ServiceTime = 2 * time.Millisecond
		options := workload.CapacityOptions{Run: getRunOptions(150, 6*time.Second), TrialDuration: 2 * time.Second, Precision: 0.1}
		report, err := workload.FindCapacity(t.Context(), backend, options)
		if err != nil {
			t.Fatal(err)
		}
		checkNear(t, "capacity", report.Capacity, 380, 0.22)
		if last := report.Trials[len(report.Trials)-1]; !last.IsSustained || last.DurationSeconds != 6 || last.OfferedRate != report.Capacity {
			t.Errorf("the last trial does not confirm the capacity: %+v", last)
		}
		backend.Latency, options.Run.Rate = 20*time.Millisecond, 30
		if report, err := workload.FindCapacity(t.Context(), backend, options); err != nil || report.Capacity != 0 {
			t.Errorf("with transactions of 40 ms, the search returned %+v and %v, expected capacity 0", report, err)
		}
	})
}
