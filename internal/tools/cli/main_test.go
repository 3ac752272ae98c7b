package cli

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// runAsCommandVariable makes the test binary behave as the quire command. Child processes inherit it.
const runAsCommandVariable = "QUIRE_TEST_RUN_AS_COMMAND"

const waitTimeout = time.Minute

// testBinary is the path of the test binary.
var testBinary string

func TestMain(m *testing.M) {
	if os.Getenv(runAsCommandVariable) != "" && !strings.HasPrefix(strings.Join(os.Args[1:], " "), "-test.") {
		os.Exit(Run(NewSignalContext(), os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
	}
	if err := runWithSharedCluster(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

// runWithSharedCluster points QUIRE_ENDPOINT at three real node processes. Each test that uses them
// keeps to the keys and ids of its namespace.
func runWithSharedCluster(m *testing.M) (err error) {
	for _, name := range []string{"QUIRE_TOKEN", "QUIRE_CA_FILE", "QUIRE_CLUSTER_KEY"} {
		os.Unsetenv(name)
	}
	os.Setenv(runAsCommandVariable, "1")
	// The race detector otherwise delays the exit of every child process by a second.
	os.Setenv("GORACE", "atexit_sleep_ms=0 halt_on_error=1")
	if testBinary, err = os.Executable(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "quire-cli-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	os.Setenv("XDG_CACHE_HOME", directory)
	cluster, err := devcluster.Start(context.Background(), devcluster.Options{Binary: testBinary, Directory: directory, Progress: os.Stderr})
	if err != nil {
		return err
	}
	os.Setenv("QUIRE_ENDPOINT", strings.Join(cluster.GetEndpoints(), ","))
	m.Run()
	return cluster.Close()
}

var namespacesByTest sync.Map

// getNamespace returns a key prefix that is unique to this run of the test, also with -count.
func getNamespace(t *testing.T) string {
	namespace, _ := namespacesByTest.LoadOrStore(t, t.Name()+"-"+rand.Text())
	return namespace.(string)
}

// commandResult is the result of one command line.
type commandResult struct {
	t              *testing.T
	args           []string
	exitCode       int
	stdout, stderr string
}

// commandOutput has every JSON field that the tests check, under the names of the public contract.
type commandOutput struct {
	Version        uint64            `json:"version"`
	Key            string            `json:"key"`
	Size           int64             `json:"size"`
	SHA256         string            `json:"sha256"`
	ContentType    string            `json:"content_type"`
	Metadata       map[string]string `json:"metadata"`
	Entries        []commandOutput   `json:"entries"`
	Prefixes       []string          `json:"prefixes"`
	ObjectCount    int               `json:"object_count"`
	UnchangedCount int               `json:"unchanged_count"`
	SkippedCount   int               `json:"skipped_count"`
	ID             string            `json:"id"`
	Outcome        string            `json:"outcome"`
	Reason         string            `json:"reason"`
	Leader         uint64            `json:"leader"`
	FaultTolerance int               `json:"fault_tolerance"`
	Healthy        bool              `json:"healthy"`
	Nodes          []struct {
		ID       uint64   `json:"id"`
		Endpoint string   `json:"endpoint"`
		State    string   `json:"state"`
		Roles    []string `json:"roles"`
	} `json:"nodes"`
	Error struct {
		Code    string `json:"code"`
		Message string `json:"message"`
	} `json:"error"`
}

func runCommand(t *testing.T, args ...string) commandResult {
	return runCommandWithInput(t, "", args...)
}

func runCommandWithInput(t *testing.T, stdin string, args ...string) commandResult {
	var stdout, stderr bytes.Buffer
	exitCode := Run(t.Context(), args, strings.NewReader(stdin), &stdout, &stderr)
	return commandResult{t, args, exitCode, stdout.String(), stderr.String()}
}

func (r commandResult) requireExitCode(expected int) commandResult {
	r.t.Helper()
	if r.exitCode != expected {
		r.t.Fatalf("quire %q: exit code %d, expected %d\nstdout: %.2000s\nstderr: %.2000s", r.args, r.exitCode, expected, r.stdout, r.stderr)
	}
	return r
}

// decodeJSON requires standard output to be exactly one JSON object on one line.
func (r commandResult) decodeJSON() commandOutput {
	r.t.Helper()
	var output commandOutput
	if err := json.Unmarshal([]byte(r.stdout), &output); err != nil || strings.Count(r.stdout, "\n") != 1 {
		r.t.Fatalf("quire %q: stdout %.2000q is not one line of JSON: %v", r.args, r.stdout, err)
	}
	return output
}

func (r commandResult) requireError(exitCode int, errorCode string, messageParts ...string) {
	r.t.Helper()
	output := r.requireExitCode(exitCode).decodeJSON()
	requireEqual(r.t, "error.code", output.Error.Code, errorCode)
	requireContains(r.t, output.Error.Message, messageParts...)
}

// runJSON runs a command that must succeed, with --json.
func runJSON(t *testing.T, args ...string) commandOutput {
	t.Helper()
	return runCommand(t, append(args, "--json")...).requireExitCode(0).decodeJSON()
}

func putText(t *testing.T, key, text string) (version uint64) {
	t.Helper()
	return runCommandWithInput(t, text, "put", key, "-", "--json").requireExitCode(0).decodeJSON().Version
}

func getText(t *testing.T, args ...string) string {
	t.Helper()
	return runCommand(t, append([]string{"get"}, args...)...).requireExitCode(0).stdout
}

// listKeys returns the keys under prefix, without it, separated by spaces.
func listKeys(t *testing.T, prefix string) string {
	t.Helper()
	var keys []string
	for _, entry := range runJSON(t, "ls", prefix, "--recursive").Entries {
		keys = append(keys, strings.TrimPrefix(entry.Key, prefix))
	}
	return strings.Join(keys, " ")
}

func requireEqual[Value comparable](t *testing.T, name string, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s = %.2000s, expected %.2000s", name, fmt.Sprintf("%#v", actual), fmt.Sprintf("%#v", expected))
	}
}

func requireContains(t *testing.T, text string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			t.Fatalf("%q does not contain %q", text, part)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// waitUntil polls a condition that another process brings about.
func waitUntil(t *testing.T, description string, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isMet(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", waitTimeout, description)
		}
	}
}

// childProcess is a quire command that runs until the test stops it or ends.
type childProcess struct {
	*exec.Cmd
	logPath string
}

func startChildProcess(t *testing.T, args ...string) childProcess {
	t.Helper()
	logFile, err := os.Create(filepath.Join(t.TempDir(), "output.log"))
	requireNoError(t, err)
	defer logFile.Close()
	child := childProcess{exec.Command(testBinary, args...), logFile.Name()}
	child.Stdout, child.Stderr = logFile, logFile
	requireNoError(t, child.Start())
	t.Cleanup(func() {
		// Both calls fail if the test has already stopped the process.
		_ = child.Process.Signal(os.Interrupt)
		_ = child.Wait()
		if t.Failed() {
			t.Logf("output of quire %q:\n%s", args, child.readOutput())
		}
	})
	return child
}

func (p childProcess) readOutput() string {
	output, _ := os.ReadFile(p.logPath)
	return string(output)
}

func (p childProcess) stopGracefully(t *testing.T, signal os.Signal) {
	t.Helper()
	requireNoError(t, p.Process.Signal(signal))
	requireNoError(t, p.Wait())
}
