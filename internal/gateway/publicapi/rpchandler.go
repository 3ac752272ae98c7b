package publicapi

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Messages of at least minCodecBytes, and compressed ones, are decoded and encoded in a codec slot.
const minCodecBytes = 64 << 10

// rpcCall passes a call through Connect to its handler. Connect writes the response to it once that
// is encoded and compressed, which frees the codec slot.
type rpcCall struct {
	http.ResponseWriter
	admitted    *admittedCall
	body        *rpcBody
	codecs      *admission.Queue
	codecTicket admission.Ticket
}

func (c *rpcCall) Write(data []byte) (int, error) {
	c.releaseCodecSlot()
	return c.ResponseWriter.Write(data)
}

// Flush implements http.Flusher. An error means that the caller has gone.
func (c *rpcCall) Flush() { _ = c.body.controller.Flush() }

func (c *rpcCall) acquireCodecSlot() (err error) {
	c.codecTicket, err = c.codecs.WaitForAdmission(c.admitted, admission.NewClassFlow(getPrincipalName(c.admitted), c.admitted.endpoint.name), admission.SlotCost)
	return err
}

func (c *rpcCall) releaseCodecSlot() {
	c.codecs.Release(c.codecTicket)
	c.codecTicket = admission.Ticket{}
}

func (c *rpcCall) admitResponse(byteCount int) error {
	err := c.admitted.AdmitResponse(byteCount)
	if err == nil && byteCount >= minCodecBytes {
		slowlink.LimitUnsentBytes(latewrite.GetConnection(c.admitted))
		err = c.acquireCodecSlot()
	}
	return err
}

type rpcCallKey struct{}

// newRPCHandler serves a method over gRPC and JSON. A call holds its memory until its response is written.
func newRPCHandler[Request, Response any, ResponsePointer transport.MessagePointer[Response]](
	s *Server, method *endpoint, handler handlerFunc[Request, Response],
) http.HandlerFunc {
	serveCall := func(ctx context.Context, request *Request) (*Response, error) {
		call := ctx.Value(rpcCallKey{}).(*rpcCall)
		if err := call.decodeMessage(any(request).(proto.Message)); err != nil {
			return nil, err
		}
		if watch, isWatch := any(request).(*quirev1.WatchRequest); isWatch && watch.IncludesHidden && watch.Prefix == "" {
			return nil, errcode.New(errcode.InvalidArgument, "includes_hidden needs the Go client, since hidden keys are not UTF-8 and no gRPC or JSON string can hold them; omit it")
		}
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		if call.body.hasEnvelope {
			trimGRPCResponse(request, response)
		}
		return response, call.admitResponse(ResponsePointer(response).SizeVT())
	}
	protocols := connect.NewUnaryHandlerSimple("/"+method.name, func(ctx context.Context, request *Request) (*Response, error) {
		response, err := serveCall(ctx, request)
		if err != nil {
			return nil, convertError(err)
		}
		return response, nil
	}, getHandlerOptions()...)

	return func(writer http.ResponseWriter, request *http.Request) {
		var guard *commitGuard
		if method.name == api.Commit.GetName() {
			guard = s.startCommitGuard(request.Context())
			defer guard.versionTimer.Stop()
		}
		admitted, err := method.admitCall(request.Context(), s.memory, 0)
		if err != nil {
			WriteError(writer, request, err)
			return
		}
		defer admitted.Release()
		body := newRPCBody(writer, request)
		if guard != nil {
			body.trackProgress(guard, s.objects.getKnownVersion)
		}
		if admitted.ResponseFactor = binaryResponseFactor; body.isJSON {
			admitted.ResponseFactor = jsonResponseFactor
		}
		call := &rpcCall{ResponseWriter: writer, admitted: admitted, body: body, codecs: s.codecs}
		defer call.releaseCodecSlot()
		emptied := request.WithContext(context.WithValue(admitted, rpcCallKey{}, call))
		emptied.Body = body.getEmptyMessage()
		if method.name == api.ReadBody.GetName() {
			// Most libraries accept gzip by default, which would limit a download to the speed of one compressor.
			emptied.Header.Del("Accept-Encoding")
			emptied.Header.Del("Grpc-Accept-Encoding")
		}
		call.presetErrorCode()
		protocols.ServeHTTP(call, emptied)
	}
}
