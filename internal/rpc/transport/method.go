package transport

import (
	"context"
	"fmt"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

// Lane is a traffic class. Each lane has its own connection to a peer, and its own handler limits.
type Lane uint8

const (
	// LaneConsensus carries Raft messages.
	LaneConsensus Lane = iota
	// LaneCommit carries commits, proposals, version requests and heartbeats.
	LaneCommit
	// LaneBundle carries the write bundles of transactions. The feed uses it too, since its pages contain bundles.
	LaneBundle
	// LaneRead carries gets and listings.
	LaneRead
	// LaneBulk carries bodies, snapshots and other large transfers. See AsRepeatable.
	LaneBulk
	laneCount
)

// Message is a protocol buffer with vtprotobuf's generated methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVTUnsafe(buffer []byte) error
}

// MessagePointer constrains a type parameter to *T, where *T is a Message.
type MessagePointer[T any] interface {
	*T
	Message
}

type methodInfo struct {
	name       string
	id         uint32
	lane       Lane
	isLongPoll bool
	spanNames  *tracing.CallNames

	isRepeatable         bool
	isDeferrable         bool
	hasResponseAdmission bool
	hasReceiverTimeout   bool
	hasOptionalPayload   bool
	hasPooledRequest     bool
}

// Method is one RPC: its name, its lane and its message types.
type Method[Request, Response any, RequestPointer MessagePointer[Request], ResponsePointer MessagePointer[Response]] struct {
	info methodInfo
}

// NewMethod declares an RPC. Methods with the same name share one handler, whatever their lanes.
//
//	var putMethod = transport.NewMethod[blobpb.PutRequest, blobpb.PutResponse]("blob.Put", transport.LaneBulk)
func NewMethod[Request, Response any, RequestPointer MessagePointer[Request], ResponsePointer MessagePointer[Response]](
	name string, lane Lane,
) Method[Request, Response, RequestPointer, ResponsePointer] {
	info := methodInfo{name: name, id: codec.ComputeChecksum([]byte(name)), lane: lane, isRepeatable: lane == LaneBulk, spanNames: tracing.NewCallNames(name)}
	registerMethodCounters(info)
	return Method[Request, Response, RequestPointer, ResponsePointer]{info: info}
}

// GetName returns the name that was passed to NewMethod.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) GetName() string {
	return m.info.name
}

// Handle registers handler, replacing any earlier handler of the method. It may be called while
// server is serving. Handlers run concurrently; ctx ends when the caller cancels or disconnects.
// A panic in handler is not recovered.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) Handle(
	server *Server, handler func(ctx context.Context, request *Request) (*Response, error),
) {
	m.register(server, false, handler)
}

// HandleInline is Handle for a handler that does not block. It runs on the connection's reader goroutine,
// or on a local caller's, which saves the wake-up of a second thread.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) HandleInline(
	server *Server, handler func(ctx context.Context, request *Request) (*Response, error),
) {
	m.register(server, true, handler)
}

// HandleInOrder is HandleInline for Send. The handler gets the requests of one connection in order.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) HandleInOrder(server *Server, handler func(request *Request)) {
	emptyResponse := new(Response)
	m.HandleInline(server, func(_ context.Context, request *Request) (*Response, error) {
		handler(request)
		return emptyResponse, nil
	})
}

func (m Method[Request, Response, RequestPointer, ResponsePointer]) register(
	server *Server, isInline bool, handler func(context.Context, *Request) (*Response, error),
) {
	server.register(m.info.id, &registration{
		methodInfo:        m.info,
		isInline:          isInline,
		lastResponseBytes: new(atomic.Int64),
		newRequest:        func() Message { return RequestPointer(new(Request)) },
		invoke: func(ctx context.Context, request Message) (Message, error) {
			response, err := handler(ctx, request.(RequestPointer))
			if err != nil {
				return nil, err
			}
			if response == nil {
				response = new(Response)
			}
			return ResponsePointer(response), nil
		},
	})
}

// Call sends request and waits for the response. The error is one of:
//   - the handler's error, as an *errcode.Error
//   - errcode.TooLarge, if a message exceeds MaxMessageBytes
//   - an error that wraps ErrNotSent or ErrNoReply, and also ctx.Err() if ctx ended
//
// A call to the pool's local server runs the handler on the calling goroutine with ctx, and
// returns only when the handler does.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) Call(ctx context.Context, peer *Peer, request *Request) (*Response, error) {
	if err := ctx.Err(); err != nil {
		return nil, newNotSentError(m.info.name, peer.target, err).withContextError(err)
	}
	if peer.local != nil {
		response, err := peer.local.callLocal(ctx, m.info, peer.target, RequestPointer(request))
		if err != nil {
			return nil, err
		}
		return response.(ResponsePointer), nil
	}
	payload, err := peer.call(ctx, m.info, RequestPointer(request))
	if err != nil {
		return nil, err
	}
	response := new(Response)
	if err := ResponsePointer(response).UnmarshalVTUnsafe(payload); err != nil {
		return nil, newNoReplyError(m.info.name, peer.target, fmt.Errorf("malformed response: %w", err))
	}
	return response, nil
}

// Send queues a one-way request and never blocks. The requests of one connection arrive in order;
// those in transit when it fails are lost. An error means that request was dropped.
func (m Method[Request, Response, RequestPointer, ResponsePointer]) Send(peer *Peer, request *Request) error {
	if peer.local != nil {
		return peer.local.sendLocal(m.info, peer.target, RequestPointer(request))
	}
	return peer.send(m.info, RequestPointer(request))
}

// registration is a handler with its message types erased.
type registration struct {
	methodInfo
	isInline   bool
	newRequest func() Message
	invoke     func(ctx context.Context, request Message) (Message, error)
	// lastResponseBytes is maintained only if isRepeatable.
	lastResponseBytes *atomic.Int64
	// selectForBatch is set by EnableBatches.
	selectForBatch func(request Message) (Prerequisite, bool)
}

func (r *registration) decodeRequest(payload []byte) (Message, error) {
	request := r.newRequest()
	if err := request.UnmarshalVTUnsafe(payload); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "malformed %s request: %v", r.name, err)
	}
	return request, nil
}

func (r *registration) runOneWay(ctx context.Context, payload []byte) (err error) {
	if admitted, isAdmitted := ctx.(AdmittedCall); isAdmitted {
		err = admitted.AdmitDecoding(payload)
	}
	if err == nil {
		_, err = (&serverCall{handler: r, payload: payload}).invokeHandler(ctx)
	}
	return err
}
