package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"
)

// limitStore does the least that a store could: a put syncs one file for each node, and a get
// sends the body from memory through an open loopback connection.
type limitStore struct {
	sender, receiver net.Conn
	bodies           map[string][]byte
}

func openLimitStore(ctx context.Context, _ string) (objectStore, error) {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", fmt.Sprint("127.0.0.1:", *basePort+nodeCount))
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	store := &limitStore{bodies: map[string][]byte{}}
	if store.sender, err = new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String()); err == nil {
		store.receiver, err = listener.Accept()
	}
	return store, err
}

func (s *limitStore) Close() error { return errors.Join(s.sender.Close(), s.receiver.Close()) }

func (s *limitStore) putObject(_ context.Context, key string, body sampleBody) error {
	var writers errgroup.Group
	for index := range nodeCount {
		writers.Go(func() error {
			// The cluster's directory is removed after the measurement.
			file, err := os.Create(filepath.Join(filepath.Dir(body.path), clusterDirectoryName, fmt.Sprint(key, "-", index)))
			if err != nil {
				return err
			}
			_, err = file.Write(body.data)
			return errors.Join(err, file.Sync(), file.Close())
		})
	}
	s.bodies[key] = body.data
	return writers.Wait()
}

func (s *limitStore) getObject(_ context.Context, key string, destination io.Writer) error {
	var sender errgroup.Group
	sender.Go(func() error {
		_, err := s.sender.Write(s.bodies[key])
		return err
	})
	if _, err := io.CopyN(destination, s.receiver, int64(len(s.bodies[key]))); err != nil {
		return err
	}
	return sender.Wait()
}
