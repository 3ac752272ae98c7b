package workload_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
)

func TestLargeBodies(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getRunOptions(500, 16*time.Second)
		options.Scenario, options.LargeBodyBytes = workload.ScenarioLargeBodies, 10_000
		report := runAudited(t, backend, options)
		checkNear(t, "large_body count", report.Operations["large_body"].SucceededCount, 80, 0.3)
		if uploadCount := strings.Count(strings.Join(listKeys(t, backend), "\n"), "quire-bench-upload-"); uploadCount > 12 {
			t.Errorf("%d large bodies exist, expected at most 12", uploadCount)
		}
	})
}

func TestHotTenant(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getRunOptions(200, 33*time.Second)
		options.Scenario = workload.ScenarioHotTenant
		report := runAudited(t, backend, options)
		checkNear(t, "committed_per_second", report.CommittedPerSecond, 180, 0.06)
		checkNear(t, "transactions of the tenant", report.Operations["hot_tenant"].AcknowledgedCount, 600, 0.2)
	})
}

func TestOldSnapshots(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getRunOptions(50, time.Minute)
		options.Scenario, options.Warmup = workload.ScenarioOldSnapshots, options.SnapshotAge
		report := runAudited(t, backend, options)
		checkNear(t, "committed_per_second", report.CommittedPerSecond, 50, 0.06)
		checkNear(t, "commits at an old snapshot", report.OldSnapshots.CommitCount, 300, 0.2)

		// At this rate hardly any folder is unchanged for 10 s.
		options.Rate, options.Duration = 800, 2*time.Second
		if old := runAudited(t, backend, options).OldSnapshots; old.AbortCount == 0 || old.SpuriousAbortCount != 0 {
			t.Errorf("old_snapshots is %+v, expected aborts and no spurious one", old)
		}

		backend.ChooseFault = func(transaction *workload.FolderTransaction) memorybackend.Fault {
			if transaction.Snapshot != 0 {
				return memorybackend.FaultSpuriousAbort
			}
			return memorybackend.FaultNone
		}
		options.Rate = 50
		if report := runAudited(t, backend, options); report.OldSnapshots.SpuriousAbortCount == 0 || report.FailedCount != 0 {
			t.Errorf("old_snapshots is %+v with %d failures, expected spurious aborts and none", report.OldSnapshots, report.FailedCount)
		}
	})
}

func TestHotFolder(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		loadedCounts := countKeysByFolder(t, backend)
		options := getRunOptions(100, 3*time.Second)
		options.Scenario, options.HotFolderRate = workload.ScenarioHotFolder, 200
		report := runAudited(t, backend, options)
		hot := report.HotFolder
		checkNear(t, "attempt_ms", hot.AttemptTime, 2, 0)
		checkNear(t, "commits per second on the hot folder", hot.CommittedPerSecond, 200, 0.15)
		checkNear(t, "p50_ms of the other folders", report.P50, 2, 0.01)
		// The in-memory store only retries, so the slow client loses most of its attempts.
		if slow := report.Operations["slow_client"]; slow.P50 < 20 || slow.AbortRate < 0.5 {
			t.Errorf("slow_client is %+v, expected attempts of 20 ms that mostly abort", slow)
		}
		folder := strings.TrimSuffix(hot.Prefix, "/")
		if count := countKeysByFolder(t, backend)[folder]; count != loadedCounts[folder] {
			t.Errorf("the hot folder has %d keys after the run, expected %d", count, loadedCounts[folder])
		}
	})
}

func TestOverload(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		// The store serves 200/s. A burst of 450/s for 3 s leaves 750 arrivals, which drain at 95/s.
		backend.ServiceTime = 5 * time.Millisecond
		options := getRunOptions(150, 30*time.Second)
		options.Scenario, options.OverloadDuration, options.MaxInFlight = workload.ScenarioOverload, 3*time.Second, 2
		overload := runAudited(t, backend, options).Overload
		if overload.StartSecond != 9 || overload.EndSecond != 12 {
			t.Errorf("the burst is %+v, expected seconds 9 to 12", overload)
		}
		checkNear(t, "goodput_per_second", overload.GoodputPerSecond, 200, 0.05)
		if overload.RecoverySeconds != nil && *overload.RecoverySeconds < 6 {
			t.Errorf("recovery_seconds is %d, expected at least 6", *overload.RecoverySeconds)
		}

		backend.ServiceTime = 0
		if recovery := runAudited(t, backend, options).Overload.RecoverySeconds; recovery == nil || *recovery != 0 {
			t.Errorf("recovery_seconds is %v without a backlog, expected 0", recovery)
		}
	})
}
