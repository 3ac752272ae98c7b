package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ConfirmSnapshot returns a fresh snapshot if no commit since the request's has written under its keys.
func (g *Gateway) ConfirmSnapshot(ctx context.Context, request *quirev1.ConfirmSnapshotRequest) (*quirev1.ConfirmSnapshotResponse, error) {
	if len(request.Keys) > maxReadOperations {
		return nil, errcode.New(errcode.TooLarge, "the request has %d keys; the limit is %d", len(request.Keys), maxReadOperations)
	}
	fresh, err := g.ChooseSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	isChanged := request.Snapshot > fresh || g.shards.writes.FindOldestEquivalentVersion(fresh, request.Keys...) > request.Snapshot
	if isChanged || g.config.Sequencer.CheckOwnVersion(ctx, request.Snapshot) != nil {
		fresh = 0
	}
	return &quirev1.ConfirmSnapshotResponse{Snapshot: fresh}, nil
}
