package gateway

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/gateway/quota"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// reserveQuotas sets attempt.quotas, or returns QuotaExceeded. Deletes read no quota, and a restore is exempt under its fence.
func (g *Gateway) reserveQuotas(ctx context.Context, attempt *commitAttempt, written []keyState) (err error) {
	if g.quotas.GetQuotaVersion() == 0 || !slices.ContainsFunc(written, func(state keyState) bool { return state.exists() && !keyspace.IsHidden(state.key) }) {
		return nil
	}
	if attempt.record.IgnoresRestore {
		var keys []string
		for _, state := range written {
			if state.exists() && !keyspace.IsHidden(state.key) {
				keys = append(keys, state.key)
			}
		}
		if fence, err := g.FindOwnRestore(ctx, keys...); fence != nil || err != nil {
			return err
		}
	}
	writes := slices.Grow(make([]quota.Write, 0, typicalKeyCount), len(written))
	for _, state := range written {
		usage := object.GetUsage(state.descriptor)
		if state.body != nil {
			usage = object.Usage{Bytes: int64(state.body.descriptor.Size), ObjectCount: 1}
		}
		writes = append(writes, quota.Write{Key: state.key, MovedFrom: state.movedFrom, Usage: usage})
	}
	attempt.quotas, err = g.quotas.ReserveGrowth(ctx, quota.Commit{ID: attempt.record.ID, Snapshot: attempt.record.Snapshot}, writes)
	if len(attempt.quotas.CreditedKeys) > 0 {
		attempt.record.ReadKeys = sortDistinct(slices.Concat(attempt.record.ReadKeys, attempt.quotas.CreditedKeys))
	}
	return err
}

// advanceVersion commits a transaction without writes. Its caller repeats it after a failure.
func (g *Gateway) advanceVersion() {
	_, _ = g.Commit(context.Background(), &quirev1.CommitRequest{})
}
