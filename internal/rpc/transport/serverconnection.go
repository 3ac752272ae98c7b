package transport

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// While maxQueuedResponseBytes are unwritten, handlers wait to reply and no request is read.
	maxQueuedResponseBytes = 16 << 20
	// maxCallsPerConnection keeps one caller from occupying all handlers of a lane.
	maxCallsPerConnection = 8192
	// fatalLingerTimeout is how long a caller has to read a kindFatal frame.
	fatalLingerTimeout = time.Second
)

// serverConnection is the serving side of one connection. Its one goroutine reads and dispatches.
type serverConnection struct {
	server   *Server
	socket   net.Conn
	workers  *workerPool
	expected identity
	queue    *sendQueue
	// peerBudget and responseBudget may be nil.
	peerBudget     *admission.Queue
	responseBudget *responseBudget
	// valueContext never ends, so that deriving a call's context from it takes no shared lock.
	valueContext context.Context
	// longPollCount is the number of calls that startLongPoll runs.
	longPollCount atomic.Int32

	// Owned by the reader goroutine.
	lastFrameCount   uint64    // the queue's frame count at the last receive
	unansweredSince  time.Time // the first receive after the last queued frame
	isPongDeferred   bool      // the last request was of a method WithReceiverTimeout
	deadlineSetTime  time.Time
	hasReportedDrops bool
	openBatch        *callBatch // the latest batch, or nil
	// isReadingBody is true while GetBodyTimeout determines the read deadline.
	isReadingBody bool
	// unreportedWait is the time spent receiving payloads that no pong has reported, and unreportedBytes their size.
	unreportedWait  time.Duration
	unreportedBytes uint64

	mutex sync.Mutex
	// calls maps the ids of running calls to their cancel functions. It is nil once closed.
	calls map[uint64]context.CancelFunc
}

func newServerConnection(valueContext context.Context, server *Server, socket net.Conn, lane Lane, expected identity) *serverConnection {
	connection := &serverConnection{
		server:       server,
		socket:       socket,
		workers:      &server.workers[lane],
		peerBudget:   server.peerBudgets[lane],
		expected:     expected,
		queue:        newSendQueue(maxQueuedResponseBytes, lane),
		valueContext: valueContext,
		calls:        map[uint64]context.CancelFunc{},
	}
	connection.responseBudget = newResponseBudget(server.responseBudgets[lane])
	connection.queue.responseBudget = connection.responseBudget
	connection.queue.start(socket, func(error) { connection.close() })
	return connection
}

func (c *serverConnection) run(source io.Reader) {
	c.extendReadDeadline(time.Now())
	if violation, ok := errors.AsType[*errcode.Error](c.readRequests(source)); ok {
		c.server.logger.Warn("closing a connection after a malformed frame", "remote_address", c.socket.RemoteAddr(), "error", violation)
		c.sendError(frameHeader{kind: kindFatal}, violation)
		// Closing with unread input would reset the connection and could discard the error.
		_ = c.socket.SetReadDeadline(time.Now().Add(fatalLingerTimeout))
		_, _ = io.Copy(io.Discard, source)
	}
	c.close()
	c.queue.waitForWriter()
}

// close cancels the handlers last, so that the errors caused by cancellation are never sent.
func (c *serverConnection) close() {
	c.queue.close()
	closeSocket(c.socket)
	c.mutex.Lock()
	calls := c.calls
	c.calls = nil
	c.mutex.Unlock()
	for _, cancel := range calls {
		cancel()
	}
}

// readRequests returns an *errcode.Error for a protocol violation, or the error of the socket.
func (c *serverConnection) readRequests(source io.Reader) error {
	reader := newFrameReader(source, c.handleReceive)
	reader.onPayloadRead, reader.isBulk = c.handlePayloadRead, c.queue.lane == LaneBulk
	// oneWayContext ends when the connection does.
	oneWayContext, cancel := context.WithCancel(c.valueContext)
	defer cancel()
	for {
		header, err := reader.readHeader()
		if err != nil {
			return err
		}
		switch {
		case header.kind == kindRequest:
			c.isPongDeferred = false
			err = c.readRequest(c.valueContext, reader, header)
		case header.kind == kindTracedRequest:
			c.isPongDeferred = false
			err = c.readTracedRequest(reader, header)
		case header.kind == kindOneWay:
			err = c.readRequest(oneWayContext, reader, header)
		case header.kind == kindCancel && header.payloadBytes == 0:
			c.cancelCall(header.callID)
		case header.kind == kindPing && header.payloadBytes == 0:
			c.queue.enqueueControl(kindPong, 0)
		default:
			err = errcode.New(errcode.InvalidArgument, "unexpected frame kind %d with %d payload bytes", header.kind, header.payloadBytes)
		}
		if err != nil {
			return err
		}
	}
}

