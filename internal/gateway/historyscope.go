package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// scopeHistory returns the context for a read at snapshot whose request has requested as its history_snapshot, and the
// version that this stands for.
func (g *Gateway) scopeHistory(ctx context.Context, snapshot, requested keyspace.Version) (_ context.Context, historySnapshot keyspace.Version, err error) {
	switch floor := g.config.View.GetState().Watermarks.ReadFloor; {
	case requested == 0 && snapshot < floor:
		// The pin that keeps snapshot may be another caller's.
		return shard.WithHistoryScope(ctx, shard.HistoryScope{PurgeVersion: floor}), 0, nil
	case g.shards.resolveAlias(requested) <= snapshot:
		return ctx, requested, nil
	case requested == api.FreshHistorySnapshot:
		requested = 0
	}
	if historySnapshot, err = g.ChooseSnapshot(ctx, requested); errcode.Has(err, errcode.SnapshotTooOld) {
		// A recovery has made requested foreign.
		historySnapshot, err = g.ChooseSnapshot(ctx, 0)
	}
	return shard.WithHistoryScope(ctx, shard.HistoryScope{Snapshot: historySnapshot}), historySnapshot, err
}
