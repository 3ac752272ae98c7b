package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/recency"
	"github.com/palisade-docs/quire/internal/shard"
)

// shardReader reads at a snapshot by asking for an older version that is known to look the same,
// which the replica need not wait for.
type shardReader struct {
	router *shard.Router
	writes *recency.Table
}

// chooseVersion goes back no further than the local replica needs, since old versions cost more to read.
func (r shardReader) chooseVersion(snapshot keyspace.Version, keys ...string) keyspace.Version {
	localVersion := snapshot
	for _, key := range keys {
		localVersion = min(localVersion, r.router.GetLocalVersion(key))
	}
	if localVersion == snapshot {
		return snapshot
	}
	return max(localVersion, r.writes.FindEquivalentVersion(snapshot, keys...))
}

func (r shardReader) getEntries(ctx context.Context, snapshot keyspace.Version, keys []string) ([]object.Entry, error) {
	version := r.chooseVersion(snapshot, keys...)
	entries, err := r.router.Get(ctx, version, keys)
	if version < snapshot && errcode.Has(err, errcode.SnapshotTooOld) {
		return r.router.Get(ctx, snapshot, keys)
	}
	return entries, err
}

// listPage requires options.Range to lie under options.Prefix.
func (r shardReader) listPage(ctx context.Context, snapshot keyspace.Version, options shard.ListOptions) (shard.Page, error) {
	version := r.chooseVersion(snapshot, options.Prefix)
	page, err := r.router.List(ctx, version, options)
	if version < snapshot && errcode.Has(err, errcode.SnapshotTooOld) {
		return r.router.List(ctx, snapshot, options)
	}
	return page, err
}
