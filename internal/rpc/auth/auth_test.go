package auth

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/testing/simnet"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func generateKey(t testing.TB) *ClusterKey {
	key, err := GenerateClusterKey()
	requireNoError(t, err)
	return key
}

func newTestKeyring(t *testing.T, key *ClusterKey, hosts ...string) *Keyring {
	keyring, err := NewKeyring(ClusterKeys{key}, hosts)
	requireNoError(t, err)
	return keyring
}

func TestSecretsDependOnKeyAndPurposeOnly(t *testing.T) {
	key := generateKey(t)
	keys, err := ParseClusterKeys(slices.Concat(generateKey(t).Marshal(), key.Marshal(), key.Marshal()))
	requireNoError(t, err)
	parsed := keys[len(keys)-1]
	secret := key.DeriveSecret("upload")
	if len(keys) != 2 || parsed.GetRootToken() != key.GetRootToken() || !bytes.Equal(parsed.DeriveSecret("upload"), secret) {
		t.Error("secrets changed in a round trip through Marshal")
	}
	if bytes.Equal(key.DeriveSecret("other"), secret) || bytes.Equal(generateKey(t).DeriveSecret("upload"), secret) {
		t.Error("a different purpose or key derived the same secret")
	}
}

func TestParseClusterKeyRejectsInvalidFiles(t *testing.T) {
	key := generateKey(t)
	privateKeyPEM := bytes.TrimPrefix(key.Marshal(), key.GetCertificatePEM())
	for name, content := range map[string][]byte{
		"empty":                nil,
		"certificate only":     key.GetCertificatePEM(),
		"private key only":     privateKeyPEM,
		"mismatched pair":      slices.Concat(generateKey(t).GetCertificatePEM(), privateKeyPEM),
		"half of a second key": slices.Concat(key.Marshal(), generateKey(t).GetCertificatePEM()),
	} {
		if _, err := ParseClusterKeys(content); err == nil {
			t.Errorf("%s: parsed without an error", name)
		}
	}
}

func TestAuthenticateAcceptsOnlyTheRootToken(t *testing.T) {
	key := generateKey(t)
	token := key.GetRootToken()
	for _, value := range []string{"Bearer " + token, "bearer " + token} {
		if principal, err := newTestKeyring(t, key).Authenticate(http.Header{"Authorization": {value}}); err != nil || !principal.IsRoot() {
			t.Errorf("got principal %v and error %v, expected root", principal, err)
		}
	}
	for index, value := range []string{"", "Bearer ", token, "Basic " + token, "Bearer " + token[1:], "Bearer " + generateKey(t).GetRootToken()} {
		if _, err := newTestKeyring(t, key).Authenticate(http.Header{"Authorization": {value}}); !errcode.Has(err, errcode.Unauthenticated) {
			t.Errorf("header %d: got error %v, expected unauthenticated", index, err)
		}
	}
}

func performHandshake(t *testing.T, keyring *Keyring, clientConfig *tls.Config) (isPeer bool, err error) {
	network := simnet.New(1)
	listener, err := network.Listen("server")
	requireNoError(t, err)
	dialed, err := network.NewDialer("client")(t.Context(), "server")
	requireNoError(t, err)
	accepted, err := listener.Accept()
	requireNoError(t, err)
	clientResult := make(chan error, 1)
	go func() { clientResult <- tls.Client(dialed, clientConfig).Handshake() }()
	server := tls.Server(accepted, keyring.NewServerTLS())
	err = errors.Join(server.Handshake(), <-clientResult)
	state := server.ConnectionState()
	return keyring.AuthenticatePeer(&state) != nil, err
}

// The certificates are issued at the real time and verified at the simulated time, in 2000.
func TestTLSDistinguishesPeersClientsAndOtherClusters(t *testing.T) {
	key := generateKey(t)
	server := newTestKeyring(t, key, "storage.example", "192.0.2.1")
	client, err := NewClientTLS(key.GetCertificatePEM())
	requireNoError(t, err)
	peer, otherClusterPeer := server.GetPeerTLS(), newTestKeyring(t, generateKey(t)).GetPeerTLS()
	cases := []struct {
		name               string
		config             *tls.Config
		isAccepted, isPeer bool
	}{
		{"peer", peer, true, true},
		{"client", client, true, false},
		{"listed host name", &tls.Config{RootCAs: client.RootCAs, ServerName: "storage.example"}, true, false},
		{"listed IP address", &tls.Config{RootCAs: client.RootCAs, ServerName: "192.0.2.1"}, true, false},
		{"unlisted host name", &tls.Config{RootCAs: client.RootCAs, ServerName: "other.example"}, false, false},
		{"other cluster's authority", otherClusterPeer, false, false},
		{"other cluster's certificate", &tls.Config{RootCAs: client.RootCAs, ServerName: nodeServerName, Certificates: otherClusterPeer.Certificates}, false, false},
	}
	synctest.Test(t, func(t *testing.T) {
		for _, testCase := range cases {
			if isPeer, err := performHandshake(t, server, testCase.config); (err == nil) != testCase.isAccepted || isPeer != testCase.isPeer {
				t.Errorf("%s: got isPeer = %t and error %v", testCase.name, isPeer, err)
			}
		}
	})
	if server.AuthenticatePeer(nil) != nil {
		t.Error("a plaintext connection is a peer")
	}
}

func FuzzParseClusterKey(f *testing.F) {
	f.Add(generateKey(f).Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		if keys, err := ParseClusterKeys(data); err == nil {
			_, err = ParseClusterKeys(keys[0].Marshal())
			requireNoError(t, err)
		}
	})
}
