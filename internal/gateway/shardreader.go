package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/recency"
	"github.com/palisade-docs/quire/internal/shard"
)

// shardReader reads at a snapshot by asking for the oldest version that is known to look the same,
// which the replica need not wait for.
type shardReader struct {
	router *shard.Router
	writes *recency.Table
}

func (r shardReader) getEntries(ctx context.Context, snapshot keyspace.Version, keys []string) ([]object.Entry, error) {
	version := r.writes.FindEquivalentVersion(snapshot, keys...)
	entries, err := r.router.Get(ctx, version, keys)
	if version < snapshot && errcode.Has(err, errcode.SnapshotTooOld) {
		return r.router.Get(ctx, snapshot, keys)
	}
	return entries, err
}

// listPage requires options.Range to lie under options.Prefix.
func (r shardReader) listPage(ctx context.Context, snapshot keyspace.Version, options shard.ListOptions) (shard.Page, error) {
	version := r.writes.FindEquivalentVersion(snapshot, options.Prefix)
	page, err := r.router.List(ctx, version, options)
	if version < snapshot && errcode.Has(err, errcode.SnapshotTooOld) {
		return r.router.List(ctx, snapshot, options)
	}
	return page, err
}
