package quirebackend_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

const testObjectCount = 3000

// testLoadedCluster calls test with three loaded nodes on a simulated clock.
func testLoadedCluster(t *testing.T, test func(*testing.T, *testcluster.Cluster, *quirebackend.Backend)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1})
		// Without a delay, a closed-loop client would never let the simulated clock advance.
		cluster.Network.SetDelay(200*time.Microsecond, 0)
		backend := quirebackend.New(cluster.Connect())
		parameters := namespace.Parameters{
			FormatVersion: namespace.FormatVersion, ObjectCount: testObjectCount, Seed: 1,
			ObjectBytes: namespace.DefaultObjectBytes, ManifestBytes: namespace.DefaultManifestBytes,
		}
		if _, err := workload.Load(t.Context(), backend, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 4}); err != nil {
			t.Fatal(err)
		}
		test(t, cluster, backend)
	})
}

func getRunOptions(rate float64, duration time.Duration) workload.RunOptions {
	options := workload.GetDefaultRunOptions()
	options.Rate, options.Duration, options.Sleep = rate, duration, time.Sleep
	return options
}

func runAudited(t *testing.T, backend workload.Backend, options workload.RunOptions) *workload.Report {
	t.Helper()
	report, err := workload.Run(t.Context(), backend, options)
	if err != nil {
		t.Fatal(err)
	}
	if !report.AuditOK || report.SucceededCount == 0 {
		t.Fatalf("%d commits, first error %q, audit problems %q", report.SucceededCount, report.FirstError, report.AuditProblems)
	}
	return report
}

func checkNoFailures(t *testing.T, report *workload.Report) {
	t.Helper()
	if report.FailedCount != 0 {
		t.Errorf("%d transactions failed, the first with %s", report.FailedCount, report.FirstError)
	}
	for name, operation := range report.Operations {
		if operation.FailedCount != 0 {
			t.Errorf("%d %s operations failed, the first with %s", operation.FailedCount, name, operation.FirstError)
		}
	}
}

func TestMixes(t *testing.T) {
	testLoadedCluster(t, func(t *testing.T, _ *testcluster.Cluster, backend *quirebackend.Backend) {
		for _, mix := range []string{workload.MixTransactions, workload.MixPeak} {
			options := getRunOptions(100, 3*time.Second)
			options.Mix, options.Warmup = mix, time.Second
			report := runAudited(t, backend, options)
			checkNoFailures(t, report)
			if report.AuditedFileCount != testObjectCount || report.LogBytesPerCommit == nil || *report.LogBytesPerCommit == 0 || report.ApplyLagP99 == nil {
				t.Errorf("unexpected report: %+v", report)
			}
			if hasSearches := report.SearchRefusedFraction != nil; hasSearches != (mix == workload.MixPeak) || *report.IndexLagP99 == workload.InfiniteLatency {
				t.Errorf("mix %s has searches: %t, and an index lag of %v ms", mix, hasSearches, *report.IndexLagP99)
			}
		}
	})
}

func TestScenarios(t *testing.T) {
	testLoadedCluster(t, func(t *testing.T, _ *testcluster.Cluster, backend *quirebackend.Backend) {
		options := getRunOptions(200, 2*time.Second)
		options.Scenario, options.LargeBodyBytes = workload.ScenarioLargeBodies, 5<<20
		report := runAudited(t, backend, options)
		checkNoFailures(t, report)
		if report.Operations["large_body"].SucceededCount == 0 {
			t.Error("no large body was committed")
		}

		options = getRunOptions(10, 20*time.Second)
		options.Scenario, options.Warmup = workload.ScenarioOldSnapshots, options.SnapshotAge
		report = runAudited(t, backend, options)
		checkNoFailures(t, report)
		if old := report.OldSnapshots; old.CommitCount == 0 || old.SpuriousAbortCount != 0 {
			t.Errorf("old_snapshots is %+v, expected commits and no spurious abort", old)
		}

		options = getRunOptions(50, time.Second)
		options.Scenario, options.HotFolderRate = workload.ScenarioHotFolder, 100
		if report := runAudited(t, backend, options); report.HotFolder.CommittedPerSecond == 0 {
			t.Error("the hot folder committed nothing")
		}
	})
}

func TestTree(t *testing.T) {
	testLoadedCluster(t, func(t *testing.T, _ *testcluster.Cluster, backend *quirebackend.Backend) {
		var writes []workload.Write
		for _, directory := range []string{"", "guide/", "guide/setup/", "api/"} {
			for index := range 15 {
				writes = append(writes, workload.Write{Key: fmt.Sprintf("docs/%spage-%d.md", directory, index), Body: fmt.Append(nil, directory, index)})
			}
		}
		if _, err := backend.Write(t.Context(), writes); err != nil {
			t.Fatal(err)
		}
		options := getRunOptions(40, 5*time.Second)
		options.Tree = "docs/"
		report := runAudited(t, backend, options)
		checkNoFailures(t, report)
		if report.AuditedFileCount != int64(len(writes)) {
			t.Errorf("audited %d files, expected %d", report.AuditedFileCount, len(writes))
		}
	})
}

func TestAuditStaysExactThroughAPowerCut(t *testing.T) {
	testLoadedCluster(t, func(t *testing.T, cluster *testcluster.Cluster, backend *quirebackend.Backend) {
		var faults sync.WaitGroup
		defer faults.Wait()
		faults.Go(func() {
			time.Sleep(2 * time.Second)
			cluster.CutPower(0, 1, 2)
			time.Sleep(2 * time.Second)
			for index := range 3 {
				cluster.Restart(index)
			}
		})
		// The timeout ends before the outage does, so the commits in flight stay unknown.
		options := getRunOptions(200, 10*time.Second)
		options.OperationTimeout = time.Second
		report := runAudited(t, backend, options)
		t.Logf("%d failures, %d unknown outcomes, longest commit gap %v ms", report.FailedCount, report.UnknownOutcomeCount, report.LongestCommitGap)
		if report.FailedCount == 0 || report.LongestCommitGap < 1900 {
			t.Error("the report does not show the outage")
		}
	})
}

func TestSharedFoldersWithTraces(t *testing.T) {
	testLoadedCluster(t, func(t *testing.T, cluster *testcluster.Cluster, backend *quirebackend.Backend) {
		if indexes, err := workload.WaitForIndexes(t.Context(), backend, time.Second); err != nil || indexes.PartitionCount == 0 || indexes.RebalancedSeconds != nil {
			t.Fatalf("the wait for the indexes returned %+v and %v, expected partitions and a timeout of the rebalancing", indexes, err)
		}
		options, reports, errs := getRunOptions(100, 2*time.Second), make([]*workload.Report, 2), make([]error, 2)
		options.SharesFolders, options.TraceShare, options.StartAt = true, 1, time.Now().Add(3*time.Second)
		var parts sync.WaitGroup
		for index := range reports {
			partOptions, partBackend := options, quirebackend.New(cluster.Connect())
			partOptions.Part = workload.Part{Index: index, Count: len(reports)}
			parts.Go(func() { reports[index], errs[index] = workload.Run(t.Context(), partBackend, partOptions) })
		}
		parts.Wait()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
		report, err := workload.MergeReports(reports)
		if err != nil || !report.AuditOK || report.SucceededCount < 150 {
			t.Fatalf("merging returned %+v and %v", report, err)
		}
		checkNoFailures(t, report)
		if report.TypicalTrace == nil || report.TypicalTrace.Count != float64(report.SucceededCount)/2 {
			t.Errorf("the typical trace is %+v, expected half of %d transactions", report.TypicalTrace, report.SucceededCount)
		}
	})
}
