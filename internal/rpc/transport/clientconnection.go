package transport

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

const (
	maxQueuedRequestBytes = 128 << 20
	maxFreeCallCount      = 512
	// One-way requests that follow each other within sendBurstInterval are left to the writer
	// goroutine, so that they share a system call.
	sendBurstInterval = 20 * time.Microsecond
)

// clientConnection is the dialing side of one connection. Its one goroutine dials, then reads.
// Lock order: clientConnection.mutex, then Peer.mutex or sendQueue.mutex.
type clientConnection struct {
	peer       *Peer
	lane       Lane
	queue      *sendQueue
	cancelDial context.CancelFunc
	// requestBudget is the zero value except for LaneBulk between nodes.
	requestBudget byteBudget
	// dialDone is closed once the connection is established or has failed.
	dialDone      chan struct{}
	isEstablished atomic.Bool
	isSilent      atomic.Bool
	// serverSupport is nil unless the server has stated it in the handshake.
	serverSupport atomic.Pointer[release.Support]
	// acceptsTracing is set before isEstablished.
	acceptsTracing bool
	clockOffset    tracing.ClockOffset

	creationTime time.Time
	// lastSendTime is when the last one-way request was queued, in nanoseconds since creationTime.
	lastSendTime atomic.Int64
	// lastReceiveTime has the same unit.
	lastReceiveTime atomic.Int64

	mutex           sync.Mutex
	socket          net.Conn // nil while dialing
	serverClusterID string
	closeCause      error // nil while open
	isRetired       bool
	lastCallID      uint64
	// Whoever removes a call from calls, other than its caller, must send it one result.
	calls     map[uint64]*outgoingCall
	freeCalls []*outgoingCall
	liveness  livenessState
	transfer  transferState
}

type outgoingCall struct {
	connection *clientConnection
	id         uint64
	startTime  time.Time
	result     chan callResult
	// report is the payload of the call's kindTraceReport, or nil. Only the reader sets it.
	report []byte
}

type callResult struct {
	reply  frame
	report []byte
	err    error
}

func newClientConnection(peer *Peer, lane Lane, cancelDial context.CancelFunc, isProbe bool) *clientConnection {
	connection := &clientConnection{
		peer:         peer,
		lane:         lane,
		queue:        newSendQueue(maxQueuedRequestBytes, lane),
		cancelDial:   cancelDial,
		dialDone:     make(chan struct{}),
		creationTime: time.Now(),
		calls:        map[uint64]*outgoingCall{},
	}
	connection.queue.sharedBudget = peer.pool.queueBudgets[lane]
	if lane == LaneBulk && peer.pool.config.Path == PeerPath {
		connection.requestBudget = newByteBudget(bulkRequestBudgetBytes)
	}
	if lane == LaneRead && peer.pool.config.Path == PeerPath {
		connection.queue.pacer.divisor = peerPacingDivisor
	}
	connection.isSilent.Store(isProbe)
	return connection
}

func (c *clientConnection) run(dialContext context.Context) {
	c.mutex.Lock()
	c.expectBytesLocked()
	c.mutex.Unlock()
	socket, header, err := c.peer.pool.dialAndUpgrade(dialContext, c.peer, c.lane)
	if err == nil {
		c.serverSupport.Store(parseSupport(header))
		c.acceptsTracing = header.Get(tracingHeader) != ""
		if err = c.establish(socket, header.Get(clusterIDHeader)); err != nil {
			closeSocket(socket)
		} else {
			err = c.readReplies(socket)
		}
	}
	c.close(err)
	c.queue.waitForWriter()
}

func (c *clientConnection) establish(socket net.Conn, serverClusterID string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closeCause != nil {
		return c.closeCause
	}
	// SetClusterID may have been called during the handshake.
	if err := c.peer.pool.checkClusterID(serverClusterID); err != nil {
		return err
	}
	c.socket, c.serverClusterID = socket, serverClusterID
	c.peer.recordDialSuccess()
	c.recordReceiveLocked()
	c.expectBytesLocked() // one-way requests may have been queued during the handshake
	c.queue.start(socket, c.close)
	c.isEstablished.Store(true)
	close(c.dialDone)
	return nil
}

func (c *clientConnection) getServerClusterID() string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.serverClusterID
}

