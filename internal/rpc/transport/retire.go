package transport

import (
	"context"
	"time"
)

type retireOnCancelKey struct{}

// WithRetireOnCancel returns a context whose calls retire their connection if they are abandoned.
// Only closing the connection stops the transfer of a frame.
func WithRetireOnCancel(ctx context.Context) context.Context {
	return context.WithValue(ctx, retireOnCancelKey{}, true)
}

// RetireConnections makes later calls dial anew, which lets a load balancer choose another server. Each
// connection that is older than minAge closes once its outstanding calls have ended.
func (p *Peer) RetireConnections(minAge time.Duration) {
	for lane := range p.connections {
		if c := p.connections[lane].Load(); c != nil && c.isEstablished.Load() && time.Since(c.creationTime) >= minAge {
			c.retireConnection()
		}
	}
}

// RetireConnections is Peer.RetireConnections for all established connections.
func (p *Pool) RetireConnections() {
	for _, connection := range p.listConnections() {
		if connection.isEstablished.Load() {
			connection.retireConnection()
		}
	}
}

func (c *clientConnection) retireConnection() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil || c.isRetired {
		return
	}
	c.isRetired = true
	c.expectBytesLocked()
	c.peer.mutex.Lock()
	defer c.peer.mutex.Unlock()
	c.peer.connections[c.lane].Store(nil)
	c.peer.retiredConnections = append(c.peer.retiredConnections, c)
}
