package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/ordering/recency"
)

// shardReader reads at a snapshot by asking for an older version that is known to look the same,
// which the replica need not wait for.
type shardReader struct {
	router *shard.Router
	writes *recency.Table
	view   *topology.View
	cache  *readCache
	// cachesLocalReads is for listings outside turns. A local get costs little more than a cache lookup, and
	// a listing in a turn precedes a commit to its folder.
	cachesLocalReads bool
	// isHistoryOnly sets shard.ListOptions.IsHistoryOnly in listPage and getEntry, which then bypass the cache.
	isHistoryOnly bool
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

func (r shardReader) getEntries(ctx context.Context, snapshot keyspace.Version, keys []string, chargeBytes func(int) error) ([]object.Entry, error) {
	// A range without an end identifies the get of one key in the cache.
	var cacheKey shard.ListOptions
	if len(keys) == 1 {
		cacheKey.Range.Start = keys[0]
	}
	page, err := r.readPage(ctx, snapshot, keys, cacheKey, func(version keyspace.Version) (page shard.Page, err error) {
		page.Entries, err = r.router.GetMetered(ctx, version, keys, chargeBytes)
		return page, err
	})
	return page.Entries, err
}

// listPage requires options.Range to lie under options.Prefix.
func (r shardReader) listPage(ctx context.Context, snapshot keyspace.Version, options shard.ListOptions) (shard.Page, error) {
	if options.IsHistoryOnly = r.isHistoryOnly; options.IsHistoryOnly {
		return r.router.List(ctx, snapshot, options)
	}
	return r.readPage(ctx, snapshot, []string{options.Prefix}, options, func(version keyspace.Version) (shard.Page, error) {
		return r.router.List(ctx, version, options)
	})
}

// getEntry returns the entry of one key.
func (r shardReader) getEntry(ctx context.Context, snapshot keyspace.Version, key string) (object.Entry, error) {
	var page shard.Page
	var err error
	if r.isHistoryOnly {
		page, err = r.listPage(ctx, snapshot, shard.ListOptions{Range: keyspace.Range{Start: key, End: keyspace.GetSuccessor(key)}, Prefix: key})
	} else {
		page.Entries, err = r.getEntries(ctx, snapshot, []string{key}, func(int) error { return nil })
	}
	if len(page.Entries) == 0 {
		return object.Entry{Key: key}, err
	}
	return page.Entries[0], err
}

// readPage returns the result at snapshot of a read under keys. A cacheKey whose range has neither
// a start nor an end bypasses the cache.
func (r shardReader) readPage(ctx context.Context, snapshot keyspace.Version, keys []string, cacheKey shard.ListOptions, read func(keyspace.Version) (shard.Page, error)) (shard.Page, error) {
	loadPage := func() (shard.Page, error) {
		version := r.chooseVersion(snapshot, keys...)
		page, err := read(version)
		if version < snapshot && errcode.Has(err, errcode.SnapshotTooOld) {
			return read(snapshot)
		}
		return page, err
	}
	// Only a replica can tell whether an old snapshot is still readable.
	isCacheable := cacheKey.Range != keyspace.Range{} && (r.cachesLocalReads || r.router.GetLocalVersion(keys[0]) == 0) &&
		snapshot >= r.view.GetState().Watermarks.ConflictFloor && shard.GetHistoryScope(ctx) == shard.HistoryScope{}
	if !isCacheable {
		return loadPage()
	}
	span := versionSpan{r.writes.FindOldestEquivalentVersion(snapshot, keys...), snapshot}
	return r.cache.pages.findOrLoadResult(ctx, cacheKey, span, loadPage, func(page shard.Page, isShared bool) {
		r.cache.offerPage(cacheKey, span, page, isShared)
	})
}

// ignoreIfRetained returns err, unless that is SnapshotTooOld and a retention may keep version readable for some
// keys under prefix. Each read then gets its own answer.
func (r shardReader) ignoreIfRetained(ctx context.Context, err error, prefix string, version keyspace.Version) error {
	if !errcode.Has(err, errcode.SnapshotTooOld) {
		return err
	}
	if rule, listErr := r.findRetention(ctx, prefix, version); listErr != nil || rule != nil {
		return listErr
	}
	return r.ignoreIfOldestWrite(ctx, err, prefix, version)
}

// ignoreIfPurgedLater returns err, the result of ignoreIfRetained, unless only a purge above historySnapshot may have caused it.
func (r shardReader) ignoreIfPurgedLater(ctx context.Context, err error, prefix string, version, historySnapshot keyspace.Version) error {
	if !errcode.Has(err, errcode.SnapshotTooOld) {
		return err
	}
	table, listErr := r.router.ListRetentions(ctx, &retentionpb.RulesRequest{Prefix: prefix, Through: version, Limit: 1, IsCoveringOnly: true, PurgeSnapshot: historySnapshot})
	if listErr != nil || len(table.Rules) > 0 {
		return listErr
	} else if keyspace.ValidateKey(prefix) != nil || keyspace.IsHidden(prefix) || table.LastPurgeTimeMs == 0 {
		return err
	}
	// The version may precede the history, and have written the oldest retained object of the key.
	if _, readErr := r.getEntry(shard.WithHistoryScope(ctx, shard.HistoryScope{Snapshot: historySnapshot}), version, prefix); !errcode.Has(readErr, errcode.SnapshotTooOld) {
		return readErr
	}
	return err
}

// ignoreIfOldestWrite returns tooOldErr, unless version precedes the history of key and wrote its oldest retained object.
func (r shardReader) ignoreIfOldestWrite(ctx context.Context, tooOldErr error, key string, version keyspace.Version) error {
	if keyspace.ValidateKey(key) != nil || keyspace.IsHidden(key) {
		return tooOldErr
	}
	event, err := r.findRetainedWrite(ctx, key, version, version)
	if errcode.Has(err, errcode.SnapshotTooOld) || err == nil && event.GetVersion() != version {
		return tooOldErr
	}
	return err
}

// findRetention returns nil, or the first retention in key order that keeps version for some keys under prefix.
func (r shardReader) findRetention(ctx context.Context, prefix string, version keyspace.Version) (*retentionpb.Rule, error) {
	table, err := r.router.ListRetentions(ctx, &retentionpb.RulesRequest{Prefix: prefix, Through: version, Limit: 1, IsCoveringOnly: true})
	if err != nil || len(table.Rules) == 0 {
		return nil, err
	}
	return table.Rules[0], nil
}

// isOwnVersion reports whether version lies outside the gaps. A replica's refusal of another version is Unavailable.
func (r shardReader) isOwnVersion(version keyspace.Version) bool {
	return !topology.IsForeignVersion(r.view.GetState().Map.ClusterMap, version)
}

// resolveAlias is topology.ResolveVersionAlias with the node's map.
func (r shardReader) resolveAlias(version keyspace.Version) keyspace.Version {
	return topology.ResolveVersionAlias(r.view.GetState().Map.ClusterMap, version)
}

// hasAlias reports whether a caller must name version by its alias. Replicas accept it.
func (r shardReader) hasAlias(version keyspace.Version) bool {
	return topology.GetVersionAlias(r.view.GetState().Map.ClusterMap, version) != version
}
