package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// bufferBytes bounds the bytes that are written but unread, per direction of a connection.
const bufferBytes = 1 << 20

// segment is the data of one write.
type segment struct {
	data        []byte
	arrivalTime time.Time
}

// pipe is one direction of a connection. Only its first segment is readable, so jitter never
// reorders bytes.
type pipe struct {
	route         route
	changed       sync.Cond
	segments      []segment
	bufferedBytes int
	// closeArrivalTime is when the writer's close reaches the reader, or zero while it is open.
	closeArrivalTime time.Time
}

func newPipe(network *Network, direction route) *pipe {
	created := &pipe{route: direction}
	created.changed.L = &network.mutex
	return created
}

// readArrived moves the bytes that have arrived by now into destination.
func (p *pipe) readArrived(destination []byte, now time.Time) (length int) {
	for len(p.segments) > 0 && length < len(destination) && !p.segments[0].arrivalTime.After(now) {
		first := &p.segments[0]
		copiedBytes := copy(destination[length:], first.data)
		length += copiedBytes
		if first.data = first.data[copiedBytes:]; len(first.data) == 0 {
			first.data, p.segments = nil, p.segments[1:]
		}
	}
	p.bufferedBytes -= length
	return length
}

// connection is one end of a connection.
type connection struct {
	network           *Network
	id                uint64
	inbound, outbound *pipe

	readDeadline, writeDeadline time.Time
	// isWriting keeps the bytes of concurrent writes from interleaving.
	isWriting bool
	isClosed  bool
	isReset   bool
}

func (c *connection) Read(destination []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for {
		now := time.Now()
		if err := c.checkUsableLocked("read", now, c.readDeadline); err != nil || len(destination) == 0 {
			return 0, err
		}
		closeTime := c.getCloseArrivalTimeLocked()
		eventTime := closeTime
		if len(c.inbound.segments) > 0 && !c.network.blockedRoutes[c.inbound.route] {
			if length := c.inbound.readArrived(destination, now); length > 0 {
				c.inbound.changed.Broadcast()
				return length, nil
			}
			eventTime = c.inbound.segments[0].arrivalTime
		} else if hasPassed(closeTime, now) {
			return 0, io.EOF
		}
		waitUntil(&c.inbound.changed, getEarlier(eventTime, c.readDeadline))
	}
}

func (c *connection) Write(data []byte) (writtenBytes int, err error) {
	c.network.callTap(c.outbound.route, c.id, data)
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for c.isWriting {
		c.outbound.changed.Wait()
	}
	c.isWriting = true
	defer func() {
		c.isWriting = false
		c.outbound.changed.Broadcast()
	}()
	for {
		now := time.Now()
		if err := c.checkUsableLocked("write", now, c.writeDeadline); err != nil {
			return writtenBytes, err
		}
		closeTime := c.getCloseArrivalTimeLocked()
		if hasPassed(closeTime, now) {
			return writtenBytes, c.newError("write", syscall.EPIPE)
		}
		if length := min(len(data)-writtenBytes, bufferBytes-c.outbound.bufferedBytes); length > 0 {
			c.outbound.segments = append(c.outbound.segments, segment{
				data:        bytes.Clone(data[writtenBytes:][:length]),
				arrivalTime: now.Add(c.network.drawDelayLocked(c.outbound.route)),
			})
			c.outbound.bufferedBytes += length
			writtenBytes += length
		}
		if writtenBytes == len(data) {
			return writtenBytes, nil
		}
		c.outbound.changed.Broadcast()
		waitUntil(&c.outbound.changed, getEarlier(closeTime, c.writeDeadline))
	}
}

// getCloseArrivalTimeLocked returns zero if the other end is open or its close is blocked.
func (c *connection) getCloseArrivalTimeLocked() time.Time {
	if c.inbound.closeArrivalTime.IsZero() || c.network.blockedRoutes[c.inbound.route] {
		return time.Time{}
	}
	return c.inbound.closeArrivalTime
}

func (c *connection) checkUsableLocked(operation string, now, deadline time.Time) error {
	switch {
	case c.isClosed:
		return c.newError(operation, net.ErrClosed)
	case c.isReset:
		return c.newError(operation, syscall.ECONNRESET)
	case hasPassed(deadline, now):
		return c.newError(operation, os.ErrDeadlineExceeded)
	default:
		return nil
	}
}

func (c *connection) newError(operation string, cause error) error {
	return &net.OpError{Op: operation, Net: networkName, Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}

// Close lets the other end read what was written, then io.EOF.
func (c *connection) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	if c.isClosed {
		return c.newError("close", net.ErrClosed)
	}
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	c.isClosed = true
	c.outbound.closeArrivalTime = time.Now().Add(c.network.drawDelayLocked(c.outbound.route))
	c.detachLocked()
}

func (c *connection) resetLocked() {
	c.isReset = true
	c.detachLocked()
}

func (c *connection) detachLocked() {
	c.inbound.segments = nil
	delete(c.network.connections, c)
	c.wakeWaitersLocked()
}

func (c *connection) wakeWaitersLocked() {
	c.inbound.changed.Broadcast()
	c.outbound.changed.Broadcast()
}

func (c *connection) LocalAddr() net.Addr  { return endpointAddress(c.outbound.route.from) }
func (c *connection) RemoteAddr() net.Addr { return endpointAddress(c.outbound.route.to) }

func (c *connection) SetDeadline(deadline time.Time) error {
	if err := c.SetReadDeadline(deadline); err != nil {
		return err
	}
	return c.SetWriteDeadline(deadline)
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.readDeadline = deadline
	c.inbound.changed.Broadcast()
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.writeDeadline = deadline
	if c.isWriting {
		c.outbound.changed.Broadcast()
	}
	return nil
}

// hasPassed treats the zero time as never.
func hasPassed(eventTime, now time.Time) bool { return !eventTime.IsZero() && !eventTime.After(now) }

// getEarlier treats the zero time as never.
func getEarlier(first, second time.Time) time.Time {
	if first.IsZero() || !second.IsZero() && second.Before(first) {
		return second
	}
	return first
}
