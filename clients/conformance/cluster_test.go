package conformance

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	pollInterval = 20 * time.Millisecond
	// hangTimeout only ends a test that would never finish.
	hangTimeout     = 2 * time.Minute
	shortReadWindow = 10 * time.Second
)

// cluster is a set of node processes with a cluster key, which devcluster does not support.
type cluster struct {
	directory  string
	config     clientConfig
	rootClient *quire.Client
	processes  map[string]*exec.Cmd
	// foreignCluster has the same key.
	foreignCluster *cluster
	// shortWindowCluster has the read window shortReadWindow.
	shortWindowCluster *cluster
}

func startCluster(t *testing.T, key *auth.ClusterKey, nodeCount int, options quire.InitOptions) *cluster {
	basePort, err := devcluster.FindFreePorts(nodeCount)
	requireNoError(t, err)
	c := &cluster{directory: t.TempDir(), processes: map[string]*exec.Cmd{}, config: clientConfig{
		Token: key.GetRootToken(), CACertificate: string(key.GetCertificatePEM()), TimeoutMs: int(hangTimeout.Milliseconds()), UseDiscovery: true,
	}}
	requireNoError(t, os.WriteFile(c.getKeyPath(), key.Marshal(), 0o600))
	for index := range nodeCount {
		c.config.Endpoints = append(c.config.Endpoints, fmt.Sprintf("127.0.0.1:%d", basePort+index))
	}
	for index, endpoint := range c.config.Endpoints {
		c.startNode(t, fmt.Sprint("node-", index), endpoint)
	}
	waitUntil(t, func() error {
		if _, err := quire.InitCluster(t.Context(), c.config.buildGoConfig(), options); !errors.Is(err, quire.ErrAlreadyExists) {
			return err
		}
		return nil
	})
	c.rootClient, err = quire.Connect(t.Context(), c.config.buildGoConfig())
	requireNoError(t, err)
	t.Cleanup(func() { c.rootClient.Close() })
	return c
}

func (c *cluster) getKeyPath() string { return filepath.Join(c.directory, "cluster.key") }

// startNode uses name for the data directory, and for the host unless flags has one.
func (c *cluster) startNode(t *testing.T, name, endpoint string, flags ...string) {
	if !slices.Contains(flags, "--host") {
		flags = append(flags, "--host", name)
	}
	process, output := exec.Command(os.Args[0], "server", "--data-dir", filepath.Join(c.directory, name), "--listen", endpoint), new(strings.Builder)
	process.Args, process.Env, process.Stderr = append(process.Args, flags...), append(os.Environ(), "QUIRE_CLUSTER_KEY="+c.getKeyPath()), output
	requireNoError(t, process.Start())
	t.Cleanup(func() {
		if killProcess(process); t.Failed() {
			t.Logf("log of %s:\n%s", name, output)
		}
	})
	c.processes[endpoint] = process
}

// waitForHealthyLeader returns the leader's endpoint once the cluster has full redundancy.
func (c *cluster) waitForHealthyLeader(t *testing.T) (endpoint string) {
	waitUntil(t, func() error {
		status, err := c.rootClient.GetClusterStatus(t.Context())
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.ID == status.Leader })
		if status.ToleratedFailures < 1 || index < 0 {
			return fmt.Errorf("the cluster tolerates no failure: %q", status.Problems)
		}
		endpoint = status.Nodes[index].Endpoint
		return nil
	})
	return endpoint
}

func (c *cluster) putObject(t *testing.T, key, body string) quire.Version {
	t.Helper()
	result, err := c.rootClient.Put(t.Context(), key, []byte(body))
	requireNoError(t, err)
	return result.Version
}

func (c *cluster) checkBody(t *testing.T, key, expected string) error {
	object, err := c.rootClient.Get(t.Context(), key)
	if err == nil && string(object.Body) != expected {
		return fmt.Errorf("body of %s is %.80q, expected %.80q", key, object.Body, expected)
	}
	return err
}

func waitUntil(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(hangTimeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(pollInterval)
	}
}
