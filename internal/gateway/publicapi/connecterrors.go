package publicapi

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// Connect answers some calls without their handler. This file gives those errors an errorCodeHeader.

// presetErrorCode covers Connect's refusal of a method, content type, compression, timeout or protocol version.
func (c *rpcCall) presetErrorCode() {
	c.Header().Set(errorCodeHeader, string(errcode.InvalidArgument))
	if c.body.hasEnvelope && c.body.request.ProtoMajor >= 2 {
		c.Header().Set(http.TrailerPrefix+errorCodeHeader, string(errcode.InvalidArgument))
	}
}

// convertCallErrors is the interceptor of the calls that Connect has accepted.
func convertCallErrors(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		header := ctx.Value(rpcCallKey{}).(*rpcCall).Header()
		header.Del(errorCodeHeader)
		header.Del(http.TrailerPrefix + errorCodeHeader)
		response, err := next(ctx, request)
		if _, isCoded := errors.AsType[*errcode.Error](err); err != nil && !isCoded {
			return nil, convertError(errcode.New(errcode.Unavailable, "the call was not started: %v", err))
		}
		return response, err
	}
}

// WriteHeader covers a failure to encode a response.
func (c *rpcCall) WriteHeader(status int) {
	if status >= http.StatusBadRequest && c.Header().Get(errorCodeHeader) == "" {
		c.Header().Set(errorCodeHeader, string(errcode.Internal))
	}
	c.ResponseWriter.WriteHeader(status)
}
