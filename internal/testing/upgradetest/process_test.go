package upgradetest

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

var basePort = flag.Int("base-port", 0, "run TestTwoBuildsServeTogetherUnderLoad on this loopback port and the next two")

// nextReleasePatches make a release whose cluster version adds a required field to descriptors, which this release cannot read.
var nextReleasePatches = map[string][]string{
	"base/release/release.go": {
		"Max: latestClusterVersion", "Max: latestClusterVersion + 1",
		`"runtime/debug"`, `"runtime/debug"; "sync/atomic"`, "// GetSupport describes", "var IsNextActive atomic.Bool\n// GetSupport describes",
	},
	"cluster/membership/clusterversion.go": {
		"\terr := writeIdentity(", "release.IsNextActive.Store(topology.GetClusterVersion(identity.Map) == support.Max)\nerr := writeIdentity(",
	},
	"base/object/descriptor.go": {
		`"slices"`, `"slices"; "github.com/palisade-docs/quire/internal/base/release"`, "FinishWithFields(", "FinishWithFields(1001, ",
		"if len(d.Fields) > 0 {", "if release.IsNextActive.Load() && len(d.Chunks) > 0 { d.Fields = d.Fields.With(1001, nil) }\nif len(d.Fields) > 0 {",
	},
}

func buildServer(t *testing.T, patches map[string][]string) string {
	directory, replacements := t.TempDir(), map[string]string{}
	for name, pairs := range patches {
		path, err := filepath.Abs(filepath.Join("../..", name))
		requireNoError(t, err)
		source, err := os.ReadFile(path)
		requireNoError(t, err)
		for pair := range slices.Chunk(pairs, 2) {
			if !strings.Contains(string(source), pair[0]) {
				t.Fatalf("%s does not contain %q", name, pair[0])
			}
		}
		replacements[path] = filepath.Join(directory, filepath.Base(name))
		requireNoError(t, os.WriteFile(replacements[path], []byte(strings.NewReplacer(pairs...).Replace(string(source))), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	requireNoError(t, err)
	overlayPath, executable := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "quire")
	requireNoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-overlay", overlayPath, "-o", executable, "../../../cmd/quire").CombinedOutput(); err != nil {
		t.Fatalf("go build: %v\n%s", err, output)
	}
	return executable
}

func waitUntilNoError(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(time.Minute)
	for err := check(); err != nil; err = check() {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestTwoBuildsServeTogetherUnderLoad(t *testing.T) {
	if *basePort == 0 {
		t.Skip("-base-port is not set; the test compiles the server twice")
	}
	current, next, directory := buildServer(t, nil), buildServer(t, nextReleasePatches), t.TempDir()
	var config quire.Config
	var servers [3]*exec.Cmd
	for index := range servers {
		config.Endpoints = append(config.Endpoints, fmt.Sprint("127.0.0.1:", *basePort+index))
	}
	newServer := func(index int, executable string) *exec.Cmd {
		return exec.CommandContext(t.Context(), executable, "server", "--data-dir", filepath.Join(directory, fmt.Sprint(index)),
			"--listen", config.Endpoints[index], "--join", strings.Join(config.Endpoints, ","), "--log-level", "error")
	}
	startServer := func(index int, executable string) {
		server := newServer(index, executable)
		servers[index], server.Stderr = server, t.Output()
		requireNoError(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() })
	}
	for index := range servers {
		startServer(index, current)
	}
	waitUntilNoError(t, func() error {
		_, err := quire.InitCluster(t.Context(), config, quire.InitOptions{})
		return err
	})
	client, err := quire.Connect(t.Context(), config)
	requireNoError(t, err)
	defer client.Close()
	running := startLoad(t, client, time.Millisecond, strings.SplitAfterN("a/b/c/d/e/f/g/h/i/j/k/l/m/n/o/p/q/r/s/t/u/v/w/x/y/z/", "/", 26)...)
	restartServer := func(index int, executable string, checkStopped func()) {
		requireNoError(t, servers[index].Process.Signal(syscall.SIGTERM))
		requireNoError(t, servers[index].Wait())
		checkStopped()
		startServer(index, executable)
		waitUntilNoError(t, func() error {
			status, err := client.GetClusterStatus(t.Context())
			if err == nil && !status.Healthy {
				return fmt.Errorf("the cluster has problems %q", status.Problems)
			}
			return err
		})
	}
	for _, executable := range []string{next, current, next} {
		for index := range servers {
			restartServer(index, executable, func() {})
		}
	}
	_, err = client.FinalizeUpgrade(t.Context())
	requireNoError(t, err)
	for index := range servers {
		restartServer(index, next, func() {
			output, err := newServer(index, current).CombinedOutput()
			requireMessage(t, fmt.Errorf("%w: %s", err, output), "requires cluster version")
		})
	}
	running.tasks.Stop()
	t.Logf("rounds by folder: %v; the longest took %v", running.roundCounts, slices.Max(running.maxRoundDurations))
}
