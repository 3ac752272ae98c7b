package transport

import "time"

// RetireConnections makes later calls dial anew, which lets a load balancer choose another server. Each
// connection that is older than minAge closes once its outstanding calls have ended.
func (p *Peer) RetireConnections(minAge time.Duration) {
	for lane := range p.connections {
		if c := p.connections[lane].Load(); c != nil && c.isEstablished.Load() && time.Since(c.creationTime) >= minAge {
			c.retireConnection()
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
