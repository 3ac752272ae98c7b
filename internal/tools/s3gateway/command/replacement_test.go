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

// startCluster serves duplicates of sockets, so that their ports stay bound after the nodes have stopped.
func startCluster(t *testing.T, sockets []*net.TCPListener) (nodes []*node.Node, _ quire.Token) {
	var config quire.Config
	for _, socket := range sockets {
		file, err := socket.File()
		requireNoError(t, err)
		listener, err := net.FileListener(file)
		requireNoError(t, errors.Join(err, file.Close()))
		started, err := node.Start(node.Config{DataDirectory: "/data", FS: vfs.NewMem(), Listener: listener})
		requireNoError(t, err)
		t.Cleanup(func() { requireNoError(t, started.Halt()) })
		nodes, config.Endpoints = append(nodes, started), append(config.Endpoints, started.GetAddress())
	}
	_, err := quire.InitCluster(t.Context(), config, quire.InitOptions{})
	requireNoError(t, err)
	native, err := quire.Connect(t.Context(), config)
	requireNoError(t, err)
	defer native.Close()
	token, err := native.CreateToken(t.Context(), quire.TokenOptions{})
	requireNoError(t, err)
	return nodes, token
}

func TestGatewayServesANewClusterAtTheSameAddress(t *testing.T) {
	runClusterReplacement(t, 1, 0)
}

func TestGatewayServesANewClusterDespiteALeaderlessSurvivor(t *testing.T) {
	runClusterReplacement(t, 3, 1)
}

// runClusterReplacement gives a new cluster the addresses of all nodes but the first survivorCount, which keep running.
func runClusterReplacement(t *testing.T, nodeCount, survivorCount int) {
	var sockets []*net.TCPListener
	var endpoints []string
	for range nodeCount + survivorCount {
		socket, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		requireNoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		sockets, endpoints = append(sockets, socket), append(endpoints, socket.Addr().String())
	}
	var gateway sync.WaitGroup
	defer gateway.Wait()
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	logReader, logWriter := io.Pipe()
	gateway.Go(func() {
		defer logWriter.Close()
		command.Run(ctx, []string{"--endpoint", strings.Join(endpoints[:nodeCount], ","), "--listen", "127.0.0.1:0"}, io.Discard, logWriter)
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
	for _, clusterSockets := range [][]*net.TCPListener{sockets[:nodeCount], sockets[survivorCount:]} {
		nodes, token := startCluster(t, clusterSockets)
		url, isServing := <-urls
		if !isServing {
			t.Fatal("the gateway did not connect to the cluster")
		}
		client := s3.New(s3.Options{
			BaseEndpoint: &url, UsePathStyle: true, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider(token.AccessKeyID, token.Secret, ""),
		})
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new("acme")})
		requireNoError(t, err)
		for _, started := range nodes[survivorCount:] {
			requireNoError(t, started.Halt())
		}
	}
}
