package quire

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	versionRoundInterval = time.Millisecond
	// After directReadTimeout the read goes to a gateway. It is far shorter than a forced recovery, so
	// the replica's version and the snapshot belong to one history.
	directReadTimeout = 200 * time.Millisecond
)

// directReader sends a read to a replica while a gateway takes its snapshot. The replica's answer
// stands if the folder has not changed since the version that the replica had applied.
type directReader struct {
	client *Client

	mutex       sync.Mutex
	nextRound   *versionRound
	latestRound pacing.Batch
}

// versionRound is one call of ResolveVersions, shared by the reads that began before it.
type versionRound struct {
	request quirev1.ResolveVersionsRequest
	done    chan struct{}
	// response is nil after a failure.
	response *quirev1.ResolveVersionsResponse
}

// pickReplica returns a random replica of key's shard, or nil if none is known or it is not healthy.
func (d *directReader) pickReplica(key string) *transport.Peer {
	addresses := d.client.router.FindReplicas(key)
	if len(addresses) == 0 {
		return nil
	}
	if peer := d.client.pool.GetPeer(transport.Target{Address: addresses[rand.IntN(len(addresses))]}); peer.IsHealthy() {
		return peer
	}
	return nil
}

// tryRead returns the response at a fresh snapshot, or nil if a gateway must answer.
func (d *directReader) tryRead(ctx context.Context, request *quirev1.ReadRequest) *quirev1.ReadResponse {
	key, isSole := api.GetSoleKey(request)
	if !isSole {
		return nil
	}
	peer := d.pickReplica(key)
	if peer == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, directReadTimeout)
	defer cancel()
	round, index := d.joinRound(key)
	response, err := api.ReadApplied.Call(ctx, peer, request)
	if err != nil {
		return nil
	}
	select {
	case <-round.done:
	case <-ctx.Done():
		return nil
	}
	if versions := round.response.GetEquivalentVersions(); ctx.Err() != nil || index >= len(versions) || versions[index] > response.Snapshot {
		return nil
	}
	response.Snapshot = max(response.Snapshot, round.response.Snapshot)
	return response
}

func (d *directReader) joinRound(key string) (round *versionRound, index int) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.nextRound == nil {
		round, previous := &versionRound{done: make(chan struct{})}, d.latestRound
		if !d.client.tasks.Start(func(ctx context.Context) { d.runRound(ctx, round, previous) }) {
			close(round.done)
			return round, 0
		}
		d.nextRound = round
	}
	d.nextRound.request.Keys = append(d.nextRound.request.Keys, key)
	return d.nextRound, len(d.nextRound.request.Keys) - 1
}

func (d *directReader) runRound(ctx context.Context, round *versionRound, previous pacing.Batch) {
	defer close(round.done)
	previous.WaitForNext(versionRoundInterval)
	d.mutex.Lock()
	d.nextRound, d.latestRound = nil, pacing.Batch{StartedAt: time.Now(), Size: len(round.request.Keys), Done: round.done}
	d.mutex.Unlock()
	round.response, _ = sendRequest(ctx, d.client, &routing.Options{}, api.ResolveVersions.Call, &round.request)
}
