// Package testcluster runs a whole cluster inside one test, on a simulated network and on
// in-memory disks that lose unsynced writes at a power cut. Use it inside testing/synctest, where
// hours of cluster time pass in seconds.
//
// The seed fixes the network's jitter and what each power cut preserves. It does not fix the order
// in which the Go scheduler runs goroutines.
package testcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/membership"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/simnet"
)

// DataDirectory is each node's data directory on its own file system.
const DataDirectory = "/data"

// ClientAddress is the source address of the clients' connections.
const ClientAddress = "client"

// Options configures a Cluster.
type Options struct {
	NodeCount int
	Seed      uint64
	Init      quire.InitOptions
	// HasInitialGap clears Init.CountFromOne, which is otherwise set.
	HasInitialGap bool
	// ConfigureNode, if set, may change a node's configuration before each start.
	ConfigureNode func(index int, config *node.Config)
	// ConfigureClient, if set, may change each result of GetClientConfig.
	ConfigureClient func(config *quire.Config)
	// OnNodeFailure, if set, receives a node's fatal error, which otherwise fails the test.
	// The node is stopped either way.
	OnNodeFailure func(index int, err error)
	LogLevel      slog.Level
}

// Cluster is a set of nodes, numbered from 0. Its methods are safe for concurrent use, but only
// one goroutine at a time may stop or start any one node.
type Cluster struct {
	Network *simnet.Network
	t       testing.TB
	options Options

	mutex  sync.Mutex
	random *rand.Rand
	disks  []*vfs.MemFS
	// hosts has the session records, by node index. They survive all but a power cut.
	hosts map[int]*vfs.MemFS
	// processes has nil for a node that is down.
	processes []*process
}

// process is one run of a node.
type process struct {
	node     *node.Node
	listener net.Listener
	// isKilled makes the process mute while it shuts down on a disk that has been replaced.
	isKilled atomic.Bool
	stopped  chan struct{}
	watcher  sync.WaitGroup
}

// Start starts and initializes a cluster, waits until it is healthy, and stops it when the test ends.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{Network: simnet.New(options.Seed), t: t, options: options, hosts: map[int]*vfs.MemFS{}, random: rand.New(rand.NewPCG(options.Seed, 0))}
	t.Cleanup(func() {
		c.CutPower(c.getIndexes()...)
	})
	for range options.NodeCount {
		c.disks, c.processes = append(c.disks, vfs.NewCrashableMem()), append(c.processes, nil)
	}
	for index := range options.NodeCount {
		c.Restart(index)
	}
	options.Init.CountFromOne = !options.HasInitialGap
	if _, err := quire.InitCluster(t.Context(), c.GetClientConfig(), options.Init); err != nil {
		t.Fatalf("initialize the cluster: %v", err)
	}
	c.WaitUntilHealthy(time.Minute)
	return c
}

// GetAddress returns the address of a node.
func (c *Cluster) GetAddress(index int) string { return fmt.Sprintf("127.0.0.1:%d", 7400+index) }

// GetNodeCount returns the number of nodes, up or down.
func (c *Cluster) GetNodeCount() int { return len(c.getIndexes()) }

func (c *Cluster) getIndexes() []int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexes := make([]int, len(c.disks))
	for index := range indexes {
		indexes[index] = index
	}
	return indexes
}

func (c *Cluster) getAddresses(indexes []int) []string {
	addresses := make([]string, len(indexes))
	for position, index := range indexes {
		addresses[position] = c.GetAddress(index)
	}
	return addresses
}

// GetFS returns a node's current disk. Kill, CutPower and WipeDisk replace it.
func (c *Cluster) GetFS(index int) vfs.FS {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.disks[index]
}

func (c *Cluster) getHostFS(index int) vfs.FS {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.hosts[index] == nil {
		c.hosts[index] = vfs.NewCrashableMem()
	}
	return c.hosts[index]
}

// GetClientConfig returns the configuration of a client that uses only the given nodes, or of one
// that discovers all nodes if none is given.
func (c *Cluster) GetClientConfig(indexes ...int) quire.Config {
	config := quire.Config{Dial: c.Network.NewDialer(ClientAddress), DisableDiscovery: len(indexes) > 0}
	if len(indexes) == 0 {
		indexes = c.getIndexes()
	}
	if config.Endpoints = c.getAddresses(indexes); c.options.ConfigureClient != nil {
		c.options.ConfigureClient(&config)
	}
	return config
}

