package publicapi

import (
	"context"
	"net/http"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/statistics"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// recordLoad returns a handler that adds each call of handler to the load statistics.
func recordLoad[Request, Response any](
	handler func(*Backend, context.Context, *Request) (*Response, error),
) func(*Backend, context.Context, *Request) (*Response, error) {
	return func(backend *Backend, ctx context.Context, request *Request) (*Response, error) {
		startTime := getArrivalTime(ctx)
		response, err := handler(backend, ctx, request)
		backend.RecordLoad(ctx, startTime, request, response, err)
		return response, err
	}
}

type admittedCallKey struct{}

// Value lets a context that derives from c find it.
func (c *admittedCall) Value(key any) any {
	if key == (admittedCallKey{}) {
		return c
	}
	return c.Reservation.Value(key)
}

func getArrivalTime(ctx context.Context) time.Time {
	if call, isAdmitted := ctx.Value(admittedCallKey{}).(*admittedCall); isAdmitted && !call.arrivalTime.IsZero() {
		return call.arrivalTime
	}
	return time.Now()
}

// recordTokenFailure counts a read or a search as failed if err means that its token could not be confirmed. It
// records no key, since the request is not authorized.
func (b *Backend) recordTokenFailure(methodName string, err error) {
	if errcode.Has(err, errcode.Unavailable) && (methodName == api.Read.GetName() || methodName == api.ReadBody.GetName() || methodName == api.Search.GetName()) {
		b.Statistics.RecordRequest(statistics.KindRead, "", 0, true)
	}
}

// getMethodName returns the name of the RPC that request calls. A plain read of an object counts as Read.
func getMethodName(request *http.Request) string {
	if strings.HasPrefix(request.URL.Path, PlainPathPrefix) && (request.Method == http.MethodGet || request.Method == http.MethodHead) {
		return api.Read.GetName()
	}
	return strings.TrimPrefix(request.URL.Path, "/")
}
