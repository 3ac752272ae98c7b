package knownissuetest

import (
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/simnet"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func (f *fixture) revokeToken(token quire.Token) {
	f.t.Helper()
	f.requireNoError(f.client.RevokeToken(f.t.Context(), token.AccessKeyID))
	// A revocation takes effect in about 0.5 s.
	time.Sleep(5 * time.Second)
}

func TestKnownIssueConnectionsOfARevokedTokenBlockItsReplacement(t *testing.T) {
	knownissue.ExpectFailure(t, "Put with the replacement token failed")
	runCluster(t, newSingleNodeOptions(1<<30), func(t *testing.T, f *fixture) {
		revoked := f.createToken(quire.TokenOptions{Prefix: "acme/"})
		connections := make([]net.Conn, 45)
		for index := range connections {
			connections[index] = f.openFramedConnection(transport.ClientPath, revoked, transport.LaneBulk)
		}
		replacement := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "acme/", Replaces: revoked.AccessKeyID}))
		f.revokeToken(revoked)
		for index, connection := range connections {
			// The payloads never follow. The write fails if the node has closed the connection, which is correct.
			_, _ = connection.Write(encodeRequestHeader(api.Commit.GetName(), 1, 64<<20>>(index/3), 0))
			time.Sleep(50 * time.Millisecond)
		}
		if _, err := replacement.Put(t.Context(), "acme/key", f.generateBody(8<<10)); err != nil {
			t.Fatalf("Put with the replacement token failed: %v", err)
		}
	})
}

func TestKnownIssueDownloadContinuesAfterARevocation(t *testing.T) {
	knownissue.ExpectFailure(t, "bytes after the revocation")
	runCluster(t, newSingleNodeOptions(1<<30), func(t *testing.T, f *fixture) {
		// maxBufferedBytes exceeds the buffers of a simulated connection.
		const maxBufferedBytes = 5 << 20
		f.putObjects(1, 24<<20)
		token := f.createToken(quire.TokenOptions{Prefix: "objects/"})
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+f.GetAddress(0)+"/v1/objects/objects/0", nil)
		f.requireNoError(err)
		request.Header.Set("Authorization", "Bearer "+token.Secret)
		response, err := f.newHTTPClient().Do(request)
		f.requireNoError(err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Fatalf("the download has status %d, expected 200", response.StatusCode)
		}
		f.revokeToken(token)
		if byteCount, _ := io.Copy(io.Discard, response.Body); byteCount > maxBufferedBytes {
			t.Fatalf("the download delivered %d bytes after the revocation, expected at most %d", byteCount, maxBufferedBytes)
		}
	})
}

// A refused start, a token that is no longer listed and a token that still works are all correct.
func TestKnownIssueNewClusterKeyBreaksListedTokens(t *testing.T) {
	knownissue.ExpectFailure(t, "is listed, but is refused")
	synctest.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:7400"
		f, network, disk := &fixture{t: t}, simnet.New(0), vfs.NewMem()
		config := quire.Config{Endpoints: []string{address}, Dial: network.NewDialer(testcluster.ClientAddress)}
		startWithNewKey := func() (*node.Node, error) {
			key, err := auth.GenerateClusterKey()
			f.requireNoError(err)
			listener, err := network.Listen(address)
			f.requireNoError(err)
			config.Token, config.CACertificate = key.GetRootToken(), key.GetCertificatePEM()
			return node.Start(node.Config{
				DataDirectory: testcluster.DataDirectory, AdvertiseAddress: address, ClusterKey: key,
				FS: disk, Listener: listener, Dial: network.NewDialer(address), Logger: slog.New(slog.DiscardHandler),
			})
		}
		first, err := startWithNewKey()
		f.requireNoError(err)
		_, err = quire.InitCluster(t.Context(), config, quire.InitOptions{})
		f.requireNoError(err)
		f.client, err = quire.Connect(t.Context(), config)
		f.requireNoError(err)
		token := f.createToken(quire.TokenOptions{})
		f.requireNoError(errors.Join(f.client.Close(), first.Close()))

		second, err := startWithNewKey()
		if err != nil && strings.Contains(err.Error(), "cluster key") {
			return
		}
		f.requireNoError(err)
		defer second.Close()
		rootClient, err := quire.Connect(t.Context(), config)
		f.requireNoError(err)
		defer rootClient.Close()
		tokens, err := rootClient.ListTokens(t.Context())
		f.requireNoError(err)
		config.Token = token.Secret
		tokenClient, err := quire.Connect(t.Context(), config)
		if err == nil {
			f.requireNoError(tokenClient.Close())
		} else if len(tokens) > 0 {
			t.Fatalf("token %s is listed, but is refused: %v", token.AccessKeyID, err)
		}
	})
}
