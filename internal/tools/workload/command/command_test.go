package command

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
)

// runCommand returns the standard output of commandLine, after checking its exit code.
func runCommand(t *testing.T, backend workload.Backend, expectedExitCode int, commandLine string) []byte {
	t.Helper()
	program := Program{
		Name: "bench", RegisterFlags: func(*pflag.FlagSet) {},
		Connect: func(context.Context) (workload.Backend, func() error, error) {
			return backend, func() error { return nil }, nil
		},
	}
	var stdout, stderr bytes.Buffer
	if exitCode := program.Run(t.Context(), strings.Fields(commandLine), &stdout, &stderr); exitCode != expectedExitCode {
		t.Fatalf("%q exited with %d, expected %d: %s%s", commandLine, exitCode, expectedExitCode, &stdout, &stderr)
	}
	return stdout.Bytes()
}

func decodeObject(t *testing.T, output []byte) (object map[string]any) {
	t.Helper()
	if err := json.Unmarshal(output, &object); err != nil {
		t.Fatalf("output %q is not one JSON object: %v", output, err)
	}
	return object
}

// The commands run on the real clock, so the test asserts nothing that depends on timing.
func TestCommands(t *testing.T) {
	backend := memorybackend.New(0)
	if output := decodeObject(t, runCommand(t, backend, exitFailure, "run --rate 1 --json")); output["error"] == nil {
		t.Errorf("a run on an empty store printed %v, expected an error", output)
	}
	runCommand(t, backend, exitSuccess, "load --objects 3000 --object-size 100 --seed 3")

	report := decodeObject(t, runCommand(t, backend, exitSuccess, "run --mix peak --rate 1000 --duration 50ms --seed 4 --json"))
	for _, field := range []string{
		"committed_per_second", "p50_ms", "p99_ms", "p999_ms", "max_ms", "abort_rate", "failed_count", "audit_ok",
		"index_lag_p99_ms", "server_cpu_us_per_commit", "disk_bytes_per_commit", "log_bytes_per_commit",
	} {
		if _, exists := report[field]; !exists {
			t.Errorf("the report has no field %s", field)
		}
	}
	if report["audit_ok"] != true || report["index_lag_p99_ms"] != nil || report["object_size"] != 100.0 {
		t.Errorf("unexpected report: %v", report)
	}

	mergeCommandLine := "merge"
	for number := 1; number <= 2; number++ {
		path := filepath.Join(t.TempDir(), "part.json")
		output := runCommand(t, backend, exitSuccess, fmt.Sprintf("run --rate 1000 --duration 50ms --part %d/2 --json", number))
		if err := os.WriteFile(path, output, 0o600); err != nil {
			t.Fatal(err)
		}
		mergeCommandLine += " " + path
	}
	if output := runCommand(t, backend, exitSuccess, mergeCommandLine); !bytes.Contains(output, []byte("audit passed: 3000 files")) {
		t.Errorf("merge printed %s", output)
	}

	backend.ChooseFault = func(*workload.FolderTransaction) memorybackend.Fault { return memorybackend.FaultLostFile }
	if report := decodeObject(t, runCommand(t, backend, exitFailure, "run --rate 1000 --duration 50ms --timeline --json")); report["audit_ok"] != false {
		t.Errorf("audit_ok is %v after lost files", report["audit_ok"])
	}
	runCommand(t, backend, exitFailure, "audit")
	runCommand(t, backend, exitFailure, "capacity --trial-duration 50ms --warmup 0s --start-rate 1000")
}

func TestUsageErrors(t *testing.T) {
	for _, commandLine := range []string{
		"unknown", "load --objects 5", "load --part 0/2", "load --concurrency 0", "load --manifest-size 1", "load extra",
		"run", "run --rate 1 --clients 1", "run --rate NaN", "run --rate -1 --clients 1", "run --rate 1 --mix other",
		"run --rate 1 --scenario other", "run --rate 1 --duration 0s", "run --rate 1 --tree docs/ --mix peak",
		"run --clients 1 --part 1/2", "run --clients 1 --scenario overload", "run --rate 1 --scenario old-snapshots --warmup 1s",
		"run --rate 1 --start-at tomorrow", "run --rate 1 --rate 2", "capacity --precision 0", "capacity --scenario overload", "merge",
	} {
		runCommand(t, nil, exitUsage, commandLine)
	}
}
