package transport

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/simnet"
)

// testMessage has an integer field, Snapshot, and a bytes field, Data.
type testMessage = quirev1.ReadBodyResponse

var (
	echoMethod     = NewMethod[testMessage, testMessage]("test.Echo", LaneRead)
	bulkEchoMethod = NewMethod[testMessage, testMessage]("test.Echo", LaneBulk)
	customMethod   = NewMethod[testMessage, testMessage]("test.Custom", LaneRead)
)

const (
	clientAddress = "client:1"
	serverAddress = "server:1"
)

func handleEcho(_ context.Context, request *testMessage) (*testMessage, error) { return request, nil }

func blockUntilCanceled(ctx context.Context, _ *testMessage) (*testMessage, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// fixture is node 7 of cluster "alpha" and a pool, on a simulated network.
type fixture struct {
	network    *simnet.Network
	server     *Server
	stopServer func()
	pool       *Pool
	peer       *Peer
	dialCount  atomic.Int64
}

func runWithFixture(t *testing.T, test func(t *testing.T, f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{network: simnet.New(1)}
		f.startServer(t)
		f.pool = f.newPool(t, PoolConfig{})
		f.peer = f.pool.GetPeer(Target{Address: serverAddress, NodeID: 7})
		test(t, f)
	})
}

func (f *fixture) startServer(t *testing.T) {
	f.server = newEchoServer(t)
	server, stopHTTP := f.server, serveHTTP(t, f.listen(t, serverAddress), f.server, nil)
	f.stopServer = func() {
		stopHTTP()
		server.Close()
	}
}

func (f *fixture) listen(t *testing.T, address string) net.Listener {
	listener, err := f.network.Listen(address)
	requireNoError(t, err)
	return listener
}

// newPool defaults config.Dial to the simulated network.
func (f *fixture) newPool(t *testing.T, config PoolConfig) *Pool {
	if config.Dial == nil {
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			f.dialCount.Add(1)
			return f.network.NewDialer(clientAddress)(ctx, address)
		}
	}
	config.Path = cmp.Or(config.Path, PeerPath)
	pool := NewPool(config)
	t.Cleanup(pool.Close)
	return pool
}

func (f *fixture) setPartitioned(isPartitioned bool) {
	f.network.SetBlocked(clientAddress, serverAddress, isPartitioned)
	f.network.SetBlocked(serverAddress, clientAddress, isPartitioned)
}

func newEchoServer(t testing.TB) *Server {
	server := NewServer(nil)
	server.SetIdentity("alpha", 7)
	echoMethod.Handle(server, handleEcho)
	t.Cleanup(server.Close)
	return server
}

func serveHTTP(t testing.TB, listener net.Listener, handler http.Handler, tlsConfig *tls.Config) (stop func()) {
	server := &http.Server{Handler: handler, TLSConfig: tlsConfig, ErrorLog: slog.NewLogLogger(slog.DiscardHandler, slog.LevelError)}
	var serving sync.WaitGroup
	serving.Go(func() {
		if tlsConfig != nil {
			_ = server.ServeTLS(WrapTLSListener(listener), "", "")
		} else {
			_ = server.Serve(listener)
		}
	})
	stop = func() {
		_ = server.Close()
		serving.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// connectLoopback serves server on a new loopback port and returns a peer for it.
func connectLoopback(t testing.TB, server *Server) *Peer {
	return connectLoopbackWithTLS(t, server, nil, nil)
}

func connectOverTLS(t testing.TB, server *Server) *Peer {
	key, err := auth.GenerateClusterKey()
	requireNoError(t, err)
	keyring, err := auth.NewKeyring(auth.ClusterKeys{key}, nil)
	requireNoError(t, err)
	return connectLoopbackWithTLS(t, server, keyring.NewServerTLS(), keyring.GetPeerTLS())
}

func connectLoopbackWithTLS(t testing.TB, server *Server, serverTLS, clientTLS *tls.Config) *Peer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	serveHTTP(t, listener, server, serverTLS)
	pool := NewPool(PoolConfig{Path: PeerPath, TLS: clientTLS})
	t.Cleanup(pool.Close)
	return pool.GetPeer(Target{Address: listener.Addr().String()})
}

func startCustomCall(ctx context.Context, peer *Peer, request *testMessage) <-chan error {
	result := make(chan error, 1)
	go func() {
		_, err := customMethod.Call(ctx, peer, request)
		result <- err
	}()
	return result
}

func callEcho(ctx context.Context, peer *Peer, data []byte) error {
	response, err := echoMethod.Call(ctx, peer, &testMessage{Data: data})
	if err == nil && !bytes.Equal(response.Data, data) {
		return errors.New("response differs from request")
	}
	return err
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireError checks the code of err, and that it wraps exactly the expected sentinel errors.
func requireError(t testing.TB, err error, code errcode.Code, expected ...error) {
	t.Helper()
	if !errcode.Has(err, code) {
		t.Fatalf("got error %v, expected code %s", err, code)
	}
	for _, sentinel := range []error{ErrNotSent, ErrNoReply, context.Canceled, context.DeadlineExceeded} {
		if isExpected := errors.Is(errors.Join(expected...), sentinel); errors.Is(err, sentinel) != isExpected {
			t.Fatalf("errors.Is(%q, %q) = %t, expected %t", err, sentinel, !isExpected, isExpected)
		}
	}
}
