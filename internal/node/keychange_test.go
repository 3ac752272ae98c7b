package node_test

import (
	"errors"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/simnet"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestTokensCountAsRevokedUnderAnotherClusterKey(t *testing.T) { runKeyChanges(t, true) }

// A restart with a mistaken key file and its correction are the same starts, and must keep the tokens.
func TestKnownIssueOldClusterKeyUndoesTheRevocationOfANewOne(t *testing.T) {
	knownissue.ExpectFailure(t, "1 tokens are listed, and Connect returned <nil>, while isValid is false")
	runKeyChanges(t, false)
}

// runKeyChanges expects isValidAfterReturn of a token once its key has been replaced and restored, without another token in between.
func runKeyChanges(t *testing.T, isValidAfterReturn bool) {
	synctest.Test(t, func(t *testing.T) {
		const address = "127.0.0.1:7400"
		ctx, network, disk := t.Context(), simnet.New(0), vfs.NewMem()
		var token quire.Token
		// runWithKey starts the node, requires token to be listed and accepted exactly if isValid, and runs action.
		runWithKey := func(key *auth.ClusterKey, isValid bool, action func(root *quire.Client)) {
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
			if len(tokens) > 0 != isValid || (err == nil) != isValid || errors.Is(err, quire.ErrUnauthenticated) == isValid {
				t.Fatalf("%d tokens are listed, and Connect returned %v, while isValid is %v", len(tokens), err, isValid)
			}
			if action != nil {
				action(root)
			}
		}
		firstKey, secondKey := generateKey(t), generateKey(t)
		runWithKey(firstKey, true, nil)
		runWithKey(secondKey, false, nil)
		runWithKey(firstKey, isValidAfterReturn, nil)
		runWithKey(secondKey, false, func(root *quire.Client) {
			_, err := root.CreateToken(ctx, quire.TokenOptions{Replaces: token.AccessKeyID})
			requireNoError(t, err)
		})
		runWithKey(firstKey, false, nil)
	})
}
