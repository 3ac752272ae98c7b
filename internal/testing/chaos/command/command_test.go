package command

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/selfexec"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// TestMain makes the test binary serve as the quire executable of the node processes.
func TestMain(m *testing.M) {
	selfexec.RunSubcommand()
	m.Run()
}

func getExecutable(t *testing.T) string {
	executable, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	return executable
}

// runCommand requires expectedExitCode, and returns the JSON result.
func runCommand(t *testing.T, expectedExitCode int, args ...string) (output result) {
	t.Helper()
	var stdout bytes.Buffer
	if exitCode := Run(t.Context(), append(args, "--json"), &stdout, t.Output()); exitCode != expectedExitCode {
		t.Errorf("%v exited with %d, expected %d; output: %s", args, exitCode, expectedExitCode, &stdout)
	}
	if err := json.Unmarshal(stdout.Bytes(), &output); err != nil && expectedExitCode != exitUsage {
		t.Errorf("%v printed %q: %v", args, &stdout, err)
	}
	return output
}

func TestUsageErrors(t *testing.T) {
	for _, args := range []string{
		"unknown", "check", "run extra", "run --nodes 0", "run --duration 0s", "run --clients 0", "run --think-time -1s",
		"run --faults kill,flood", "check absent --json --json=false", "record", "record --prefix p/ --endpoint no-port",
	} {
		runCommand(t, exitUsage, strings.Fields(args)...)
	}
}

func TestRunInjectsFaultsAndDeletesItsDirectory(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	output := runCommand(t, exitSuccess, "run", "--binary", getExecutable(t), "--duration", "1s", "--seed", "1", "--clients", "4", "--faults", "kill")
	if !output.IsPassed || len(output.Faults) == 0 || output.Report == nil || output.CommitCount == 0 {
		t.Errorf("result is %+v, expected a pass with faults and commits", output)
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the run left %v (error %v)", entries, err)
	}
}

func TestRecordBesideOtherTrafficAndCheck(t *testing.T) {
	directory := t.TempDir()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: getExecutable(t), Directory: directory, NodeCount: 1})
	if err != nil {
		t.Fatal(err)
	}
	defer cluster.Close()
	recordHistory := func(expectedExitCode int, prefix, fileName string) result {
		return runCommand(t, expectedExitCode, "record", "--endpoint", cluster.GetEndpoints()[0], "--prefix", prefix,
			"--duration", "1s", "--clients", "4", "--output", filepath.Join(directory, fileName))
	}
	var other sync.WaitGroup
	other.Go(func() { recordHistory(exitSuccess, "other/", "other.jsonl") })
	path := recordHistory(exitSuccess, "first/", "first.jsonl").HistoryFile
	other.Wait()
	if output := recordHistory(exitFailure, "first/", "second.jsonl"); !strings.Contains(output.Error, "already has key") {
		t.Errorf("a used prefix gave error %q", output.Error)
	}
	runCommand(t, exitSuccess, "check", path)

	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	doctored := regexp.MustCompile(`"body_hash":"\w+"`).ReplaceAll(content, []byte(`"body_hash":"00"`))
	if err := os.WriteFile(path, doctored, 0o644); err != nil {
		t.Fatal(err)
	}
	if output := runCommand(t, exitFailure, "check", path); output.IsPassed || output.Report == nil || output.ViolationCount == 0 {
		t.Errorf("a doctored history gave %+v, expected violations", output)
	}
	runCommand(t, exitFailure, "check", filepath.Join(directory, "absent"))
}
