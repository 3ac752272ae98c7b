package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func TestUpgradeChecksIdentity(t *testing.T) {
	cases := []struct {
		server, expected identity
		errorText        string
	}{
		{identity{"alpha", 7}, identity{"alpha", 7}, ""},
		{identity{"alpha", 7}, identity{}, ""},
		{identity{}, identity{"alpha", 0}, ""},
		{identity{"alpha", 7}, identity{"alpha", 8}, "node 7, expected node 8"},
		{identity{"alpha", 7}, identity{"beta", 7}, "cluster alpha, expected cluster beta"},
		{identity{}, identity{"alpha", 7}, "has not joined a cluster"},
	}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for _, testCase := range cases {
			f.server.SetIdentity(testCase.server.clusterID, testCase.server.nodeID)
			pool := f.newPool(t, PoolConfig{})
			pool.SetClusterID(testCase.expected.clusterID)
			err := callEcho(t.Context(), pool.GetPeer(Target{Address: serverAddress, NodeID: testCase.expected.nodeID}), nil)
			if testCase.errorText == "" {
				requireNoError(t, err)
				continue
			}
			requireError(t, err, errcode.Unavailable, ErrNotSent)
			if !strings.Contains(err.Error(), testCase.errorText) {
				t.Errorf("got error %q, expected it to contain %q", err, testCase.errorText)
			}
		}
	})
}

func TestIdentityChangeClosesMismatchedConnections(t *testing.T) {
	for _, changeIdentity := range []func(*fixture){
		func(f *fixture) { f.server.SetIdentity("alpha", 8) },
		func(f *fixture) { f.pool.SetClusterID("beta") },
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			requireNoError(t, callEcho(t.Context(), f.peer, nil))
			changeIdentity(f)
			synctest.Wait()
			requireError(t, callEcho(t.Context(), f.peer, nil), errcode.Unavailable, ErrNotSent)
		})
	}
}

func TestUpgradeRejectsAnotherProtocolVersion(t *testing.T) {
	request, recorder := httptest.NewRequest(http.MethodGet, PeerPath, nil), httptest.NewRecorder()
	request.Header.Set("Upgrade", "quire/2")
	newEchoServer(t).ServeHTTP(recorder, request)
	if body := recorder.Body.String(); recorder.Code != http.StatusBadRequest || !strings.Contains(body, protocolToken) {
		t.Fatalf("got status %d and body %q, expected 400 and the supported version", recorder.Code, body)
	}
}

func TestUpgradeOverTLSCarriesThePrincipalOrARefusal(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		key, err := auth.GenerateClusterKey()
		requireNoError(t, err)
		keyring, err := auth.NewKeyring(auth.ClusterKeys{key}, nil)
		requireNoError(t, err)
		clientTLS, err := auth.NewClientTLS(key.GetCertificatePEM())
		requireNoError(t, err)
		clientTLS.NextProtos = []string{"h2"}
		serveHTTP(t, f.listen(t, "secure:1"), http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			principal, err := keyring.Authenticate(request.Header)
			if err != nil {
				WriteRefusal(writer, err)
				return
			}
			f.server.ServeHTTP(writer, request.WithContext(auth.WithPrincipal(request.Context(), principal)))
		}), keyring.NewServerTLS())
		customMethod.Handle(f.server, func(ctx context.Context, _ *testMessage) (*testMessage, error) {
			if principal, _ := auth.GetPrincipal(ctx); !principal.IsRoot() {
				t.Errorf("got principal %v, expected root", principal)
			}
			return nil, ctx.Err()
		})
		connect := func(token string) *Peer {
			config := PoolConfig{TLS: clientTLS, Header: http.Header{"Authorization": {"Bearer " + token}}}
			return f.newPool(t, config).GetPeer(Target{Address: "secure:1"})
		}

		peer := connect(key.GetRootToken())
		requireNoError(t, <-startCustomCall(t.Context(), peer, nil))
		requireNoError(t, callEcho(t.Context(), peer, make([]byte, 3<<20)))
		refusedPeer := connect("incorrect")
		for range 2 { // the second call fails during the backoff
			requireError(t, callEcho(t.Context(), refusedPeer, nil), errcode.Unauthenticated, ErrNotSent)
		}
	})
}

func TestTLSToAPlaintextServerNamesTheCause(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		err := callEcho(t.Context(), f.newPool(t, PoolConfig{TLS: &tls.Config{}}).GetPeer(f.peer.GetTarget()), nil)
		if requireError(t, err, errcode.Unavailable, ErrNotSent); !strings.Contains(err.Error(), "does not use TLS") {
			t.Errorf("got %v, expected an error that names the missing TLS", err)
		}
	})
}

func FuzzReadUpgradeResponse(f *testing.F) {
	f.Add(formatUpgradeResponse("alpha", ""))
	f.Add([]byte("HTTP/1.1 401 Unauthorized\r\n\r\n{\"code\":\"unauthenticated\"}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		if _, err := readUpgradeResponse(bytes.NewReader(data)); err == nil && !bytes.Contains(data, []byte(protocolToken)) {
			t.Fatal("accepted a response without the protocol token")
		}
	})
}

func TestUpgradeAcceptsAnOfferThatIncludesItsProtocol(t *testing.T) {
	pool := NewPool(PoolConfig{})
	request := pool.newUpgradeRequest(Target{}, LaneRead)
	request.ProtoMajor = 1
	request.Header.Set("Upgrade", "quire/2, "+protocolToken)
	_, _, err := parseUpgradeRequest(request)
	requireNoError(t, err)
}
