package quire

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// After directReadTimeout a direct read goes to a gateway.
const directReadTimeout = 200 * time.Millisecond

// resolveVersions implements freshness.SendFunc.
func (c *Client) resolveVersions(ctx context.Context, request *quirev1.ResolveVersionsRequest) (response *quirev1.ResolveVersionsResponse, _ *routing.Gateway, err error) {
	options := routing.Options{Gateway: c.router.PickSnapshotGateway()}
	first := options.Gateway
	first.SnapshotLatency.MeasureCall(func() bool {
		response, err = sendRequest(ctx, c, &options, api.ResolveVersions.Call, request)
		return err == nil && options.Gateway == first
	})
	return response, options.Gateway, err
}

// pickReplica returns a random replica of key's shard, or nil if none is known or it is not healthy.
func (c *Client) pickReplica(key string) *transport.Peer {
	addresses := c.router.FindReplicas(key)
	if len(addresses) == 0 {
		return nil
	}
	if peer := c.pool.GetPeer(transport.Target{Address: addresses[rand.IntN(len(addresses))]}); peer.IsHealthy() {
		return peer
	}
	return nil
}

// tryDirectRead returns a replica's response at a fresh snapshot, or nil if a gateway must answer.
func (c *Client) tryDirectRead(ctx context.Context, request *quirev1.ReadRequest) *quirev1.ReadResponse {
	key, isSole := api.GetSoleKey(request)
	if !isSole {
		return nil
	}
	peer := c.pickReplica(key)
	if peer == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, directReadTimeout)
	defer cancel()
	query := c.snapshots.BeginQuery(request)
	response, err := api.ReadApplied.Call(ctx, peer, request)
	if err != nil {
		return nil
	}
	if answer, _, _ := query.WaitForAnswer(ctx); !answer.ConfirmResponse(response) {
		return nil
	}
	return response
}
