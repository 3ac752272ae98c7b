package membershiptest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The timeouts are in simulated time.
const (
	settleTimeout   = 3 * time.Minute
	recoveryTimeout = 45 * time.Second
)

// fixture is a simulated cluster and the objects that it has acknowledged.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	bodies map[string][]byte
	// faults is nil outside runClusterWithDiskFaults.
	faults *scenario.Cluster
	// isDivergenceExpected lets nodes stop because they have diverged.
	isDivergenceExpected atomic.Bool
	// choicePaths has the results of choicePathRecorder by node index.
	choicePaths sync.Map
}

// runCluster runs test in a bubble. Nodes may stop only because they were removed.
func runCluster(t *testing.T, options testcluster.Options, test func(*testing.T, *fixture)) {
	runFixture(t, options, test, func(f *fixture, options testcluster.Options) { f.Cluster = testcluster.Start(f.t, options) })
}

// runClusterWithDiskFaults is runCluster on disks of diskBytes, or of unlimited size for 0.
func runClusterWithDiskFaults(t *testing.T, diskBytes int64, options testcluster.Options, test func(*testing.T, *fixture)) {
	runFixture(t, options, test, func(f *fixture, options testcluster.Options) {
		f.faults = scenario.StartCluster(f.t, diskBytes, options)
		f.Cluster = f.faults.Cluster
	})
}

func runFixture(t *testing.T, options testcluster.Options, test func(*testing.T, *fixture), startCluster func(*fixture, testcluster.Options)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, bodies: map[string][]byte{}}
		configureNode := options.ConfigureNode
		options.ConfigureNode = func(index int, config *node.Config) {
			config.Logger = slog.New(slog.NewTextHandler(io.MultiWriter(t.Output(), choicePathRecorder{f, index}), nil)).With("index", index)
			if configureNode != nil {
				configureNode(index, config)
			}
		}
		options.OnNodeFailure = func(index int, err error) {
			switch {
			case f.isDivergenceExpected.Load() && strings.Contains(err.Error(), "has diverged"):
				_, _ = fmt.Fprint(choicePathRecorder{f, index}, err)
			case !strings.Contains(err.Error(), "no longer a member"):
				t.Errorf("node %d failed: %v", index, err)
			case strings.Contains(err.Error(), "it is no longer a member") && !strings.Contains(err.Error(), "back up"):
				t.Errorf("node %d has met another history, and its error advises no backup: %v", index, err)
			}
		}
		options.HasInitialGap = true
		startCluster(f, options)
		f.Network.SetDelay(200*time.Microsecond, time.Millisecond)
		f.putObjects(20)
		test(t, f)
	})
}

// assignRoles returns a testcluster.Options.ConfigureNode that declares roles by node index.
func assignRoles(roles ...string) func(int, *node.Config) {
	return func(index int, config *node.Config) { config.Role = roles[index] }
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) requireRefusal(err error, expected string) {
	f.t.Helper()
	if !errors.Is(err, quire.ErrInvalidArgument) || !strings.Contains(err.Error(), expected) {
		f.t.Fatalf("got error %v, expected a refusal with %q", err, expected)
	}
}

// putObject stores a new object whose body is a chunk.
func (f *fixture) putObject(client *quire.Client) error {
	key := fmt.Sprintf("%c/%d", 'a'+len(f.bodies)*7%26, len(f.bodies))
	body := bytes.Repeat([]byte(key), 500)
	_, err := client.Put(f.t.Context(), key, body)
	if err == nil {
		f.bodies[key] = body
	}
	return err
}

func (f *fixture) putObjects(count int) {
	f.t.Helper()
	client := f.Connect()
	defer client.Close()
	for range count {
		f.requireNoError(f.putObject(client))
	}
}

// requireObjects reads every acknowledged object.
func (f *fixture) requireObjects() {
	f.t.Helper()
	client := f.Connect()
	defer client.Close()
	for key, body := range f.bodies {
		if object, err := client.Get(f.t.Context(), key); err != nil || !bytes.Equal(object.Body, body) {
			f.t.Fatalf("object %q has a wrong body, or error %v", key, err)
		}
	}
}

func (f *fixture) getStatus() *quire.ClusterStatus {
	f.t.Helper()
	return f.WaitForStatus(settleTimeout, func(*quire.ClusterStatus) bool { return true })
}

// waitUntilSettled waits for a healthy cluster of nodeCount members without moves.
func (f *fixture) waitUntilSettled(nodeCount int) *quire.ClusterStatus {
	f.t.Helper()
	return f.WaitForStatus(settleTimeout, func(status *quire.ClusterStatus) bool {
		return status.Healthy && status.Repair.MoveCount == 0 && len(status.Nodes) == nodeCount
	})
}

func newToleranceOptions(faultTolerance int) quire.ConfigureOptions {
	return quire.ConfigureOptions{InitOptions: quire.InitOptions{FaultTolerance: &faultTolerance}}
}

// forceRecovery runs `cluster recover` through the given nodes, or through any.
func (f *fixture) forceRecovery(indexes ...int) {
	f.t.Helper()
	time.Sleep(5 * time.Second)
	admin := f.Connect(indexes...)
	plan, err := admin.PlanRecovery(f.t.Context())
	f.requireNoError(err)
	f.requireNoError(admin.ForceRecovery(f.t.Context(), plan, plan.SilentEndpoints...))
}

// retryUntilSuccess repeats operation every second, and fails the test unless it succeeds within recoveryTimeout.
func (f *fixture) retryUntilSuccess(operation func() error) {
	f.t.Helper()
	for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(time.Second) {
		if err := operation(); err == nil || time.Now().After(deadline) {
			f.requireNoError(err)
			return
		}
	}
}

// requireCommit requires that a put through client succeeds within recoveryTimeout.
func (f *fixture) requireCommit(client *quire.Client) {
	f.t.Helper()
	f.retryUntilSuccess(func() error { return f.putObject(client) })
}

func (f *fixture) getNodeStatus(index int) quire.NodeStatus {
	f.t.Helper()
	hasAddress := func(member quire.NodeStatus) bool { return member.Endpoint == f.GetAddress(index) }
	status := f.WaitForStatus(recoveryTimeout, func(status *quire.ClusterStatus) bool { return slices.ContainsFunc(status.Nodes, hasAddress) })
	return status.Nodes[slices.IndexFunc(status.Nodes, hasAddress)]
}

// drainNode is `quire cluster drain --wait`, and returns the id of the node.
func (f *fixture) drainNode(index int) uint64 {
	f.t.Helper()
	id := f.getNodeStatus(index).ID
	f.requireNoError(f.Connect().DrainNode(f.t.Context(), id))
	f.WaitForStatus(2*time.Minute, func(status *quire.ClusterStatus) bool {
		return slices.ContainsFunc(status.Nodes, func(member quire.NodeStatus) bool { return member.ID == id && member.State == "drained" })
	})
	return id
}
