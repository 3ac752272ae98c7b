package conformance

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// discoveryInterval is the age of its list of nodes at which a request of the Python or TypeScript client refreshes it.
const discoveryInterval = time.Second

// waitForNodeState returns the id of the node at endpoint, once the root client sees it in state.
func (c *cluster) waitForNodeState(t *testing.T, endpoint, state string) (id uint64) {
	waitUntil(t, func() error {
		status, err := c.rootClient.GetClusterStatus(t.Context())
		if err != nil {
			return err
		}
		index := slices.IndexFunc(status.Nodes, func(node quire.NodeStatus) bool { return node.Endpoint == endpoint && node.State == state })
		if index < 0 {
			return fmt.Errorf("the nodes are %+v, expected %s in state %q", status.Nodes, endpoint, state)
		}
		id = status.Nodes[index].ID
		return nil
	})
	return id
}

// replaceNode moves a one-node cluster to another address. It calls beforeRemoval once the old node is drained.
func (c *cluster) replaceNode(t *testing.T, beforeRemoval func()) {
	port, err := devcluster.FindFreePorts(1)
	requireNoError(t, err)
	oldEndpoint, newEndpoint := c.config.Endpoints[0], fmt.Sprintf("127.0.0.1:%d", port)
	c.startNode(t, "node-1", newEndpoint, "--join", oldEndpoint)
	// A sole voter admits a node only if its --join names one.
	killProcess(c.processes[oldEndpoint])
	c.startNode(t, "node-0", oldEndpoint, "--join", newEndpoint)
	c.waitForNodeState(t, newEndpoint, "up")
	config := c.config
	config.Endpoints = []string{newEndpoint}
	requireNoError(t, c.rootClient.Close())
	c.rootClient, err = quire.Connect(t.Context(), config.buildGoConfig())
	requireNoError(t, err)
	oldID := c.waitForNodeState(t, oldEndpoint, "up")
	waitUntil(t, func() error { return c.rootClient.DrainNode(t.Context(), oldID) })
	c.waitForNodeState(t, oldEndpoint, "drained")
	beforeRemoval()
	waitUntil(t, func() error { return c.rootClient.RemoveNode(t.Context(), oldID, quire.RemoveOptions{}) })
	_ = c.processes[oldEndpoint].Wait() // A removed node exits with status 1.
	requireNoError(t, c.checkBody(t, "key", "body"))
}

// The client makes no request between the join of the second node and the removal of the first.
func testIdleClientLearnsOfANewNode(t *testing.T, s scenario) {
	var listedAddress atomic.Pointer[string]
	listNode := func(_ context.Context, _ proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		response, err := forward()
		if discovery, isDiscovery := response.(*quirev1.GetEndpointsResponse); isDiscovery && err == nil {
			discovery.Endpoints = []*quirev1.Endpoint{{Address: *listedAddress.Load(), IsCommitGateway: true}}
		}
		return response, err
	}
	var isRemoved, hasListedSecond atomic.Bool
	second := s.startInterceptor(t, release.Support{}, listNode)
	first := s.startInterceptor(t, release.Support{}, func(ctx context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if isRemoved.Load() {
			return nil, newInjectedError(errcode.Unavailable)
		}
		response, err := listNode(ctx, request, forward)
		if discovery, isDiscovery := response.(*quirev1.GetEndpointsResponse); isDiscovery && err == nil {
			hasListedSecond.Store(discovery.Endpoints[0].Address == second.address)
		}
		return response, err
	})
	listedAddress.Store(&first.address)
	config := s.buildPlaintextConfig(first.address)
	config.UseDiscovery = true
	d := connectDriver(t, s.language, config)
	listedAddress.Store(&second.address)
	waitUntil(t, func() error {
		if !hasListedSecond.Load() {
			return errors.New("the idle client has made no discovery")
		}
		return nil
	})
	isRemoved.Store(true)
	requireValues(t, d.runCommand(s.newTransaction("stat ~/absent")), "absent")
}

// One request between the join and the removal suffices. The Go client refreshes only in the background.
func testNodeReplacement(t *testing.T, key *auth.ClusterKey) {
	c := startCluster(t, key, 1, quire.InitOptions{})
	c.putObject(t, "key", "body")
	var drivers []*driver
	for language := range driverCommands {
		if language != "go" {
			drivers = append(drivers, connectDriver(t, language, c.config))
		}
	}
	requireReads := func() {
		for _, d := range drivers {
			requireValues(t, d.runCommand(newTransaction("get key")), "body")
		}
	}
	c.replaceNode(t, func() {
		time.Sleep(discoveryInterval)
		requireReads()
	})
	requireReads()
}

// SIGSTOP keeps the Go client from refreshing, however long the replacement takes.
func TestKnownIssueClientWithoutARefreshLosesReplacedNodes(t *testing.T) {
	const message, timeoutMs = "the client reaches no node after the replacement", 5000
	knownissue.ExpectFailure(t, message)
	key, err := auth.GenerateClusterKey()
	requireNoError(t, err)
	c := startCluster(t, key, 1, quire.InitOptions{})
	c.putObject(t, "key", "body")
	config := c.config
	config.TimeoutMs = timeoutMs
	d := waitForDriver(t, "go", config)
	requireNoError(t, d.process.Signal(syscall.SIGSTOP))
	c.replaceNode(t, func() {})
	requireNoError(t, d.process.Signal(syscall.SIGCONT))
	result := d.tryCommand(newTransaction("get key"))
	if result.Code == "unavailable" {
		t.Fatalf("%s: %s", message, result.Message)
	}
	requireValues(t, result, "body")
}
