package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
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
