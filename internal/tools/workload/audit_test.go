package workload_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
)

// injectOnce returns a ChooseFault function that injects fault into the first commit.
func injectOnce(fault memorybackend.Fault) func(*workload.FolderTransaction) memorybackend.Fault {
	return func(*workload.FolderTransaction) memorybackend.Fault {
		chosen := fault
		fault = memorybackend.FaultNone
		return chosen
	}
}

func TestAuditDetectsOneFault(t *testing.T) {
	tests := map[string]struct {
		fault           memorybackend.Fault
		expectedProblem string
	}{
		"lost commit":        {memorybackend.FaultLostCommit, "manifest revision"},
		"unreported commit":  {memorybackend.FaultUnreportedCommit, "manifest revision"},
		"lost file":          {memorybackend.FaultLostFile, "is missing"},
		"duplicated file":    {memorybackend.FaultDuplicatedFile, "more than once"},
		"corrupted file":     {memorybackend.FaultCorruptedFile, "checksums"},
		"lost manifest":      {memorybackend.FaultLostManifest, "manifest revision"},
		"skipped moves":      {memorybackend.FaultSkippedMoves, "files, expected"},
		"unresolved outcome": {memorybackend.FaultUnresolvable, "incomplete"},
	}
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
				backend.ChooseFault = injectOnce(test.fault)
				checkAuditFails(t, backend, getRunOptions(100, time.Second), test.expectedProblem)
			})
		})
	}
}

func TestAuditDetectsPersistentFault(t *testing.T) {
	for expectedProblem, fault := range map[string]memorybackend.Fault{
		"manifest revision":     memorybackend.FaultSkippedConflictCheck,
		"manifest that differs": memorybackend.FaultCorruptedManifest,
	} {
		t.Run(expectedProblem, func(t *testing.T) {
			testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
				backend.ChooseFault = func(*workload.FolderTransaction) memorybackend.Fault { return fault }
				checkAuditFails(t, backend, getRunOptions(1000, time.Second), expectedProblem)
			})
		})
	}
}

func TestAuditOfOnePartDetectsALostFile(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		if report, err := workload.Audit(t.Context(), backend); err != nil || !report.AuditOK {
			t.Fatalf("the audit after the load returned %+v and %v", report, err)
		}
		options := getRunOptions(100, time.Second)
		options.Part = workload.Part{Index: 1, Count: 2}
		backend.ChooseFault = injectOnce(memorybackend.FaultLostFile)
		checkAuditFails(t, backend, options, "files, expected")
		if report, err := workload.Audit(t.Context(), backend); err != nil || report.AuditProblemCount != 1 {
			t.Errorf("the standalone audit returned %+v and %v, expected 1 problem", report, err)
		}
		// The loss predates this run.
		checkAuditFails(t, backend, getRunOptions(100, time.Second), "is missing")
	})
}

func TestAuditResolvesUnknownOutcomes(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		attemptCount := 0
		backend.ChooseFault = func(*workload.FolderTransaction) memorybackend.Fault {
			attemptCount++
			return memorybackend.Fault(attemptCount) % (memorybackend.FaultUnknownAborted + 1)
		}
		options := getRunOptions(300, 3*time.Second)
		options.Scenario, options.LargeBodyBytes = workload.ScenarioLargeBodies, 100
		if report := runAudited(t, backend, options); report.UnknownOutcomeCount < 300 {
			t.Errorf("unknown_outcome_count is %d, expected about half of 900", report.UnknownOutcomeCount)
		}
	})
}

func checkAuditFails(t *testing.T, backend workload.Backend, options workload.RunOptions, expectedProblem string) {
	t.Helper()
	report, err := workload.Run(t.Context(), backend, options)
	if err != nil {
		t.Fatal(err)
	}
	if report.AuditOK || report.IsSustained || !strings.Contains(strings.Join(report.AuditProblems, "\n"), expectedProblem) {
		t.Errorf("audit_ok is %t with problems %q, expected a problem containing %q", report.AuditOK, report.AuditProblems, expectedProblem)
	}
}
