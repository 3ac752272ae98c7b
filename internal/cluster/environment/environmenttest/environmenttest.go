// Package environmenttest connects components over a simulated network, for tests that need
// several nodes but no log. Use it inside testing/synctest. Benchmarks can use loopback TCP instead.
package environmenttest

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/simnet"
)

// Cluster holds one Environment for each node of a map.
type Cluster struct {
	// Network is nil on loopback TCP.
	Network *simnet.Network
	// Environments is keyed by node id. Each FS is a crashable *vfs.MemFS.
	Environments map[topology.NodeID]environment.Environment
	t            testing.TB
	stoppers     map[topology.NodeID]func()
}

// GetAddress returns the address that NewCluster gives to a node without one.
func GetAddress(id topology.NodeID) string { return fmt.Sprintf("127.0.0.1:%d", 7400+id) }

// NewCluster starts a transport for each node of clusterMap, and stops them when the test ends.
func NewCluster(t testing.TB, clusterMap *topologypb.ClusterMap) *Cluster {
	cluster := newEmptyCluster(t, simnet.New(1))
	indexedMap := indexMap(clusterMap)
	for _, node := range clusterMap.Nodes {
		cluster.startNode(node.Id, topology.NewView(indexedMap), vfs.NewCrashableMem())
	}
	return cluster
}

// NewLoopbackCluster is NewCluster over TCP, on ports that the system chooses. It sets the addresses
// in clusterMap. Its nodes cannot be restarted.
func NewLoopbackCluster(t testing.TB, clusterMap *topologypb.ClusterMap) *Cluster {
	cluster, listeners := newEmptyCluster(t, nil), map[topology.NodeID]net.Listener{}
	for _, node := range clusterMap.Nodes {
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		listeners[node.Id], node.Address = listener, listener.Addr().String()
	}
	indexedMap := indexMap(clusterMap)
	for id, listener := range listeners {
		cluster.serveNode(id, topology.NewView(indexedMap), vfs.NewCrashableMem(), listener, transport.PoolConfig{})
	}
	return cluster
}

func newEmptyCluster(t testing.TB, network *simnet.Network) *Cluster {
	cluster := &Cluster{
		Network:      network,
		Environments: map[topology.NodeID]environment.Environment{},
		t:            t,
		stoppers:     map[topology.NodeID]func(){},
	}
	t.Cleanup(func() {
		for id := range cluster.stoppers {
			cluster.StopNode(id)
		}
	})
	return cluster
}

func indexMap(clusterMap *topologypb.ClusterMap) *topology.Map {
	for _, node := range clusterMap.Nodes {
		if node.Address == "" {
			node.Address = GetAddress(node.Id)
		}
	}
	return topology.NewMap(clusterMap)
}

func (c *Cluster) startNode(id topology.NodeID, view *topology.View, fs vfs.FS) {
	address := view.GetState().Map.FindNode(id).Address
	listener, err := c.Network.Listen(address)
	if err != nil {
		c.t.Fatal(err)
	}
	c.serveNode(id, view, fs, listener, transport.PoolConfig{Dial: c.Network.NewDialer(address)})
}

// serveNode completes poolConfig.
func (c *Cluster) serveNode(id topology.NodeID, view *topology.View, fs vfs.FS, listener net.Listener, poolConfig transport.PoolConfig) {
	clusterMap := view.GetState().Map
	logger := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", id)
	server := transport.NewServer(logger)
	server.SetIdentity(clusterMap.ClusterId, id)
	httpServer := &http.Server{Handler: server}
	go func() { _ = httpServer.Serve(listener) }()
	poolConfig.Path, poolConfig.Local, poolConfig.LocalAddress = transport.PeerPath, server, clusterMap.FindNode(id).Address
	pool := transport.NewPool(poolConfig)
	pool.SetClusterID(clusterMap.ClusterId)
	c.Environments[id] = environment.Environment{
		NodeID: id, FS: fs, View: view, Peers: topology.NewPeers(view, pool), Server: server, Logger: logger,
		OnFatal: func(err error) { c.t.Errorf("node %d failed: %v", id, err) },
	}
	c.stoppers[id] = func() {
		_ = listener.Close()
		_ = httpServer.Close()
		pool.Close()
		server.Close()
	}
}

// StopNode closes the node's listener and connections. The caller closes its components.
func (c *Cluster) StopNode(id topology.NodeID) {
	if stop := c.stoppers[id]; stop != nil {
		delete(c.stoppers, id)
		stop()
	}
}

// RestartNode gives the node a new transport and the file system fs, and returns its Environment.
func (c *Cluster) RestartNode(id topology.NodeID, fs vfs.FS) environment.Environment {
	c.StopNode(id)
	c.startNode(id, c.Environments[id].View, fs)
	return c.Environments[id]
}

// SetMap publishes clusterMap to every node.
func (c *Cluster) SetMap(clusterMap *topologypb.ClusterMap) {
	indexedMap := indexMap(clusterMap)
	for _, env := range c.Environments {
		env.View.SetMap(indexedMap)
	}
}

// SetWatermarks publishes watermarks to every node. Their log index must rise with each call.
func (c *Cluster) SetWatermarks(watermarks *topologypb.Watermarks) {
	for _, env := range c.Environments {
		env.View.SetWatermarks(watermarks)
	}
}
