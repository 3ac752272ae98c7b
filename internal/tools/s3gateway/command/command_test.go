package command_test

import (
	"bufio"
	"context"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/tools/s3gateway/command"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestInvalidFlagsAreRefusedBeforeAnyConnection(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for arguments, expected := range map[string]string{
		"--listen :9000":            "--behind-tls-proxy",
		"--listen 0.0.0.0:9000":     "plain HTTP beyond loopback",
		"--listen 9000":             "is not HOST:PORT",
		"--tls-cert a.pem":          "require each other",
		"--buffer-mib 1":            "the minimum is 40",
		"--upload-expiry 0":         "the minimum is 1s",
		"--endpoint node":           "is not HOST:PORT",
		"--listen a:1 --listen b:1": "--listen is repeated",
		"serve":                     "unexpected argument",
	} {
		var stderr strings.Builder
		if code := command.Run(ctx, strings.Fields(arguments), io.Discard, &stderr); code != 2 || !strings.Contains(stderr.String(), expected) {
			t.Errorf("%q exited with %d and %q, expected 2 and %q", arguments, code, &stderr, expected)
		}
	}
}

func TestServesHTTPSForAClusterWithoutAKey(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	started, err := node.Start(node.Config{DataDirectory: "/data", FS: vfs.NewMem(), Listener: listener})
	requireNoError(t, err)
	defer started.Close()
	config := quire.Config{Endpoints: []string{listener.Addr().String()}}
	_, err = quire.InitCluster(t.Context(), config, quire.InitOptions{})
	requireNoError(t, err)
	native, err := quire.Connect(t.Context(), config)
	requireNoError(t, err)
	defer native.Close()
	token, err := native.CreateToken(t.Context(), quire.TokenOptions{})
	requireNoError(t, err)

	certificateSource := httptest.NewTLSServer(http.NotFoundHandler())
	defer certificateSource.Close()
	key, err := x509.MarshalPKCS8PrivateKey(certificateSource.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	file := filepath.Join(t.TempDir(), "tls.pem")
	content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateSource.Certificate().Raw})
	requireNoError(t, os.WriteFile(file, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))

	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	logReader, logWriter := io.Pipe()
	exitCodes := make(chan int, 1)
	go func() {
		exitCodes <- command.Run(ctx, []string{"--endpoint", config.Endpoints[0], "--listen", "127.0.0.1:0", "--tls-cert", file, "--tls-key", file}, io.Discard, logWriter)
	}()
	line, err := bufio.NewReader(logReader).ReadString('\n')
	requireNoError(t, err)
	requireNoError(t, logReader.Close())
	_, url, isServing := strings.Cut(strings.TrimSpace(line), "url=")
	if !isServing {
		t.Fatalf("the first log line is %q, expected the URL", line)
	}
	client := s3.New(s3.Options{
		BaseEndpoint: &url, UsePathStyle: true, Region: "us-east-1", HTTPClient: certificateSource.Client(),
		Credentials: credentials.NewStaticCredentialsProvider(token.AccessKeyID, token.Secret, ""),
	})
	_, err = client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("acme")})
	requireNoError(t, err)
	cancel()
	if code := <-exitCodes; code != 0 {
		t.Fatalf("exit code is %d, expected 0", code)
	}
}
