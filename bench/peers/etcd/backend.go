package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const (
	connectTimeout  = 30 * time.Second
	maxRequestBytes = 10 << 20
	// maxInFlightCount keeps the write attempts below etcd's limit of 5,000 unapplied proposals.
	maxInFlightCount = 1024
	// leaderConnectionCount spreads the gRPC framing, which is serial per connection.
	leaderConnectionCount = 4
	// maxLeaderReadLoad is the number of attempts in flight up to which the leader serves all reads.
	maxLeaderReadLoad = 32
)

// backend implements workload.Backend and workload.StatusSource. Its versions are etcd's revisions.
type backend struct {
	options
	// memberClients has one client per endpoint.
	memberClients []*clientv3.Client
	// leaderClients carry the writes, so that none is forwarded.
	leaderClients []*clientv3.Client
	inFlight      chan struct{}
}

func connectBackend(ctx context.Context, o options) (*backend, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	b := &backend{options: o, inFlight: make(chan struct{}, maxInFlightCount)}
	if err := b.openClients(ctx); err != nil {
		return nil, errors.Join(err, b.closeClients())
	}
	return b, nil
}

func (b *backend) openClients(ctx context.Context) error {
	var leaderEndpoint string
	for _, endpoint := range b.endpoints {
		client, err := openClient(endpoint)
		if err != nil {
			return err
		}
		b.memberClients = append(b.memberClients, client)
		status, err := client.Status(ctx, endpoint)
		if err != nil {
			return fmt.Errorf("get the status of %s: %w", endpoint, err)
		}
		if status.Leader == status.Header.MemberId {
			leaderEndpoint = endpoint
		}
	}
	if leaderEndpoint == "" {
		return fmt.Errorf("none of the endpoints %q is the leader", b.endpoints)
	}
	for range leaderConnectionCount {
		client, err := openClient(leaderEndpoint)
		if err != nil {
			return err
		}
		b.leaderClients = append(b.leaderClients, client)
	}
	return nil
}

func openClient(endpoint string) (*clientv3.Client, error) {
	return clientv3.New(clientv3.Config{Endpoints: []string{endpoint}, MaxCallSendMsgSize: maxRequestBytes, Logger: zap.NewNop()})
}

func (b *backend) closeClients() (err error) {
	for _, client := range append(b.memberClients, b.leaderClients...) {
		if closeErr := client.Close(); !errors.Is(closeErr, context.Canceled) {
			err = errors.Join(err, closeErr)
		}
	}
	return err
}

func (b *backend) pickLeaderClient() *clientv3.Client {
	return b.leaderClients[rand.N(leaderConnectionCount)]
}

// pickReadClient returns the leader, which answers soonest, or under load any member, because
// reads slow down the serial apply loop of the member that serves them.
func (b *backend) pickReadClient() *clientv3.Client {
	if len(b.inFlight) <= maxLeaderReadLoad {
		return b.pickLeaderClient()
	}
	return b.memberClients[rand.N(len(b.memberClients))]
}

// readObject returns a response with exactly one pair, or workload.ErrNotFound.
func readObject(ctx context.Context, client *clientv3.Client, key string, readOptions ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	response, err := client.Get(ctx, key, readOptions...)
	if err == nil && len(response.Kvs) == 0 {
		return nil, workload.ErrNotFound
	}
	return response, err
}

func (b *backend) Get(ctx context.Context, key string) ([]byte, error) {
	client := b.pickReadClient()
	object, err := readObject(ctx, client, encodeKey(key))
	if err != nil {
		return nil, err
	}
	payload := object.Kvs[0].Value[headerBytes:]
	if isManifestKey(key) {
		return payload, nil
	}
	body, err := readObject(ctx, client, string(payload), clientv3.WithRev(object.Header.Revision), clientv3.WithSerializable())
	if err != nil {
		return nil, err
	}
	return body.Kvs[0].Value, nil
}

func (b *backend) Stat(ctx context.Context, key string) error {
	_, err := readObject(ctx, b.pickReadClient(), encodeKey(key))
	return err
}

func (b *backend) List(ctx context.Context, prefix string, entries []workload.Entry) ([]workload.Entry, error) {
	response, err := b.pickReadClient().Get(ctx, getGuardKey(prefix), clientv3.WithPrefix())
	if err != nil {
		return entries, err
	}
	return decodeFolder(prefix, response.Kvs, entries).Entries, nil
}
