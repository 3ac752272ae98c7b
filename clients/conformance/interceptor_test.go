package conformance

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/gateway/publicapi"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// interceptFunc replaces the handling of a call. forward sends request to the real node.
type interceptFunc func(ctx context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error)

// interceptor is a plaintext mock node for every client's protocol. It decodes the calls and forwards them to a real node.
type interceptor struct {
	address   string
	framed    *transport.Server
	mux       *http.ServeMux
	peer      *transport.Peer
	intercept interceptFunc

	mutex              sync.Mutex
	callCountsByMethod map[string]int
}

// startInterceptor states support in its handshakes, or this release for the zero value.
func (c *cluster) startInterceptor(t *testing.T, support release.Support, intercept interceptFunc) *interceptor {
	tlsConfig, err := auth.NewClientTLS([]byte(c.config.CACertificate))
	requireNoError(t, err)
	pool := transport.NewPool(transport.PoolConfig{Path: transport.ClientPath, TLS: tlsConfig, Header: http.Header{"Authorization": {"Bearer " + c.config.Token}}})
	i := &interceptor{
		framed: transport.NewServer(nil), mux: http.NewServeMux(), peer: pool.GetPeer(transport.Target{Address: c.config.Endpoints[0]}),
		intercept: intercept, callCountsByMethod: map[string]int{},
	}
	i.framed.SetIdentity(c.rootClient.GetClusterID(), 1)
	i.framed.SetSupport(func() release.Support { return cmp.Or(support, release.GetSupport()) })
	i.mux.Handle(transport.ClientPath, i.framed)
	forwardMethod(i, api.GetEndpoints)
	forwardMethod(i, api.ResolveVersions)
	forwardMethod(i, api.Read)
	forwardMethod(i, api.ReadBody)
	forwardMethod(i, api.Commit)
	forwardMethod(i, api.TakeTurn)
	forwardMethod(i, api.EndTurn)
	forwardMethod(i, api.GetOutcome)
	forwardMethod(i, api.ResolveOutcome)
	forwardMethod(i, api.UploadPart)
	forwardMethod(i, api.FinishUpload)
	forwardMethod(i, api.RenewUpload)
	forwardMethod(i, api.PinSnapshot)
	forwardMethod(i, api.UnpinSnapshot)
	forwardMethod(i, api.Search)
	server := httptest.NewServer(i.mux)
	i.address = server.Listener.Addr().String()
	t.Cleanup(func() {
		pool.Close()
		i.framed.Close()
		server.CloseClientConnections()
		server.Close()
	})
	return i
}

func forwardMethod[Request, Response any, RequestPointer transport.MessagePointer[Request], ResponsePointer transport.MessagePointer[Response]](
	i *interceptor, method transport.Method[Request, Response, RequestPointer, ResponsePointer],
) {
	handleCall := func(ctx context.Context, request *Request) (*Response, error) {
		i.mutex.Lock()
		i.callCountsByMethod[method.GetName()]++
		i.mutex.Unlock()
		response, err := i.intercept(ctx, any(request).(proto.Message), func() (proto.Message, error) {
			response, err := method.Call(ctx, i.peer, request)
			return any(response).(proto.Message), err
		})
		if err != nil {
			return nil, err
		}
		return any(response).(*Response), nil
	}
	method.Handle(i.framed, handleCall)
	i.mux.HandleFunc("/"+method.GetName(), func(writer http.ResponseWriter, httpRequest *http.Request) {
		request, response := new(Request), new(Response)
		ctx := httpRequest.Context()
		if timeoutMs, err := strconv.Atoi(httpRequest.Header.Get("Connect-Timeout-Ms")); err == nil {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, time.Duration(timeoutMs)*time.Millisecond)
			defer cancel()
		}
		encoded, err := io.ReadAll(httpRequest.Body)
		if err == nil {
			err = RequestPointer(request).UnmarshalVTUnsafe(encoded)
		}
		if err == nil {
			response, err = handleCall(ctx, request)
		}
		if err == nil {
			encoded, err = proto.Marshal(any(response).(proto.Message))
		}
		if err != nil {
			publicapi.WriteError(writer, httpRequest, err)
			return
		}
		writer.Header().Set("Content-Type", "application/proto")
		_, _ = writer.Write(encoded) // The client may have closed the connection.
	})
}

func (i *interceptor) getCallCount(methodName string) int {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.callCountsByMethod[methodName]
}

func (s scenario) buildPlaintextConfig(addresses ...string) clientConfig {
	return clientConfig{Endpoints: addresses, TimeoutMs: s.config.TimeoutMs}
}

func (s scenario) connectThroughInterceptor(t *testing.T, intercept interceptFunc) (*driver, *interceptor) {
	node := s.startInterceptor(t, release.Support{}, intercept)
	return connectDriver(t, s.language, s.buildPlaintextConfig(node.address)), node
}
