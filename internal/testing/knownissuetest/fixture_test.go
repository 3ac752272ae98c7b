package knownissuetest

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// recoveryTimeout is in simulated time, as are all durations in this package.
const recoveryTimeout = 45 * time.Second

// fixture is a simulated cluster and a client that discovers all its nodes.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	client *quire.Client
	random *rand.ChaCha8
}

// runCluster runs test in a bubble, on disks that never fill.
func runCluster(t *testing.T, options testcluster.Options, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		options.LogLevel = slog.LevelWarn
		options.OnNodeFailure = func(index int, err error) {
			if !strings.Contains(err.Error(), "no longer a member") {
				t.Errorf("node %d failed: %v", index, err)
			}
		}
		options.HasInitialGap = true
		cluster := testcluster.Start(t, options)
		// A node halts by waiting on a mutex for its HTTP handlers, which stops the simulated clock. So they end first.
		t.Cleanup(func() { time.Sleep(5 * time.Second) })
		test(t, &fixture{Cluster: cluster, t: t, client: cluster.Connect(), random: rand.NewChaCha8([32]byte{})})
	})
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// retryUntilSuccess repeats operation every second until it returns nil or recoveryTimeout passes, and returns its last error.
func retryUntilSuccess(operation func() error) error {
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(time.Second) {
		if err := operation(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (f *fixture) visitNodes(visit func(index int)) {
	for index := range f.GetNodeCount() {
		visit(index)
	}
}

func (f *fixture) generateBody(byteCount int) []byte {
	body := make([]byte, byteCount)
	_, _ = f.random.Read(body)
	return body
}

func (f *fixture) putObject(key string, byteCount int) error {
	_, err := f.client.Put(f.t.Context(), key, f.generateBody(byteCount))
	return err
}

// putObjects writes the keys "objects/0" and up.
func (f *fixture) putObjects(objectCount, byteCount int) {
	f.t.Helper()
	for index := range objectCount {
		f.requireNoError(f.putObject(fmt.Sprint("objects/", index), byteCount))
	}
}

const noCommitMessage = "no put succeeded within the recovery timeout"

func (f *fixture) requireCommit() {
	f.t.Helper()
	if err := retryUntilSuccess(func() error { return f.putObject("probe", 2000) }); err != nil {
		f.t.Fatalf("%s of %v: %v", noCommitMessage, recoveryTimeout, err)
	}
}
