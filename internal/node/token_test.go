package node_test

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTokensOverTLSLeaveNoSecretOnDiskOrInTheLog(t *testing.T) {
	ctx, key, directory := t.Context(), generateKey(t), t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "node.log"))
	requireNoError(t, err)
	defer logFile.Close()
	started, err := node.Start(node.Config{
		DataDirectory: filepath.Join(directory, "data"), ListenAddress: "127.0.0.1:0", ClusterKey: key,
		Logger: slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelDebug})),
	})
	requireNoError(t, err)
	defer started.Close()
	clientTLS, err := auth.NewClientTLS(key.GetCertificatePEM())
	requireNoError(t, err)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, ForceAttemptHTTP2: true}}
	expectStatus := func(expected int, path, body, credential string) {
		t.Helper()
		statusCode, text := sendRequest(t, httpClient, "https://"+started.GetAddress()+path, body, func(request *http.Request) {
			if credential != "" {
				request.Header.Set("Authorization", "Bearer "+credential)
			}
		})
		if statusCode != expected {
			t.Errorf("%s returned %d %.300s, expected %d", path, statusCode, text, expected)
		}
	}
	expectStatus(http.StatusOK, "/healthz", "", "")
	expectStatus(http.StatusServiceUnavailable, "/readyz", "", "")

	config := quire.Config{Endpoints: []string{started.GetAddress()}, Token: key.GetRootToken(), CACertificate: key.GetCertificatePEM()}
	initCluster(t, config)
	root, err := quire.Connect(ctx, config)
	requireNoError(t, err)
	defer root.Close()
	token, err := root.CreateToken(ctx, quire.TokenOptions{Prefix: "docs/"})
	requireNoError(t, err)
	config.Token = token.GetCredential()
	limited, err := quire.Connect(ctx, config)
	requireNoError(t, err)
	defer limited.Close()
	if _, err := limited.Copy(ctx, "docs/a", "other/a"); !errors.Is(err, quire.ErrPermissionDenied) {
		t.Errorf("a copy out of the prefix returned %v", err)
	}
	expectStatus(http.StatusOK, "/readyz", "", "")
	expectStatus(http.StatusOK, "/v1/objects/docs/a", "", token.Secret)
	expectStatus(http.StatusOK, "/v1/uploads", strings.Repeat("a", 5<<20), token.Secret)
	expectStatus(http.StatusUnauthorized, "/v1/objects/docs/a", "", "")
	expectStatus(http.StatusUnauthorized, "/v1/objects/docs/a", "", token.Secret+"0")
	expectStatus(http.StatusUnauthorized, transport.PeerPath, "", token.Secret)
	requireNoError(t, started.Close())

	hasAccessKeyID := false
	requireNoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		hasAccessKeyID = hasAccessKeyID || bytes.Contains(content, []byte(token.AccessKeyID))
		for _, secret := range []string{strings.TrimPrefix(token.Secret, token.AccessKeyID), key.GetRootToken()} {
			if bytes.Contains(content, []byte(secret)) {
				t.Errorf("%s contains a secret", path)
			}
		}
		return err
	}))
	if !hasAccessKeyID {
		t.Error("no file contains the access key id, so the search for secrets proves nothing")
	}
}
