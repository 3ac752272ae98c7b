package simnet

import (
	"context"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

const (
	networkName = "simnet"
	// backlogSize bounds the connections that a listener has not accepted. Further dials are refused.
	backlogSize = 16384
)

// endpointAddress is the net.Addr of both listeners and dialers.
type endpointAddress string

func (endpointAddress) Network() string  { return networkName }
func (a endpointAddress) String() string { return string(a) }

// route is one direction between two addresses.
type route struct{ from, to string }

// Network connects listeners and dialers by address. It is safe for concurrent use.
type Network struct {
	// tapMutex serializes calls of tap.
	tapMutex sync.Mutex
	tap      func(from, to string, connectionID uint64, data []byte)

	// mutex guards the fields below and the state of every listener and connection.
	mutex            sync.Mutex
	random           *rand.Rand
	baseDelay        time.Duration
	jitter           time.Duration
	sendDelays       map[string]time.Duration
	blockedRoutes    map[route]bool
	routeUnblocked   sync.Cond
	listeners        map[string]*listener
	connections      map[*connection]struct{} // the ends that are neither closed nor reset
	lastConnectionID uint64
}

// New returns a network without delay or blocked routes. seed determines the jitter.
func New(seed uint64) *Network {
	network := &Network{
		random:        rand.New(rand.NewPCG(seed, 0)),
		sendDelays:    map[string]time.Duration{},
		blockedRoutes: map[route]bool{},
		listeners:     map[string]*listener{},
		connections:   map[*connection]struct{}{},
	}
	network.routeUnblocked.L = &network.mutex
	return network
}

// SetBlocked blocks or unblocks the direction from one address to another, like total packet loss:
// unread bytes wait, and dials between the two addresses hang.
func (n *Network) SetBlocked(from, to string, isBlocked bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	changed := route{from: from, to: to}
	if isBlocked {
		n.blockedRoutes[changed] = true
		return
	}
	if !n.blockedRoutes[changed] {
		return
	}
	delete(n.blockedRoutes, changed)
	n.routeUnblocked.Broadcast()
	for end := range n.connections {
		if end.inbound.route == changed {
			end.wakeWaitersLocked()
		}
	}
}

// SetDelay delays each later write, one way, by base plus a random duration of at most jitter.
// A dial takes one round trip.
func (n *Network) SetDelay(base, jitter time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.baseDelay, n.jitter = base, jitter
}

// SetSendDelay adds delay to each later write from address, on top of the delay of SetDelay.
func (n *Network) SetSendDelay(address string, delay time.Duration) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sendDelays[address] = delay
}

func (n *Network) drawDelayLocked(direction route) time.Duration {
	delay := n.baseDelay + n.sendDelays[direction.from]
	if n.jitter <= 0 {
		return delay
	}
	return delay + time.Duration(n.random.Int64N(int64(n.jitter)+1))
}

// ResetConnections fails both ends of every connection to or from address with ECONNRESET, and
// discards their unread bytes.
func (n *Network) ResetConnections(address string) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for end := range n.connections {
		if end.inbound.route.from == address || end.inbound.route.to == address {
			end.resetLocked()
		}
	}
}

// SetTap installs a function that sees the data of each write before it is sent; nil removes it.
// Calls are serialized, and both directions of a connection have the same connectionID. tap must
// not block, retain data, write to a connection or call SetTap.
func (n *Network) SetTap(tap func(from, to string, connectionID uint64, data []byte)) {
	n.tapMutex.Lock()
	defer n.tapMutex.Unlock()
	n.tap = tap
}

func (n *Network) callTap(direction route, connectionID uint64, data []byte) {
	n.tapMutex.Lock()
	defer n.tapMutex.Unlock()
	if n.tap != nil {
		n.tap(direction.from, direction.to, connectionID, data)
	}
}

// NewDialer returns a dial function whose connections come from sourceAddress.
func (n *Network) NewDialer(sourceAddress string) func(ctx context.Context, address string) (net.Conn, error) {
	return func(ctx context.Context, address string) (net.Conn, error) {
		dialed, err := n.dial(ctx, route{from: sourceAddress, to: address})
		if err != nil {
			return nil, &net.OpError{Op: "dial", Net: networkName, Addr: endpointAddress(address), Err: err}
		}
		return dialed, nil
	}
}

func (n *Network) dial(ctx context.Context, forward route) (*connection, error) {
	stop := context.AfterFunc(ctx, func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.routeUnblocked.Broadcast()
	})
	defer stop()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	backward := route{from: forward.to, to: forward.from}
	readyTime := time.Now().Add(n.drawDelayLocked(forward) + n.drawDelayLocked(backward))
	for ctx.Err() == nil && time.Now().Before(readyTime) {
		waitUntil(&n.routeUnblocked, readyTime)
	}
	for ctx.Err() == nil && (n.blockedRoutes[forward] || n.blockedRoutes[backward]) {
		n.routeUnblocked.Wait()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	target := n.listeners[forward.to]
	if target == nil || len(target.backlog) >= backlogSize {
		return nil, os.NewSyscallError("connect", syscall.ECONNREFUSED)
	}
	n.lastConnectionID++
	requests, responses := newPipe(n, forward), newPipe(n, backward)
	dialed := &connection{network: n, id: n.lastConnectionID, inbound: responses, outbound: requests}
	accepted := &connection{network: n, id: n.lastConnectionID, inbound: requests, outbound: responses}
	n.connections[dialed], n.connections[accepted] = struct{}{}, struct{}{}
	target.backlog = append(target.backlog, accepted)
	target.changed.Signal()
	return dialed, nil
}

// waitUntil waits for a broadcast on condition, or until wakeTime unless that is zero.
func waitUntil(condition *sync.Cond, wakeTime time.Time) {
	if !wakeTime.IsZero() {
		timer := time.AfterFunc(time.Until(wakeTime), func() {
			condition.L.Lock()
			defer condition.L.Unlock()
			condition.Broadcast()
		})
		defer timer.Stop()
	}
	condition.Wait()
}
