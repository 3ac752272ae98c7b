package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The read lane is paced once it is dense. The commit lane to a node that is no voter has nothing that a large listing could delay.
var (
	readAtVoterMethod   = transport.NewMethod[gatewaypb.ReplicaReadRequest, quirev1.ReadResponse]("gateway.ReadAtReplica", transport.LaneRead)
	readAtReplicaMethod = transport.NewMethod[gatewaypb.ReplicaReadRequest, quirev1.ReadResponse]("gateway.ReadAtReplica", transport.LaneCommit)
)

// turnReader performs the first read of a transaction. Any replica of its folder serves the whole request in one call, at
// the version that it has applied, and seals the listing. That answer stands if nothing that it covers was written between
// that version and the fresh snapshot. See journal/parallel-snapshots.md.
type turnReader struct {
	gateway *Gateway
	request *quirev1.ReadRequest
	memory  *memoryMeter
	folders []string
	isLocal bool
	// response and err are the result of the last call to the replicas.
	response *quirev1.ReadResponse
	err      error
}

func (g *Gateway) newTurnReader(ctx context.Context, request *quirev1.ReadRequest) turnReader {
	return turnReader{gateway: g, request: request, memory: newReadMeter(ctx, request), isLocal: g.config.Shards.IsLocalCurrent(request.Lists[0].Prefix)}
}

// readEarly runs while the snapshot is on its way.
func (r *turnReader) readEarly(ctx context.Context) {
	if !r.isLocal {
		recent, _ := r.gateway.shards.writes.GetThrough()
		r.callReplicas(ctx, &r.gateway.readHedger, r.findEquivalentVersion(recent))
	}
}

// readAtExpectedVersion waits at the replicas while the previous holder's record is replicated. It reports whether they have
// reached version in the usual time.
func (r *turnReader) readAtExpectedVersion(ctx context.Context, version keyspace.Version) bool {
	ctx, cancel := context.WithTimeout(ctx, max(r.gateway.batcher.GetMeanDuration(), r.gateway.expectedReadHedger.GetDelay()+hedge.MinDelay))
	defer cancel()
	if r.callReplicas(ctx, &r.gateway.expectedReadHedger, version); r.err != nil {
		r.response, r.err = nil, nil
	}
	return r.response != nil
}

func (r *turnReader) findEquivalentVersion(snapshot keyspace.Version) keyspace.Version {
	if r.folders == nil {
		r.folders = api.ListReadFolders(r.request)
	}
	return r.gateway.shards.writes.FindEquivalentVersion(snapshot, r.folders...)
}

// readAtSnapshot returns the results at snapshot or at a later version.
func (r *turnReader) readAtSnapshot(ctx context.Context, snapshot keyspace.Version) (*quirev1.ReadResponse, error) {
	g := r.gateway
	if !r.isLocal {
		minVersion := r.findEquivalentVersion(snapshot)
		if r.err == nil && r.response.GetSnapshot() < minVersion {
			r.callReplicas(ctx, &g.readHedger, minVersion)
		}
		if r.err == nil {
			r.response.Snapshot = max(r.response.Snapshot, snapshot)
			g.addRoutingHints(r.response)
			return r.response, nil
		} else if errcode.Has(r.err, errcode.Overloaded) {
			return nil, r.err
		}
	}
	// After a failure this finds the exact error. It also serves the replicas of release 0.6.0, and those below the read floor.
	r.memory.freeAllBytes()
	return g.readMetered(ctx, r.memory, r.request, snapshot, r.isLocal, false)
}

func (r *turnReader) callReplicas(ctx context.Context, hedger *hedge.Hedger, minVersion keyspace.Version) {
	defer r.gateway.metrics.readSeconds.StartTimer(ctx).Stop()
	request := &gatewaypb.ReplicaReadRequest{Gets: r.request.Gets, Lists: r.request.Lists, MinVersion: minVersion, Principal: getPrincipalName(ctx)}
	r.memory.freeAllBytes()
	r.response, r.err = shard.CallReplicas(ctx, r.gateway.config.Shards, hedger, r.request.Lists[0].Prefix, func(ctx context.Context, peer *transport.Peer) (*quirev1.ReadResponse, error) {
		if r.gateway.config.View.GetState().Map.FindNode(peer.GetTarget().NodeID).GetIsVoter() {
			return readAtVoterMethod.Call(ctx, peer, request)
		}
		return readAtReplicaMethod.Call(ctx, peer, request)
	})
	if r.err == nil {
		r.err = r.memory.chargeAllocatedBytes(r.response.SizeVT())
	}
}

func (g *Gateway) handleReplicaRead(ctx context.Context, forwarded *gatewaypb.ReplicaReadRequest) (*quirev1.ReadResponse, error) {
	request := &quirev1.ReadRequest{Gets: forwarded.Gets, Lists: forwarded.Lists, DirectMinVersion: max(forwarded.MinVersion, keyspace.InitialVersion)}
	if len(request.Lists) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "lists of a forwarded read is empty")
	}
	if err := reserveReadMemory(ctx, request); err != nil {
		return nil, err
	}
	return g.readAtAppliedVersion(auth.WithPrincipal(ctx, auth.Principal{Name: forwarded.Principal}), request)
}

// readAtAppliedVersion reads at the version of the local replica, once that is at least DirectMinVersion, and seals the first listing.
func (g *Gateway) readAtAppliedVersion(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	version, err := g.config.Shards.WaitForLocalVersion(ctx, request.Lists[0].Prefix, request.DirectMinVersion)
	if err != nil {
		return nil, err
	}
	return g.readAtSnapshot(ctx, request, version, true, request.Lists[0].Packed)
}
