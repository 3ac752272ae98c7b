package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard"
)

const (
	// maxParallelVersionReads also bounds the descriptors that are read before they are charged.
	maxParallelVersionReads = 16
	rulePageLimit           = 1000
)

// validateVersionWrite checks a write with a version: an erasure, or a copy of an earlier object.
func validateVersionWrite(w write) error {
	if w.isRecursive || w.kind == writeMove || w.past != nil {
		return errcode.New(errcode.InvalidArgument, "version and source_version apply only to the delete or copy of one key, without past")
	}
	return keyspace.ValidateVisibility(w.key)
}

// versionPlan resolves the writes of a planner that name an earlier version. See journal/s3-versioning.md.
type versionPlan struct{ *planner }

// selectWrites returns the writes of kind that have a version.
func (v versionPlan) selectWrites(writes []write, kind writeKind) (selected []*write, err error) {
	for index := range writes {
		if w := &writes[index]; w.version > v.snapshot && (w.version != keyspace.OwnVersion || w.kind != writeDelete) {
			return nil, errcode.New(errcode.InvalidArgument, "writes[%d]: version %d is above the snapshot %d", index, w.version, v.snapshot)
		} else if w.version != 0 && w.kind == kind {
			selected = append(selected, w)
		}
	}
	if len(selected) > keyspace.MaxVersionWriteCount {
		return nil, errcode.New(errcode.TooLarge, "the transaction erases or copies %d earlier versions; the limit is %d", len(selected), keyspace.MaxVersionWriteCount)
	}
	return selected, nil
}

