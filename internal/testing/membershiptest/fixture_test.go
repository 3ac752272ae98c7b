package membershiptest

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// settleTimeout is in simulated time.
const settleTimeout = 3 * time.Minute

// fixture is a simulated cluster and the objects that it has acknowledged.
type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	bodies map[string][]byte
}

// runCluster runs test in a bubble. Nodes may stop only because they were removed.
func runCluster(t *testing.T, options testcluster.Options, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options.LogLevel = slog.LevelInfo
		options.OnNodeFailure = func(index int, err error) {
			if !strings.Contains(err.Error(), "no longer a member") {
				t.Errorf("node %d failed: %v", index, err)
			}
		}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t, bodies: map[string][]byte{}}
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
	f.requireNoError(admin.ForceRecovery(f.t.Context(), plan))
}
