package publicapi

import (
	"cmp"
	"context"
	"net/http"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/base/tracing/observer"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// describeMethod keeps long polls and the operator's calls out of the log of slow requests.
func describeMethod(name string) *observer.Method {
	mayWait := name == api.Watch.GetName() || name == api.TakeTurn.GetName() || getRule(name).rights&(auth.RightRead|auth.RightWrite) == 0
	return &observer.Method{Name: name, StageName: tracing.NewCallNames(name).Server, MayWait: mayWait}
}

func describePlainMethods() map[string]*observer.Method {
	methods := map[string]*observer.Method{}
	for _, name := range observer.HTTPMethodNames {
		methods[name] = &observer.Method{Name: "HTTP " + name, StageName: "HTTP " + name}
	}
	return methods
}

func (s *Server) getNodeID() uint64 {
	if backend := s.backend.Load(); backend != nil {
		return backend.NodeID
	}
	return 0
}

// observeHandler returns the handler of the framed calls of method.
func observeHandler[Request, Response any](s *Server, method *observer.Method, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	return func(ctx context.Context, request *Request) (*Response, error) {
		ctx, observed := s.observer.BeginRequest(ctx, s.getNodeID(), method, nil)
		response, err := handler(ctx, request)
		if observed.IsTraced() {
			var code errcode.Code
			if err != nil {
				code = errcode.From(err).Code
			}
			observed.End(getPrincipalName(ctx), code, false)
		}
		return response, err
	}
}

// ServeHTTP serves a call over gRPC, JSON or plain HTTP, or an upgrade to the framed protocol.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var method *observer.Method
	if strings.HasPrefix(request.URL.Path, PlainPathPrefix) {
		method = s.plainMethods[observer.GetMethodName(request)]
	} else if called := s.endpoints[getMethodName(request)]; called != nil {
		method = called.observedMethod
	} else {
		s.routeRequest(writer, request)
		return
	}
	ctx, observed := s.observer.BeginRequest(request.Context(), s.getNodeID(), method, request.Header)
	if observed.IsTraced() {
		request = request.WithContext(ctx)
		// A download that fails ends with a panic.
		defer func() {
			header := writer.Header()
			code := cmp.Or(header.Get(errorCodeHeader), header.Get(http.TrailerPrefix+errorCodeHeader))
			responseBytes, _ := strconv.ParseInt(header.Get("Content-Length"), 10, 64)
			isStreamed := request.ContentLength < 0 && strings.HasPrefix(request.URL.Path, PlainPathPrefix)
			observed.End(getPrincipalName(ctx), errcode.Code(code), isStreamed || max(request.ContentLength, responseBytes) > chunkBytes)
		}()
	}
	s.routeRequest(writer, request)
}
