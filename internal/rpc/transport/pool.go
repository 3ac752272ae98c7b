package transport

import (
	"context"
	"crypto/tls"
	"maps"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/release"
)

// Target is the destination of a call.
type Target struct {
	// Address is HOST:PORT. If it is empty, every call fails with ErrNotSent.
	Address string
	// NodeID, unless it is 0, must be the id of the serving node, or calls fail with ErrNotSent.
	NodeID uint64
}

// PoolConfig configures a Pool.
type PoolConfig struct {
	// Dial opens a connection. If it is nil, the pool uses TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// TLS is nil for plaintext. An empty ServerName defaults to the host of the target.
	TLS *tls.Config
	// GetTLS, unless it is nil, replaces TLS for each new connection.
	GetTLS func() *tls.Config
	// Path is PeerPath or ClientPath.
	Path string
	// Header is added to each upgrade request, for example for Authorization.
	Header http.Header
	// UpdateHeader, unless it is nil, adds the values that change between upgrade requests.
	UpdateHeader func(http.Header)
	// GetSupport is nil for a client. OnMismatch, unless it is nil, gets the error of each handshake with an incompatible node.
	GetSupport func() release.Support
	OnMismatch func(error)
	// CheckCall, unless it is nil, may refuse to call a node with support.
	CheckCall func(methodName string, support release.Support) error
	// Local, unless it is nil, serves calls to LocalAddress without encoding or a connection.
	Local        *Server
	LocalAddress string
	// MemoryBytes, unless it is 0, is the memory of the node, and bounds the queued requests to all peers together.
	MemoryBytes int64
}

// Pool holds the outgoing connections of a process. It is safe for concurrent use.
type Pool struct {
	config     PoolConfig
	clusterID  atomic.Pointer[string]
	isClosed   atomic.Bool
	goroutines sync.WaitGroup
	// queueBudgets is nil for a lane without a budget.
	queueBudgets [laneCount]*sharedQueueBudget
	pingDelay    sharedPingDelay

	mutex sync.RWMutex
	peers map[Target]*Peer
}

// NewPool returns a Pool without connections.
func NewPool(config PoolConfig) *Pool {
	if config.Dial == nil {
		config.Dial = dialTCP
	}
	pool := &Pool{config: config, peers: map[Target]*Peer{}, queueBudgets: newSharedQueueBudgets(config.MemoryBytes)}
	pool.clusterID.Store(new(string))
	return pool
}

func dialTCP(ctx context.Context, address string) (net.Conn, error) {
	var dialer net.Dialer
	return dialer.DialContext(ctx, "tcp", address)
}

// SetClusterID restricts the pool to nodes of the given cluster and nodes without a cluster.
// It closes existing connections to other clusters.
func (p *Pool) SetClusterID(id string) {
	p.clusterID.Store(&id)
	for _, connection := range p.listConnections() {
		if err := p.checkClusterID(connection.getServerClusterID()); err != nil {
			connection.close(err)
		}
	}
}

func (p *Pool) checkClusterID(serverClusterID string) error {
	return identity{clusterID: serverClusterID}.checkExpected(identity{clusterID: *p.clusterID.Load()})
}

// GetPeer returns the Peer for target. It does no I/O.
func (p *Pool) GetPeer(target Target) *Peer {
	p.mutex.RLock()
	peer := p.peers[target]
	p.mutex.RUnlock()
	if peer != nil {
		return peer
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if peer = p.peers[target]; peer == nil {
		peer = &Peer{pool: p, target: target}
		if target.Address != "" && target.Address == p.config.LocalAddress {
			peer.local = p.config.Local
		}
		p.peers[target] = peer
	}
	return peer
}

// Close fails outstanding and future remote calls, and waits for the pool's goroutines.
func (p *Pool) Close() {
	p.isClosed.Store(true)
	for _, connection := range p.listConnections() {
		connection.close(errPoolClosed)
	}
	p.goroutines.Wait()
}

func (p *Pool) listConnections() []*clientConnection {
	p.mutex.RLock()
	peers := slices.Collect(maps.Values(p.peers))
	p.mutex.RUnlock()
	var connections []*clientConnection
	for _, peer := range peers {
		connections = peer.appendConnections(connections)
	}
	return connections
}
