package publicapi

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// rpcCall passes a call through Connect to its handler.
type rpcCall struct {
	admitted *admittedCall
	body     *rpcBody
}

type rpcCallKey struct{}

// newRPCHandler serves a method over gRPC and JSON. A call holds its memory until its response is written.
func newRPCHandler[Request, Response any, ResponsePointer transport.MessagePointer[Response]](
	s *Server, method *endpoint, handler handlerFunc[Request, Response],
) http.HandlerFunc {
	serveCall := func(ctx context.Context, request *Request) (*Response, error) {
		call := ctx.Value(rpcCallKey{}).(rpcCall)
		if err := call.body.decodeMessage(call.admitted, any(request).(proto.Message)); err != nil {
			return nil, err
		}
		response, err := handler(ctx, request)
		if err != nil {
			return nil, err
		}
		responseBytes := ResponsePointer(response).SizeVT()
		// The server clears the deadline after each response.
		_ = call.body.controller.SetWriteDeadline(time.Now().Add(transport.GetBodyTimeout(2 * responseBytes)))
		return response, call.admitted.AdmitResponse(responseBytes)
	}
	protocols := connect.NewUnaryHandlerSimple("/"+method.name, func(ctx context.Context, request *Request) (*Response, error) {
		response, err := serveCall(ctx, request)
		if err != nil {
			return nil, convertError(err)
		}
		return response, nil
	}, getHandlerOptions()...)

	return func(writer http.ResponseWriter, request *http.Request) {
		admitted, err := method.admitCall(request.Context(), s.memory, 0)
		if err != nil {
			WriteError(writer, request, err)
			return
		}
		defer admitted.Release()
		body := newRPCBody(writer, request)
		if admitted.responseFactor = binaryResponseFactor; body.isJSON {
			admitted.responseFactor = jsonResponseFactor
		}
		emptied := request.WithContext(context.WithValue(admitted, rpcCallKey{}, rpcCall{admitted, body}))
		emptied.Body = body.getEmptyMessage()
		protocols.ServeHTTP(writer, emptied)
	}
}
