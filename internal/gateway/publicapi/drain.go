package publicapi

import (
	"context"
	"net/http"
)

// EndLongPolls ends the waits of the current and later watches over HTTP, which would delay a graceful shutdown.
func (s *Server) EndLongPolls() { s.longPolls.Stop() }

func (s *Server) serveLongPoll(writer http.ResponseWriter, request *http.Request) {
	ctx, cancel := context.WithCancel(request.Context())
	defer cancel()
	defer context.AfterFunc(s.longPolls.GetContext(), cancel)()
	s.mux.ServeHTTP(writer, request.WithContext(ctx))
}
