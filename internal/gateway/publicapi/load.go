package publicapi

import (
	"context"
	"time"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// recordLoad returns a handler that adds each call of handler to the load statistics.
func recordLoad[Request, Response any](
	handler func(*Backend, context.Context, *Request) (*Response, error),
) func(*Backend, context.Context, *Request) (*Response, error) {
	return func(backend *Backend, ctx context.Context, request *Request) (*Response, error) {
		startTime := time.Now()
		response, err := handler(backend, ctx, request)
		backend.RecordLoad(ctx, startTime, request, response, err)
		return response, err
	}
}

// readAppliedAndRecordLoad omits a failed call, which the client repeats as an ordinary read.
func (b *Backend) readAppliedAndRecordLoad(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	startTime := time.Now()
	response, err := b.ReadApplied(ctx, request)
	if err == nil {
		b.RecordLoad(ctx, startTime, request, response, nil)
	}
	return response, err
}
