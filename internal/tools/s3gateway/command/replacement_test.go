package command_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/tools/s3gateway/command"
)

// startCluster serves a duplicate of socket, so that its port stays bound after the node has stopped.
func startCluster(t *testing.T, socket *net.TCPListener) (*node.Node, quire.Token) {
	file, err := socket.File()
	requireNoError(t, err)
	defer file.Close()
	listener, err := net.FileListener(file)
	requireNoError(t, err)
	started, err := node.Start(node.Config{DataDirectory: "/data", FS: vfs.NewMem(), Listener: listener})
	requireNoError(t, err)
	config := quire.Config{Endpoints: []string{socket.Addr().String()}}
	_, err = quire.InitCluster(t.Context(), config, quire.InitOptions{})
	requireNoError(t, err)
	native, err := quire.Connect(t.Context(), config)
	requireNoError(t, err)
	defer native.Close()
	token, err := native.CreateToken(t.Context(), quire.TokenOptions{})
	requireNoError(t, err)
	return started, token
}

func TestGatewayServesANewClusterAtTheSameAddress(t *testing.T) {
	socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer socket.Close()
	var gateway sync.WaitGroup
	defer gateway.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	logReader, logWriter := io.Pipe()
	gateway.Go(func() {
		defer logWriter.Close()
		command.Run(ctx, []string{"--endpoint", socket.Addr().String(), "--listen", "127.0.0.1:0"}, io.Discard, logWriter)
	})
	urls := make(chan string, 10)
	gateway.Go(func() {
		defer close(urls)
		for lines := bufio.NewScanner(logReader); lines.Scan(); {
			if _, url, isServing := strings.Cut(lines.Text(), "url="); isServing {
				urls <- url
			}
		}
	})
	for range 2 {
		started, token := startCluster(t, socket)
		url, isServing := <-urls
		if !isServing {
			t.Fatal("the gateway did not connect to the cluster", started.Close())
		}
		client := s3.New(s3.Options{
			BaseEndpoint: &url, UsePathStyle: true, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider(token.AccessKeyID, token.Secret, ""),
		})
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("acme")})
		requireNoError(t, errors.Join(err, started.Close()))
	}
}
