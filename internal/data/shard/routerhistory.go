package shard

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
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

// maxPurgePageCount purges take about 1 MiB with the longest prefixes.
const maxPurgePageCount = 1024

// ListPurges returns the purges through a version that overlap prefix and pass filter. A replica knows a purge at
// least for erasureDelay, and until the change journals have passed it.
func (r *Router) ListPurges(ctx context.Context, prefix string, through keyspace.Version, filter *retentionpb.PurgeFilter) (*retention.PurgeSet, error) {
	purges := &retention.PurgeSet{}
	for start := ""; ; {
		page, err := r.ListRetentions(ctx, &retentionpb.RulesRequest{Prefix: prefix, Through: through, Start: start, Limit: maxPurgePageCount, Purges: filter})
		if err != nil {
			return nil, err
		}
		if purges.AddPage(page.Purges); len(page.Purges) < maxPurgePageCount {
			return purges, nil
		}
		start = keyspace.GetSuccessor(page.Purges[len(page.Purges)-1].Prefix)
	}
}
