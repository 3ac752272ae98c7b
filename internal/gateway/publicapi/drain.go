package publicapi

import (
	"context"
	"errors"
	"net/http"

	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var errStopping = errcode.New(errcode.Unavailable, "the node is stopping")

// EndLongPolls fails the current and later watches over HTTP, which would delay a graceful shutdown.
func (s *Server) EndLongPolls() { s.longPolls.Stop() }

func (s *Server) serveLongPoll(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancelCause(request.Context())
	defer cancel(nil)
	defer context.AfterFunc(s.longPolls.GetContext(), func() { cancel(errStopping) })()
	s.mux.ServeHTTP(writer, request.WithContext(ctx))
}

func (b *Backend) watchUntilStopped(ctx context.Context, request *quirev1.WatchRequest) (*quirev1.WatchResponse, error) {
	response, err := b.Watch(ctx, request)
	if err != nil && errors.Is(context.Cause(ctx), errStopping) {
		return nil, errStopping
	}
	return response, err
}
