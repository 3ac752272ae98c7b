package indextest

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// simulatedCluster is a scenario.Cluster whose nodes can be made to lag.
type simulatedCluster struct {
	*scenario.Cluster
	// replyDelays holds the delay of each read from a connection that the node has dialed, or has accepted for LaneBundle.
	replyDelays []atomic.Int64
}

// delayReplies makes a node's connections subject to setReplyDelay.
func (c *simulatedCluster) delayReplies(index int, config *node.Config) {
	config.Listener = delayedListener{Listener: config.Listener, delay: &c.replyDelays[index]}
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := dial(ctx, address)
		if err != nil {
			return nil, err
		}
		return delayedConnection{Conn: connection, delay: &c.replyDelays[index]}, nil
	}
}

// setReplyDelay delays the replies to a node's own requests and the bundles that peers push to it, and so its
// replica and its builder. The node still answers queries at once.
func (c *simulatedCluster) setReplyDelay(index int, delay time.Duration) {
	c.replyDelays[index].Store(int64(delay))
}

type delayedConnection struct {
	net.Conn
	delay *atomic.Int64
}

func (c delayedConnection) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer)
	if err == nil {
		time.Sleep(time.Duration(c.delay.Load()))
	}
	return byteCount, err
}

type delayedListener struct {
	net.Listener
	delay *atomic.Int64
}

func (l delayedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &acceptedConnection{delayedConnection: delayedConnection{Conn: connection, delay: l.delay}}, nil
}

// acceptedConnection delays its reads after an upgrade request for LaneBundle, which carries batches and feed frames.
type acceptedConnection struct {
	delayedConnection
	isBundleLane atomic.Bool
}

var bundleLaneHeader = fmt.Appendf(nil, "\r\nQuire-Lane: %d\r\n", transport.LaneBundle)

func (c *acceptedConnection) Read(buffer []byte) (int, error) {
	if c.isBundleLane.Load() {
		return c.delayedConnection.Read(buffer)
	}
	byteCount, err := c.Conn.Read(buffer)
	c.isBundleLane.Store(bytes.Contains(buffer[:byteCount], bundleLaneHeader))
	return byteCount, err
}

// SetPaused makes the node lag instead, so that it answers queries from old generations.
func (c *simulatedCluster) SetPaused(index int, isPaused bool) error {
	if c.setReplyDelay(index, 0); isPaused {
		c.setReplyDelay(index, time.Second)
	}
	return nil
}

func (c *simulatedCluster) getIndexBytes(index int) (byteCount int64) {
	scenario.VisitFiles(c.GetFS(index), testcluster.DataDirectory+"/index", func(_ string, size int64) { byteCount += size })
	return byteCount
}
