package transport

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

// serverCall is a received request that expects a response.
type serverCall struct {
	// ctx may be an AdmittedCall.
	ctx     context.Context
	handler *registration
	id      uint64
	payload []byte
	// pooled is nil unless payload is reused after the call.
	pooled *pooledRequest
	// request is nil until payload is decoded.
	request Message
	// startTime is the result of writePacer.beginCall.
	startTime time.Time
	// reportedTrace is nil unless the caller asks for its spans.
	reportedTrace *tracing.Trace
}

func (c *serverCall) decodeRequest() (err error) {
	if c.request == nil {
		c.request, err = c.handler.decodeRequest(c.payload)
	}
	return err
}

// invokeHandler gives each invocation its own request, which the handler may modify.
func (c *serverCall) invokeHandler(ctx context.Context) (Message, error) {
	if err := c.decodeRequest(); err != nil {
		return nil, err
	}
	request := c.request
	c.request = nil
	return c.handler.invoke(ctx, request)
}

// dispatchCall starts or refuses a call. It returns an error only if the connection must close.
// It takes over ctx, which may be an AdmittedCall.
func (c *serverConnection) dispatchCall(ctx context.Context, cancel context.CancelFunc, handler *registration, request frame, pooled *pooledRequest, isTraced bool) error {
	callCount, err := c.addCall(request.callID, cancel)
	if err != nil {
		cancel()
		releaseAdmission(ctx)
		return err
	}
	call := &serverCall{ctx: ctx, handler: handler, id: request.callID, payload: request.payload, pooled: pooled, startTime: c.queue.pacer.beginCall()}
	if isTraced {
		call.payload, call.reportedTrace = removeTrailer(ctx, call.payload)
	}
	switch {
	case handler.isLongPoll:
		err = c.startLongPoll(call)
	case callCount-int(c.longPollCount.Load()) > maxCallsPerConnection:
		err = errcode.New(errcode.Overloaded, "the connection has reached its limit of %d concurrent calls", maxCallsPerConnection)
	case handler.isInline:
		c.runCall(call, false)
	case !c.tryBatchCall(call):
		err = c.submitCall(call)
	}
	if err != nil {
		c.refuseCall(call, err)
	}
	return nil
}

func (c *serverConnection) submitCall(call *serverCall) error {
	return c.workers.submit(task{owner: getCallOwner(call.ctx), requestBytes: len(call.payload), run: func() { c.runCall(call, false) }})
}

// refuseCall ends a call whose handler has not run.
func (c *serverConnection) refuseCall(call *serverCall, err error) {
	c.removeCall(call.id)
	releaseAdmission(call.ctx)
	c.sendError(frameHeader{kind: kindRefusal, callID: call.id, methodID: call.handler.id}, errcode.From(err))
}

// runCall runs the handler and queues its response. If isBatched, the caller must call sendQueue.flushFrames.
func (c *serverConnection) runCall(call *serverCall, isBatched bool) {
	ctx, handler, callID := call.ctx, call.handler, call.id
	call.reportedTrace.AddSpanSinceLast(handler.spanNames.Dispatch)
	var response Message
	var err error
	if handler.hasResponseAdmission && c.server.admitResponse != nil {
		defer releaseAdmission(ctx)
		ctx = c.server.admitResponse(ctx, handler.name)
	}
	admitted, _ := ctx.(AdmittedCall)
	if admitted != nil {
		defer c.queue.releaseWhenWritten(admitted)
		err = admitted.AdmitDecoding(call.payload)
	}
	if call.pooled != nil {
		defer call.pooled.releaseReference()
		ctx = context.WithValue(ctx, pooledRequestKey{}, call.pooled)
	}
	if err == nil && (handler.isRepeatable || handler.hasOptionalPayload) && c.responseBudget != nil {
		reservation := &responseReservation{budget: c.responseBudget}
		defer c.queue.releaseWhenWritten(reservation)
		response, err = reservation.invokeHandler(ctx, call)
	} else if err == nil {
		response, err = call.invokeHandler(ctx)
	}
	c.queue.pacer.endCall(call.startTime)
	// The caller of a canceled call no longer waits for a reply.
	isCanceled := ctx.Err() != nil
	mode := selectFlushMode(c.removeCall(callID))
	if isCanceled {
		return
	}
	c.queueReport(call)
	if isBatched {
		mode = flushDeferred
	}
	if err == nil {
		responseBytes := response.SizeVT()
		if responseBytes > MaxMessageBytes {
			err = newTooLargeError(handler.name+" response", responseBytes)
		} else if admitted != nil {
			err = admitted.AdmitResponse(responseBytes)
		}
		if err == nil {
			err = c.queue.enqueue(frameHeader{kind: kindResponse, callID: callID, methodID: handler.id}, response, responseBytes, overflowWait, mode)
		}
	}
	if err != nil {
		c.sendError(frameHeader{kind: kindError, callID: callID, methodID: handler.id}, errcode.From(err))
	}
}