// handleReceive runs once per socket read. It applies backpressure, which also bounds the queued
// pongs, and tells the caller that a slow transfer is progressing.
func (c *serverConnection) handleReceive() {
	frameCount := c.queue.waitForRoom()
	now, pongDelay := time.Now(), tickInterval
	if c.isPongDeferred {
		pongDelay = uncheckedSendDuration
	}
	if frameCount != c.lastFrameCount || c.unansweredSince.IsZero() {
		c.lastFrameCount, c.unansweredSince = frameCount, now
	} else if now.Sub(c.unansweredSince) >= pongDelay {
		c.queue.enqueueControl(kindPong, 0)
		c.lastFrameCount, c.unansweredSince = frameCount+1, now
	}
	if !c.isReadingBody && now.Sub(c.deadlineSetTime) >= time.Minute {
		c.extendReadDeadline(now)
	}
}

// handlePayloadRead feeds the caller's TransferMeter, and extends the deadline of a body.
func (c *serverConnection) handlePayloadRead(progress payloadProgress) {
	c.unreportedBytes += uint64(progress.lastBytes)
	if c.unreportedWait += progress.lastWait; c.unreportedWait >= transferReportInterval {
		report := frameHeader{kind: kindPong, callID: progress.callID, methodID: uint32(c.unreportedWait.Milliseconds())}
		payload := rawPayload(binary.AppendUvarint(nil, c.unreportedBytes))
		_ = c.queue.enqueue(report, payload, len(payload), overflowAccept, flushDirect)
		c.unreportedWait, c.unreportedBytes = c.unreportedWait%time.Millisecond, 0
	}
	if c.isReadingBody {
		_ = c.socket.SetReadDeadline(time.Now().Add(min(baseBodyTimeout, GetBodyTimeout(progress.receivedBytes)-progress.totalWait)))
	}
}

func (c *serverConnection) extendReadDeadline(now time.Time) {
	c.deadlineSetTime = now
	_ = c.socket.SetReadDeadline(now.Add(serverReadTimeout))
}

// dispatchOneWay runs or drops a one-way request. It takes over ctx, which may be an AdmittedCall.
func (c *serverConnection) dispatchOneWay(ctx context.Context, cancel context.CancelFunc, handler *registration, request frame) {
	c.isPongDeferred = handler.hasReceiverTimeout
	var err error
	if payload := request.payload; handler.isInline {
		err = handler.runOneWay(ctx, payload)
	} else {
		err = c.workers.submit(task{owner: getCallOwner(ctx), requestBytes: len(payload), run: func() {
			_ = handler.runOneWay(ctx, payload)
			cancel()
			releaseAdmission(ctx)
		}})
		if err == nil {
			return
		}
	}
	cancel()
	if releaseAdmission(ctx); err != nil {
		c.refuseRequest(kindRefusal, request.frameHeader, err)
	}
}

// sendError has no effect on a closed connection.
func (c *serverConnection) sendError(header frameHeader, coded *errcode.Error) {
	if coded.IsLasting && coded.IsRecent {
		header.methodID = errorFlagLastingRecent
	} else if coded.IsLasting {
		header.methodID = errorFlagLasting
	}
	payload := encodeError(coded)
	_ = c.queue.enqueue(header, payload, len(payload), overflowWait, flushAsync)
}

// addCall returns the number of running calls, including the new one.
func (c *serverConnection) addCall(callID uint64, cancel context.CancelFunc) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.calls == nil {
		return 0, errConnectionClosed
	}
	if c.calls[callID] != nil {
		return 0, errcode.New(errcode.InvalidArgument, "call id %d is already in use", callID)
	}
	c.calls[callID] = cancel
	return len(c.calls), nil
}

func (c *serverConnection) cancelCall(callID uint64) {
	c.mutex.Lock()
	cancel := c.calls[callID]
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
}

// removeCall ends the call's context. It returns the number of running calls, including this one.
func (c *serverConnection) removeCall(callID uint64) int {
	c.mutex.Lock()
	cancel, callCount := c.calls[callID], len(c.calls)
	delete(c.calls, callID)
	c.mutex.Unlock()
	if cancel != nil {
		cancel()
	}
	return callCount
}