func (c *clientConnection) readReplies(socket net.Conn) error {
	reader := newFrameReader(newDirectReader(socket), c.recordReceive)
	reader.isBulk = c.queue.lane == LaneBulk
	reader.onPayloadRead = c.addReplyTime
	for {
		reply, err := reader.readFrame()
		if err != nil {
			return fmt.Errorf("read: %w", err)
		}
		switch reply.kind {
		case kindResponse, kindError, kindRefusal:
			if call := c.removeCall(reply.callID); call != nil {
				call.result <- callResult{reply: reply, report: call.report}
			}
		case kindTraceReport:
			c.storeReport(reply)
		case kindPong:
			if reply.methodID > 0 {
				byteCount, _ := binary.Uvarint(reply.payload)
				c.addRequestTime(reply.callID, time.Duration(reply.methodID)*time.Millisecond, byteCount)
			}
		case kindFatal:
			return fmt.Errorf("server closed the connection: %w", decodeError(reply.payload))
		default:
			return fmt.Errorf("unexpected frame kind %d", reply.kind)
		}
	}
}

// close fails the outstanding calls with cause. Only the first call has an effect.
func (c *clientConnection) close(cause error) {
	c.mutex.Lock()
	socket := c.closeLocked(cause)
	c.mutex.Unlock()
	if socket != nil {
		closeSocket(socket)
	}
}

// closeLocked returns the socket, if any, that the caller must close after releasing the mutex.
func (c *clientConnection) closeLocked(cause error) net.Conn {
	if c.closeCause != nil {
		return nil
	}
	c.closeCause = cause
	c.peer.removeConnection(c, cause)
	c.stopLivenessTimerLocked()
	c.cancelDial()
	c.queue.close()
	for _, call := range c.calls {
		call.result <- callResult{err: cause}
	}
	c.calls = nil
	if c.socket == nil {
		close(c.dialDone)
	}
	return c.socket
}

// waitUntilDialed returns nil if the connection was established, even if it has closed since.
func (c *clientConnection) waitUntilDialed(ctx context.Context) error {
	if c.isEstablished.Load() {
		return nil
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-c.dialDone:
	}
	if c.isEstablished.Load() {
		return nil
	}
	return c.closeCause // immutable once dialDone is closed by a failure
}

// startCall queues a request. After an error nothing was queued.
func (c *clientConnection) startCall(method methodInfo, request encoder, requestBytes int) (*outgoingCall, error) {
	c.mutex.Lock()
	if c.closeCause != nil {
		c.mutex.Unlock()
		return nil, errConnectionClosed
	}
	call := c.allocateCallLocked()
	c.calls[call.id] = call
	mode := selectFlushMode(len(c.calls))
	if mode == flushBatched && method.isDeferrable {
		mode = flushShared
	}
	c.expectBytesLocked()
	c.mutex.Unlock()

	header := frameHeader{kind: getRequestKind(request), callID: call.id, methodID: method.id}
	if err := c.queue.enqueue(header, request, requestBytes, overflowFail, mode); err != nil {
		c.removeCall(call.id)
		return nil, err
	}
	return call, nil
}

func (c *clientConnection) allocateCallLocked() *outgoingCall {
	var call *outgoingCall
	if last := len(c.freeCalls) - 1; last >= 0 {
		call, c.freeCalls = c.freeCalls[last], c.freeCalls[:last]
	} else {
		call = &outgoingCall{connection: c, result: make(chan callResult, 1)}
	}
	c.lastCallID++
	call.id, call.startTime, call.report = c.lastCallID, time.Now(), nil
	return call
}

// removeCall returns nil if the call is no longer outstanding.
func (c *clientConnection) removeCall(id uint64) *outgoingCall {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	call := c.calls[id]
	delete(c.calls, id)
	return call
}

// waitForReply returns the server's reply, or the reason why none will be delivered.
func (o *outgoingCall) waitForReply(ctx context.Context) callResult {
	connection := o.connection
	var result callResult
	startTime := connection.queue.pacer.beginCall()
	select {
	case result = <-o.result:
		connection.queue.pacer.endCall(startTime)
	case <-ctx.Done():
		if connection.removeCall(o.id) == nil {
			result = <-o.result
			break
		}
		connection.queue.enqueueControl(kindCancel, o.id)
		result.err = ctx.Err()
	}
	connection.mutex.Lock()
	if len(connection.freeCalls) < maxFreeCallCount {
		connection.freeCalls = append(connection.freeCalls, o)
	}
	connection.mutex.Unlock()
	return result
}

// sendOneWay queues a one-way request, also while the connection is dialing.
func (c *clientConnection) sendOneWay(method methodInfo, request encoder, requestBytes int) error {
	c.expectBytesForSend(method)
	if err := c.queue.checkOneWayLimit(); err != nil {
		return err
	}
	mode := flushDirect
	if time.Since(c.creationTime)-time.Duration(c.lastSendTime.Load()) < sendBurstInterval {
		mode = flushAsync
	}
	err := c.queue.enqueue(frameHeader{kind: kindOneWay, methodID: method.id}, request, requestBytes, overflowFail, mode)
	c.lastSendTime.Store(int64(time.Since(c.creationTime)))
	return err
}