// Connect returns a client for GetClientConfig(indexes...), and closes it when the test ends.
func (c *Cluster) Connect(indexes ...int) *quire.Client {
	c.t.Helper()
	client, err := quire.Connect(api.WithHiddenWrites(c.t.Context()), c.GetClientConfig(indexes...))
	if err != nil {
		c.t.Fatalf("connect to nodes %v: %v", indexes, err)
	}
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

// WaitForStatus returns the first cluster status that isExpected accepts, or fails the test.
func (c *Cluster) WaitForStatus(timeout time.Duration, isExpected func(*quire.ClusterStatus) bool) *quire.ClusterStatus {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(100 * time.Millisecond) {
		status, err := c.getStatus()
		if err == nil && isExpected(status) {
			return status
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("the cluster did not reach the expected status within %v: status %+v, error %v", timeout, status, err)
		}
	}
}

func (c *Cluster) getStatus() (*quire.ClusterStatus, error) {
	client, err := quire.Connect(api.WithHiddenWrites(c.t.Context()), c.GetClientConfig())
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.GetClusterStatus(c.t.Context())
}

// WaitUntilHealthy waits for full redundancy, or fails the test.
func (c *Cluster) WaitUntilHealthy(timeout time.Duration) {
	c.t.Helper()
	c.WaitForStatus(timeout, func(status *quire.ClusterStatus) bool { return status.Healthy })
}

// FindLeader returns the index of the leader, and waits for an election if necessary.
func (c *Cluster) FindLeader() int {
	c.t.Helper()
	status := c.WaitForStatus(time.Minute, func(*quire.ClusterStatus) bool { return true })
	for _, member := range status.Nodes {
		if member.ID == status.Leader {
			return slices.Index(c.getAddresses(c.getIndexes()), member.Endpoint)
		}
	}
	c.t.Fatalf("leader %d is not a member", status.Leader)
	return -1
}

// Partition blocks every link between nodes on different sides. Clients still reach every node.
func (c *Cluster) Partition(sides ...[]int) {
	for fromSide, sources := range sides {
		for toSide, destinations := range sides {
			c.setBlocked(sources, destinations, fromSide != toSide)
		}
	}
}

// Heal unblocks every link between nodes.
func (c *Cluster) Heal() { c.setBlocked(c.getIndexes(), c.getIndexes(), false) }

func (c *Cluster) setBlocked(sources, destinations []int, isBlocked bool) {
	for _, source := range sources {
		for _, destination := range destinations {
			c.Network.SetBlocked(c.GetAddress(source), c.GetAddress(destination), isBlocked)
		}
	}
}

// AddNode starts a node with an empty disk, which joins the cluster, and returns its index. With the second
// node it restarts the first, which needs a seed before the cluster grows.
func (c *Cluster) AddNode() int {
	c.mutex.Lock()
	index := len(c.disks)
	c.disks, c.processes = append(c.disks, vfs.NewCrashableMem()), append(c.processes, nil)
	c.mutex.Unlock()
	if c.Restart(index); index == 1 {
		c.Restart(0)
	}
	return index
}

// Restart starts a node on its current disk, after stopping it if it is running.
func (c *Cluster) Restart(index int) {
	c.t.Helper()
	c.Stop(index)
	address := c.GetAddress(index)
	listener, err := c.Network.Listen(address)
	if err != nil {
		c.t.Fatalf("listen on %s: %v", address, err)
	}
	started := &process{listener: listener, stopped: make(chan struct{})}
	dial := c.Network.NewDialer(address)
	config := node.Config{
		DataDirectory: DataDirectory, AdvertiseAddress: address, Host: fmt.Sprintf("host%d", index),
		Seeds:  c.getAddresses(slices.Delete(c.getIndexes(), index, index+1)),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), &slog.HandlerOptions{Level: c.options.LogLevel})).With("index", index),
		FS:     c.GetFS(index), SessionFS: c.getHostFS(index), SessionDirectory: "/", Listener: listener,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			if err == nil && started.isKilled.Load() {
				_ = connection.Close()
				return nil, net.ErrClosed
			}
			return connection, err
		},
	}
	if c.options.ConfigureNode != nil {
		c.options.ConfigureNode(index, &config)
	}
	if started.node, err = node.Start(config); err != nil {
		c.reportFailure(index, err)
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.processes[index] = started
	started.watcher.Go(func() { c.watchProcess(index, started, config) })
}

