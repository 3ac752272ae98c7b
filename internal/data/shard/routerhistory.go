package shard

import (
	"context"

	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// QueryHistory answers query from the start of its range up to Result.NextStart.
func (r *Router) QueryHistory(ctx context.Context, query *retentionpb.Query) (*retentionpb.Result, error) {
	return callShard(ctx, r, string(query.Range.Start), func(ctx context.Context, peer *transport.Peer) (*retentionpb.Result, error) {
		return queryHistoryMethod.Call(ctx, peer, query)
	})
}

// ListRetentions returns the rules that request selects, and the time of the last purge.
func (r *Router) ListRetentions(ctx context.Context, request *retentionpb.RulesRequest) (*retentionpb.Table, error) {
	return callShard(ctx, r, request.Prefix, func(ctx context.Context, peer *transport.Peer) (*retentionpb.Table, error) {
		return listRulesMethod.Call(ctx, peer, request)
	})
}
