// Package peertest tests a driver through benchmark.sh, on a real cluster.
package peertest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const (
	objectCount = 3000
	portCount   = 6
	// exitNotInstalled is the status of benchmark.sh if the server is absent and INSTALL is 0.
	exitNotInstalled = 3
)

// RunAuditedWorkload runs the peak mix and a contended closed loop on peer, and checks the reports.
// It skips the test if the server is not installed.
func RunAuditedWorkload(t *testing.T, peer string) {
	runs := []string{"run --mix peak --rate 100 --duration 2s", "run --clients 64 --folder-rate-cap 0 --duration 2s --seed 3"}
	script := exec.CommandContext(t.Context(), "../benchmark.sh", append([]string{peer}, runs...)...)
	script.Cancel = func() error { return script.Process.Signal(syscall.SIGTERM) }
	script.Env = append(os.Environ(), "INSTALL=0", "SHARED_BUFFERS=128MB",
		fmt.Sprintf("OBJECTS=%d", objectCount), fmt.Sprintf("PORT=%d", findFreePorts(t)))
	var stderr bytes.Buffer
	script.Stderr = &stderr
	output, err := script.Output()
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited && exit.ExitCode() == exitNotInstalled {
		t.Skip(stderr.String())
	}
	if err != nil {
		t.Fatalf("benchmark.sh: %v\n%s", err, &stderr)
	}
	decoder := json.NewDecoder(bytes.NewReader(output))
	for _, run := range runs {
		var report workload.Report
		if err := decoder.Decode(&report); err != nil {
			t.Fatalf("decode the report of %q: %v\n%s", run, err, &stderr)
		}
		checkReport(t, run, &report)
	}
}

func checkReport(t *testing.T, run string, report *workload.Report) {
	t.Helper()
	if !report.AuditOK || report.AuditedFileCount != objectCount || report.SucceededCount == 0 || report.FailedCount != 0 {
		t.Errorf("%q: %d commits, %d audited files, first error %q, audit problems %q",
			run, report.SucceededCount, report.AuditedFileCount, report.FirstError, report.AuditProblems)
	}
	for name, operation := range report.Operations {
		if operation.FailedCount != 0 {
			t.Errorf("%q: %d %s operations failed, the first with %s", run, operation.FailedCount, name, operation.FirstError)
		}
	}
	// Disk bytes are not checked, because they are 0 on tmpfs.
	for name, cost := range map[string]*float64{"CPU time": report.ServerCPUMicrosecondsPerCommit, "log bytes": report.LogBytesPerCommit} {
		if cost == nil || *cost <= 0 {
			t.Errorf("%q: the report has no %s per commit", run, name)
		}
	}
}

// findFreePorts returns the first of portCount consecutive free ports below the ephemeral range.
func findFreePorts(t *testing.T) int {
	for range 100 {
		if firstPort := 20000 + rand.N(10000); arePortsFree(firstPort) {
			return firstPort
		}
	}
	t.Fatalf("found no %d consecutive free ports", portCount)
	return 0
}

func arePortsFree(firstPort int) bool {
	for offset := range portCount {
		listener, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", firstPort+offset))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}
