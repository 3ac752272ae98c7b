package workload_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
)

func listMissedSeconds(report *workload.Report) (seconds []int) {
	for _, interval := range report.Verdict.Intervals {
		if interval.Miss != "" {
			seconds = append(seconds, interval.StartSecond)
		}
	}
	return seconds
}

func TestVerdictExcusesOnlyFiveSecondsAfterAnEvent(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		// The parts start after 1 s, so the measured seconds 7 to 10 have no commit.
		outageStart := time.Now().Add(8 * time.Second)
		backend.ChooseFault = func(*workload.FolderTransaction) memorybackend.Fault {
			if elapsed := time.Since(outageStart); elapsed > 0 && elapsed < 4*time.Second {
				return memorybackend.FaultRefused
			}
			return memorybackend.FaultNone
		}
		report := runAndMergeParts(t.Context(), t, backend, getRunOptions(100, 20*time.Second), 2)
		if second := report.Timeline[8]; second.OfferedCount < 60 || second.FailedByCode["other"] != second.FailedCount || second.FailedCount < second.OfferedCount-5 {
			t.Errorf("second 8 is %+v, expected about 100 arrivals that failed with the code other", second)
		}
		for _, test := range []struct{ eventSeconds, expectedSeconds []int }{{nil, []int{5, 10}}, {[]int{7}, nil}, {[]int{5}, []int{10}}, {[]int{9}, []int{4}}} {
			if report.Evaluate(test.eventSeconds); !slices.Equal(listMissedSeconds(report), test.expectedSeconds) || len(report.Verdict.Misses) != min(1, len(test.expectedSeconds)) {
				t.Errorf("with events %v the verdict is %+v, expected misses at %v", test.eventSeconds, report.Verdict, test.expectedSeconds)
			}
		}
		report.Timeline[18].StatusLatency = new(workload.Milliseconds(1001))
		if report.Evaluate([]int{7}); !slices.Equal(listMissedSeconds(report), []int{15}) {
			t.Errorf("with a slow status in second 18 the verdict is %+v", report.Verdict)
		}
	})
}

func TestMergedOverloadIsJudgedByTheCapacity(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		// Two parts with one transaction of 20 ms in flight commit 100/s: 87% of the first capacity, and 74% of the second.
		backend.Latency = 10 * time.Millisecond
		for capacity, expectedMiss := range map[float64]string{115: "", 135: "goodput"} {
			options := getRunOptions(capacity, 20*time.Second)
			options.Scenario, options.OverloadDuration, options.MaxInFlight = workload.ScenarioOverload, 5*time.Second, 1
			report := runAndMergeParts(t.Context(), t, backend, options, 2)
			checkNear(t, "goodput_per_second", report.Overload.GoodputPerSecond, 100, 0.03)
			if burst := report.Verdict.Intervals[1]; burst.Phase != workload.PhaseOverload || burst.Miss != expectedMiss {
				t.Errorf("at a capacity of %g/s the burst is %+v, expected the miss %q", capacity, burst, expectedMiss)
			}
		}
	})
}

func TestImmediateRetriesRepeatFailedCalls(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		var attemptCount int64
		backend.ChooseFault = func(*workload.FolderTransaction) memorybackend.Fault {
			attemptCount++
			return memorybackend.FaultRefused
		}
		options := getRunOptions(50, 2*time.Second)
		options.ImmediateRetryCount = 3
		report := runAudited(t, backend, options)
		checkNear(t, "attempts", attemptCount, 4*float64(report.FailedCount), 0)
		checkNear(t, "failed_count", report.FailedCount, 100, 0.25)
	})
}

func TestFloorSetsTheLatencyLimit(t *testing.T) {
	for _, test := range []struct {
		committedPerSecond     float64
		beforeP99, afterP99    workload.Milliseconds
		expectedLimit          workload.Milliseconds
		isSpoiled, isSustained bool
	}{
		{1000, 5, 9, 25, false, true}, {990, 57, 89, 146, false, true}, {1000, 57, 251, 25, true, false},
		{900, 57, 89, 25, true, false}, {1000, math.MaxFloat64, math.MaxFloat64, 25, true, false},
	} {
		report := workload.Report{OperationReport: workload.OperationReport{P99: 20}, AuditReport: workload.AuditReport{AuditOK: true}}
		report.ApplyFloor([]workload.FloorRun{
			{OfferedPerSecond: 1000, CommittedPerSecond: 1000, P99: test.beforeP99}, {OfferedPerSecond: 1000, CommittedPerSecond: test.committedPerSecond, P99: test.afterP99},
		})
		if report.Evaluate(nil); report.LatencyLimit != test.expectedLimit || report.Floor.IsSpoiled != test.isSpoiled || report.IsSustained != test.isSustained {
			t.Errorf("%+v gives the limit %v, the floor %+v and sustained %t", test, report.LatencyLimit, report.Floor, report.IsSustained)
		}
	}
}

func TestUnknownOutcomesDoNotEmptyFolders(t *testing.T) {
	for _, committedPercent := range []int{10, 50, 90} {
		t.Run(strconv.Itoa(committedPercent), func(t *testing.T) {
			testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
				outageEnd, random := time.Now().Add(10*time.Second), rand.New(rand.NewPCG(1, 2))
				backend.ChooseFault = func(*workload.FolderTransaction) memorybackend.Fault {
					switch {
					case time.Now().After(outageEnd) || random.IntN(2) == 0:
						return memorybackend.FaultNone
					case random.IntN(100) < committedPercent:
						return memorybackend.FaultUnknownCommitted
					}
					return memorybackend.FaultUnknownAborted
				}
				options := getRunOptions(400, 3*time.Second)
				options.Warmup = 15 * time.Second
				if report := runAudited(t, backend, options); report.ShortCount > report.SucceededCount/25 {
					t.Errorf("%d transactions found too few files beside %d commits, expected at most 4%%", report.ShortCount, report.SucceededCount)
				}
			})
		})
	}
}
