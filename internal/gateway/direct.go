package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ResolveVersions takes a fresh snapshot for many reads, so that no replica needs a read round.
func (g *Gateway) ResolveVersions(ctx context.Context, request *quirev1.ResolveVersionsRequest) (*quirev1.ResolveVersionsResponse, error) {
	if len(request.Keys) > api.MaxResolvedKeyCount {
		return nil, errcode.New(errcode.TooLarge, "the request has %d keys; the limit is %d", len(request.Keys), api.MaxResolvedKeyCount)
	}
	snapshot, err := g.ChooseSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	response := &quirev1.ResolveVersionsResponse{Snapshot: snapshot, EquivalentVersions: make([]uint64, len(request.Keys))}
	for index, key := range request.Keys {
		response.EquivalentVersions[index] = g.shards.writes.FindEquivalentVersion(snapshot, key)
	}
	return response, nil
}

// ReadApplied answers at the version that the local replica has applied, which may be stale.
func (g *Gateway) ReadApplied(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	if err := validateRead(request); err != nil {
		return nil, err
	}
	key, isSole := api.GetSoleKey(request)
	version := g.config.Shards.GetLocalVersion(key)
	if !isSole || version == 0 {
		return nil, errcode.New(errcode.Unavailable, "node %d does not hold key %q, or the request has several", g.config.NodeID, key)
	}
	// Like any read at a stated version, it is refused on a node that a recovery may have fenced off.
	if _, err := g.ChooseSnapshot(ctx, keyspace.InitialVersion); err != nil {
		return nil, err
	}
	if err := reserveReadMemory(ctx, request); err != nil {
		return nil, err
	}
	return g.readAtSnapshot(ctx, request, version, true, false)
}
