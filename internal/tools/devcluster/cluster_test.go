package devcluster_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/selfexec"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// TestMain lets the test binary serve as Options.Binary.
func TestMain(m *testing.M) {
	selfexec.RunSubcommand()
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestKillRestartAndClose(t *testing.T) {
	directory := t.TempDir()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: os.Args[0], Directory: directory, NodeCount: 1})
	requireNoError(t, err)
	defer cluster.Close()
	client, err := quire.Connect(t.Context(), quire.Config{Endpoints: cluster.GetEndpoints(), Timeout: time.Minute})
	requireNoError(t, err)
	defer client.Close()
	_, err = client.Put(t.Context(), "key", []byte("body"))
	requireNoError(t, err)

	firstPID := cluster.GetNodes()[0].PID
	requireNoError(t, cluster.Kill(0))
	if cluster.IsRunning(0) || cluster.Signal(0, syscall.SIGSTOP) == nil || cluster.Kill(1) == nil {
		t.Fatal("a killed node is running, or an operation on a missing process succeeded")
	}
	requireNoError(t, cluster.Restart(0))
	if pid := cluster.GetNodes()[0].PID; pid == firstPID {
		t.Fatalf("pid %d did not change", pid)
	}
	_, err = client.Stat(t.Context(), "key")
	requireNoError(t, err)

	requireNoError(t, cluster.Signal(0, syscall.SIGSTOP))
	requireNoError(t, cluster.Close())
	_, err = os.Stat(filepath.Join(directory, devcluster.ClusterFileName))
	if !os.IsNotExist(err) || cluster.IsRunning(0) || cluster.Restart(0) == nil {
		t.Fatalf("after Close: stat of cluster.json: %v; node is running: %t", err, cluster.IsRunning(0))
	}
}

func TestStartReportsANodeThatExits(t *testing.T) {
	binary, err := exec.LookPath("false")
	requireNoError(t, err)
	_, err = devcluster.Start(t.Context(), devcluster.Options{Binary: binary, Directory: t.TempDir(), NodeCount: 1})
	if err == nil || !strings.Contains(err.Error(), "node-1 exited") || !strings.Contains(err.Error(), "node-1.log") {
		t.Fatalf("error %v; expected one that names the node and its log", err)
	}
}