// watchProcess reports the failure of a node, or restarts it if it asks for that, as `quire server` does.
func (c *Cluster) watchProcess(index int, running *process, config node.Config) {
	for {
		select {
		case <-running.node.Done():
		case <-running.stopped:
			return
		}
		if running.isKilled.Load() {
			return
		}
		err := running.node.Err()
		if errors.Is(err, membership.ErrRestartRequired) {
			_ = running.node.Halt()
			if config.Listener = c.reopenListener(index, running); config.Listener == nil {
				return
			}
			var restarted *node.Node
			if restarted, err = node.Start(config); err == nil {
				running.node = restarted
				continue
			}
		}
		c.reportFailure(index, err)
		_ = running.node.Halt()
		return
	}
}

// reopenListener returns nil if running has been stopped.
func (c *Cluster) reopenListener(index int, running *process) net.Listener {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.processes[index] != running {
		return nil
	}
	listener, err := c.Network.Listen(c.GetAddress(index))
	if err != nil {
		c.t.Errorf("listen on %s: %v", c.GetAddress(index), err)
		return nil
	}
	running.listener = listener
	return listener
}

func (c *Cluster) reportFailure(index int, err error) {
	if c.options.OnNodeFailure != nil {
		c.options.OnNodeFailure(index, err)
	} else {
		c.t.Errorf("node %d failed: %v", index, err)
	}
}

// takeProcess returns the running process of a node, if any, and marks the node as down.
func (c *Cluster) takeProcess(index int) *process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.processes[index]
	c.processes[index] = nil
	return taken
}

func (p *process) stopWatcher() {
	close(p.stopped)
	p.watcher.Wait()
}

// Stop closes a node after it has handed over its leadership, if it is running.
func (c *Cluster) Stop(index int) { c.stopProcess(index, (*node.Node).Close) }

// Terminate stops a node as SIGTERM does, if it is running.
func (c *Cluster) Terminate(index int) { c.stopProcess(index, (*node.Node).Shutdown) }

func (c *Cluster) stopProcess(index int, stopNode func(*node.Node) error) {
	if running := c.takeProcess(index); running != nil {
		running.stopWatcher()
		if err := stopNode(running.node); err != nil && running.node.Err() == nil {
			c.reportFailure(index, err)
		}
	}
}

// Kill crashes a node's process. Its unsynced writes survive.
func (c *Cluster) Kill(index int) { c.crashNodes([]int{index}, 100, false) }

// CutPower crashes nodes at one instant and drops their unsynced writes.
func (c *Cluster) CutPower(indexes ...int) { c.crashNodes(indexes, 0, true) }

// CutPowerPartially is CutPower, except that a random half of the unsynced blocks survives.
func (c *Cluster) CutPowerPartially(indexes ...int) { c.crashNodes(indexes, 50, true) }

// crashNodes disconnects the nodes before it copies their disks, so that nothing that a node
// acknowledges is newer than the copy from which it restarts.
func (c *Cluster) crashNodes(indexes []int, survivingPercent int, isReboot bool) {
	var crashed []*process
	for _, index := range indexes {
		if running := c.takeProcess(index); running != nil {
			crashed = append(crashed, running)
			running.isKilled.Store(true)
			_ = running.listener.Close()
			c.Network.ResetConnections(c.GetAddress(index))
		}
	}
	c.mutex.Lock()
	for _, index := range indexes {
		if isReboot {
			delete(c.hosts, index)
		} else if host := c.hosts[index]; host != nil {
			c.hosts[index] = host.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
		}
		c.disks[index] = c.disks[index].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: survivingPercent, RNG: c.random})
	}
	c.mutex.Unlock()
	var halting sync.WaitGroup
	for _, running := range crashed {
		halting.Go(func() {
			running.stopWatcher()
			_ = running.node.Halt()
		})
	}
	halting.Wait()
}

// WipeDisk destroys a node and gives it an empty disk.
func (c *Cluster) WipeDisk(index int) { c.ReplaceDisk(index, vfs.NewCrashableMem()) }

// CopyDisk returns an image of the synced contents of a node's disk.
func (c *Cluster) CopyDisk(index int) *vfs.MemFS {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.disks[index].CrashClone(vfs.CrashCloneCfg{})
}

// ReplaceDisk crashes a node and gives it disk. The node's session record stays.
func (c *Cluster) ReplaceDisk(index int, disk *vfs.MemFS) {
	c.crashNodes([]int{index}, 0, false)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.disks[index] = disk
}