// loadSources sets the source of each copy of an earlier object. Unless that is retained, pinSource keeps its chunks.
func (v versionPlan) loadSources(ctx context.Context, writes []write, pinSource sourcePinner) error {
	copies, err := v.selectWrites(writes, writeCopy)
	if len(copies) == 0 {
		return err
	}
	v.dependOnRules(findCommonPrefix(copies), keyspace.RetentionRulePrefix, keyspace.PurgePrefix)
	for group := range slices.Chunk(copies, maxParallelVersionReads) {
		var reads errgroup.Group
		for _, w := range group {
			reads.Go(func() error { return v.loadSource(ctx, w, pinSource) })
		}
		err := reads.Wait()
		for _, w := range group {
			v.reads.keys, err = append(v.reads.keys, keyspace.FormatErasureConflictKey(w.key)), cmp.Or(err, v.chargeOperand(len(w.source)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v versionPlan) loadSource(ctx context.Context, w *write, pinSource sourcePinner) error {
	event, err := v.shards.findRetainedWrite(ctx, w.key, v.shards.resolveAlias(w.version), v.snapshot)
	sourceReader := v.shards
	if event == nil || event.IsErased || v.shards.hasAlias(w.version) {
		sourceReader, err = pinSource(ctx, v.shards, w.key, w.version)
	}
	var entry object.Entry
	if err == nil {
		entry, err = sourceReader.getEntry(shard.WithHistoryScope(ctx, shard.HistoryScope{Snapshot: v.snapshot}), v.shards.resolveAlias(w.version), w.key)
	}
	// After SnapshotTooOld, a client would repeat the transaction.
	if errcode.Has(err, errcode.SnapshotTooOld) || err == nil && !entry.Exists() {
		return errcode.New(errcode.NotFound, "source key %q does not exist, or is not retained, at version %d", w.key, w.version)
	} else if err == nil {
		w.source = entry.Descriptor
	}
	return err
}

// findRetainedWrite returns the last write of key through version, or nil if no retention keeps it at snapshot.
func (r shardReader) findRetainedWrite(ctx context.Context, key string, version, snapshot keyspace.Version) (*retentionpb.Event, error) {
	result, err := r.router.QueryHistory(ctx, &retentionpb.Query{
		Range: topology.EncodeRange(retention.GetKeyRange(key)), Through: snapshot,
		Kind: &retentionpb.Query_VersionScan{VersionScan: &retentionpb.VersionScan{StartVersion: version, Limit: 1}},
	})
	if len(result.GetEvents()) == 0 {
		return nil, err
	}
	return result.Events[0], nil
}

// planErasures adds the hidden key of each erasure. It follows all other writes.
func (v versionPlan) planErasures(ctx context.Context, writes []write) error {
	erasures, err := v.selectWrites(writes, writeDelete)
	if len(erasures) == 0 {
		return err
	}
	slices.SortFunc(erasures, func(a, b *write) int { return strings.Compare(a.key, b.key) })
	if err := cmp.Or(v.checkRetentions(ctx, erasures), v.checkNoncurrent(ctx, erasures)); err != nil {
		return err
	}
	v.dependOnRules(findCommonPrefix(erasures), keyspace.RetentionRulePrefix)
	for _, w := range erasures {
		for _, hiddenKey := range [...]string{keyspace.NewErasure(w.key, w.version).FormatKey(), keyspace.FormatErasureConflictKey(w.key)} {
			hiddenKey, err := v.internKey(hiddenKey)
			if err != nil {
				return err
			}
			v.writeKey(hiddenKey, value{})
		}
		if v.reads.keys = append(v.reads.keys, keyspace.FormatErasureConflictKey(w.key)); v.writeCount > keyspace.MaxWriteCount {
			return newWriteLimitError()
		}
	}
	return nil
}

// checkNoncurrent refuses the erasure of an object that stays current. A replaced one never becomes current again,
// so the check adds no dependency.
func (v versionPlan) checkNoncurrent(ctx context.Context, erasures []*write) error {
	for group := range slices.Chunk(erasures, maxReadOperations) {
		keys := make([]string, len(group))
		for index, w := range group {
			keys[index] = w.key
		}
		keys = slices.Compact(keys)
		entries, err := v.shards.getEntries(ctx, v.snapshot, keys, v.chargeOperand)
		if err != nil {
			return err
		}
		for _, w := range group {
			if state := v.findState(w.key); w.version == keyspace.OwnVersion && (!state.isWritten || state.exists()) {
				return errcode.New(errcode.InvalidArgument, "the transaction erases its own delete of key %q, and has none", w.key)
			}
			entryIndex, _ := slices.BinarySearch(keys, w.key)
			current := entries[entryIndex]
			if !current.Exists() || current.Version != w.version && current.GetOriginalVersion() != w.version {
				continue
			} else if !v.findState(w.key).isWritten {
				return errcode.New(errcode.PreconditionFailed, "version %d of key %q is current; delete or replace the key to erase it", w.version, w.key)
			}
			w.version = current.GetOriginalVersion()
		}
	}
	return nil
}

// checkRetentions refuses the erasure of an object under an administrator's retention. erasures are in key order.
func (v versionPlan) checkRetentions(ctx context.Context, erasures []*write) error {
	prefix := strings.ToValidUTF8(findCommonPrefix(erasures), "")
	var protected []*write
	addedBytes := uint64(0)
	for _, w := range erasures {
		addedBytes += retention.CountErasureBytes(w.key)
	}
	for start, hasMore := "", true; hasMore; {
		table, err := v.shards.router.ListRetentions(ctx, &retentionpb.RulesRequest{Prefix: prefix, Through: v.snapshot, Start: start, Limit: rulePageLimit})
		if err != nil {
			return err
		} else if err := retention.CheckErasureMemory(table, addedBytes); err != nil {
			return err
		}
		for _, rule := range table.Rules {
			if start = keyspace.GetSuccessor(rule.Prefix); rule.RequiredDurationMs == 0 {
				continue
			}
			for end := keyspace.NewPrefixRange(rule.Prefix).End; len(erasures) > 0 && erasures[0].key < end; erasures = erasures[1:] {
				if erasures[0].key >= rule.Prefix && erasures[0].version != keyspace.OwnVersion {
					protected = append(protected, erasures[0])
				}
			}
		}
		hasMore = len(table.Rules) == rulePageLimit
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(maxParallelVersionReads)
	for _, w := range protected {
		reads.Go(func() error {
			event, err := v.shards.findRetainedWrite(ctx, w.key, w.version, v.snapshot)
			if event != nil && !event.IsDelete && !event.IsErased {
				return errcode.New(errcode.PermissionDenied, "version %d of key %q cannot be erased, because an administrator has set a retention for it", w.version, w.key)
			}
			return err
		})
	}
	return reads.Wait()
}
