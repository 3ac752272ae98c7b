package transport

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	// A request must arrive within baseBodyTimeout, plus a second for each minBodyBytesPerSecond.
	baseBodyTimeout       = 30 * time.Second
	minBodyBytesPerSecond = 1 << 10
	// Above maxUnchargedResponseBytes of unwritten responses, calls keep their admission until theirs is written.
	maxUnchargedResponseBytes = 64 << 10
)

// GetBodyTimeout returns the time within which the first byteCount of a request must arrive.
func GetBodyTimeout(byteCount int) time.Duration {
	return baseBodyTimeout + time.Duration(byteCount/minBodyBytesPerSecond)*time.Second
}

// AdmitFunc decides whether the payload of a request is read or discarded. It runs on the
// connection's reader goroutine, so nothing else is read while it waits.
type AdmitFunc func(ctx context.Context, methodName string, payloadBytes int) (AdmittedCall, error)

// AdmittedCall accounts for the memory of one call, and is the context of its handler.
type AdmittedCall interface {
	context.Context
	// AdmitDecoding and AdmitResponse run before the request is decoded and before the response is
	// encoded. An error fails the call.
	AdmitDecoding(payload []byte) error
	AdmitResponse(byteCount int) error
	// GetOwner names the caller, whose calls get only a share of each lane's handlers.
	GetOwner() string
	Release()
}

// getCallOwner returns "" for a call without admission.
func getCallOwner(ctx context.Context) string {
	if admitted, ok := ctx.(AdmittedCall); ok {
		return admitted.GetOwner()
	}
	return ""
}

// SetAdmission puts remote calls and one-way requests behind admit. It must be called
// before the server serves.
func (s *Server) SetAdmission(admit AdmitFunc) { s.admit = admit }

// SetResponseAdmission makes admit account for the remote calls of the methods that are declared
// WithResponseAdmission, on a server of trusted callers. It must be called before the server serves.
func (s *Server) SetResponseAdmission(admit func(ctx context.Context, methodName string) AdmittedCall) {
	s.admitResponse = admit
}

// WithResponseAdmission marks a method whose small requests can have large responses.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) WithResponseAdmission() Method[Request, Response, RequestPointer, ResponsePointer] {
	m.info.hasResponseAdmission = true
	return m
}

// readRequest reads and dispatches the request of header, or discards and refuses it. It returns an
// error only if the connection must close.
func (c *serverConnection) readRequest(parent context.Context, reader *frameReader, header receivedHeader) error {
	admit := c.selectAdmission(header.payloadBytes)
	if admit != nil && header.payloadBytes > len(reader.unread) {
		c.isReadingBody = true
		_ = c.socket.SetReadDeadline(time.Now().Add(baseBodyTimeout))
		defer func() {
			c.isReadingBody = false
			c.extendReadDeadline(time.Now())
		}()
	}
	ctx, cancel := context.WithCancel(parent)
	handler, err := c.server.findRegistration(header.methodID)
	if err == nil && admit != nil {
		ctx, err = admit(ctx, handler.name, header.payloadBytes-header.trailerBytes)
	}
	if err != nil {
		cancel()
		kind := kindError
		if handler == nil || errcode.Has(err, errcode.Overloaded) {
			kind = kindRefusal
		}
		c.refuseRequest(kind, header.frameHeader, err)
		return reader.discardPayload(header)
	}
	payload, pooled := handler.allocatePayload(header.payloadBytes)
	request, err := reader.readBody(header, payload)
	switch {
	case err != nil:
		cancel()
		releaseAdmission(ctx)
	case header.kind == kindOneWay:
		c.dispatchOneWay(ctx, cancel, handler, request)
	default:
		err = c.dispatchCall(ctx, cancel, handler, request, pooled, header.trailerBytes > 0)
	}
	return err
}

// refuseRequest answers a call with a frame of replyKind. Of the one-way requests, it logs the first.
func (c *serverConnection) refuseRequest(replyKind frameKind, request frameHeader, err error) {
	if request.kind == kindRequest {
		request.kind = replyKind
		c.sendError(request, errcode.From(err))
	} else if !c.hasReportedDrops {
		c.hasReportedDrops = true
		c.server.logger.Debug("dropping one-way requests", "remote_address", c.socket.RemoteAddr(), "error", err)
	}
}

// releaseAdmission ends the admission of a call, if it has one.
func releaseAdmission(ctx context.Context) {
	if admitted, ok := ctx.(AdmittedCall); ok {
		admitted.Release()
	}
}

type releaser interface{ Release() }

// unwrittenCall is a call whose response has been written once the queue has released endOffset bytes.
type unwrittenCall struct {
	call      releaser
	endOffset uint64
}

// releaseWhenWritten makes a caller that does not read pay for its queued responses.
func (q *sendQueue) releaseWhenWritten(call releaser) {
	q.mutex.Lock()
	isDeferred := q.queuedBytes > maxUnchargedResponseBytes && !q.isClosed
	if isDeferred {
		q.unwrittenCalls = append(q.unwrittenCalls, unwrittenCall{call, q.releasedBytes + uint64(q.queuedBytes)})
	}
	q.mutex.Unlock()
	if !isDeferred {
		call.Release()
	}
}

func (q *sendQueue) releaseWrittenCallsLocked() {
	for len(q.unwrittenCalls) > 0 && (q.isClosed || q.unwrittenCalls[0].endOffset <= q.releasedBytes) {
		q.unwrittenCalls[0].call.Release()
		q.unwrittenCalls[0], q.unwrittenCalls = unwrittenCall{}, q.unwrittenCalls[1:]
	}
}
