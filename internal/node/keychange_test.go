package node_test

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/simnet"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestTokensCountAsRevokedUnderAnotherClusterKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:7400"
		ctx, network, disk := t.Context(), simnet.New(0), vfs.NewMem()
		var token quire.Token
		// runWithKey starts the node, requires expectedErr of token, and runs action. Only a revoked token is not listed.
		runWithKey := func(key *auth.ClusterKey, expectedErr error, action func(root *quire.Client)) {
			t.Helper()
			listener, err := network.Listen(address)
			requireNoError(t, err)
			started, err := node.Start(node.Config{
				DataDirectory: testcluster.DataDirectory, AdvertiseAddress: address, ClusterKey: key,
				FS: disk, Listener: listener, Dial: network.NewDialer(address), Logger: slog.New(slog.DiscardHandler),
			})
			requireNoError(t, err)
			defer started.Close()
			config := quire.Config{Endpoints: []string{address}, Dial: network.NewDialer(testcluster.ClientAddress), Token: key.GetRootToken(), CACertificate: key.GetCertificatePEM()}
			if token.Secret == "" {
				_, err = quire.InitCluster(ctx, config, quire.InitOptions{})
				requireNoError(t, err)
			}
			root, err := quire.Connect(ctx, config)
			requireNoError(t, err)
			defer root.Close()
			if token.Secret == "" {
				token, err = root.CreateToken(ctx, quire.TokenOptions{})
				requireNoError(t, err)
			}
			tokens, err := root.ListTokens(ctx)
			requireNoError(t, err)
			config.Token = token.Secret
			client, err := quire.Connect(ctx, config)
			if err == nil {
				defer client.Close()
			}
			if len(tokens) == 0 != errors.Is(expectedErr, quire.ErrUnauthenticated) || !errors.Is(err, expectedErr) {
				t.Fatalf("%d tokens are listed, and Connect returned %v, expected %v", len(tokens), err, expectedErr)
			}
			// The leader plans meanwhile.
			time.Sleep(5 * time.Second)
			if action != nil {
				action(root)
			}
		}
		firstKey, secondKey := generateKey(t), generateKey(t)
		confirmTokens := func(root *quire.Client) { requireNoError(t, root.ConfirmTokens(ctx)) }
		runWithKey(firstKey, nil, nil)
		runWithKey(firstKey, nil, nil)
		runWithKey(secondKey, quire.ErrUnauthenticated, nil)
		runWithKey(firstKey, quire.ErrUnavailable, nil)
		runWithKey(firstKey, quire.ErrUnavailable, confirmTokens)
		runWithKey(firstKey, nil, nil)
		runWithKey(secondKey, quire.ErrUnauthenticated, func(root *quire.Client) {
			replacement, err := root.CreateToken(ctx, quire.TokenOptions{Replaces: token.AccessKeyID})
			requireNoError(t, err)
			client, err := quire.Connect(ctx, quire.Config{
				Endpoints: []string{address}, Dial: network.NewDialer(testcluster.ClientAddress), Token: replacement.Secret, CACertificate: secondKey.GetCertificatePEM(),
			})
			requireNoError(t, err)
			requireNoError(t, client.Close())
		})
		runWithKey(firstKey, quire.ErrUnauthenticated, confirmTokens)
		runWithKey(firstKey, quire.ErrUnauthenticated, nil)
	})
}
