package quire_test

import (
	"context"
	"log"
	"net"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// startLoopbackNode starts a cluster of one node in this process. key may be nil.
func startLoopbackNode(key *auth.ClusterKey) (config quire.Config, stopNode func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	started, err := node.Start(node.Config{DataDirectory: "/data", FS: vfs.NewMem(), Listener: listener, ClusterKey: key})
	if err != nil {
		log.Fatal(err)
	}
	config = quire.Config{Endpoints: []string{listener.Addr().String()}}
	if key != nil {
		config.Token, config.CACertificate = key.GetRootToken(), key.GetCertificatePEM()
	}
	if _, err := quire.InitCluster(context.Background(), config, quire.InitOptions{CountFromOne: true}); err != nil {
		log.Fatal(err)
	}
	return config, func() { _ = started.Close() }
}

// connectExampleCluster returns a client of a new cluster in which each key has itself as its body.
func connectExampleCluster(keys ...string) (client *quire.Client, stopCluster func()) {
	config, stopNode := startLoopbackNode(nil)
	client, err := quire.Connect(context.Background(), config)
	if err != nil {
		log.Fatal(err)
	}
	for _, key := range keys {
		if _, err := client.Put(context.Background(), key, []byte(key)); err != nil {
			log.Fatal(err)
		}
	}
	return client, func() {
		_ = client.Close()
		stopNode()
	}
}
