package retention

import (
	"cmp"
	"crypto/sha256"
	"math"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A page of an export ends after maxExportBytes of rows or of keys, or after maxQueryRowCount retained and other ones.
const maxExportBytes = 1 << 20

// IsCurrentVersion reports whether archived is no stored row, but has the original version of its key's current object.
func IsCurrentVersion(archived *retentionpb.ArchivedRow) bool { return len(archived.GetValue()) == 0 }

// exportArchive returns the retained rows of keyRange that follow startAfter of its first key, the versions of its
// objects at through, and the horizons above which the rows are complete.
func (r Reader) exportArchive(keyRange keyspace.Range, startAfter, through keyspace.Version) (*retentionpb.Result, error) {
	var rows []*retentionpb.ArchivedRow
	result, rowCount, byteCount := &retentionpb.Result{}, 0, 0
	addRow := func(archived *retentionpb.ArchivedRow) {
		rows, byteCount = append(rows, archived), byteCount+archived.SizeVT()
	}
	rowsErr := r.visitRows(store.RowSelection{Range: keyRange, StartAfter: startAfter, Through: r.AppliedVersion}, func(key string, next *row) string {
		if rowCount++; rowCount > maxQueryRowCount || byteCount >= maxExportBytes {
			result.NextStart, result.Version, keyRange.End = []byte(key), next.version-1, keyspace.GetSuccessor(key)
			return keyspace.MaxBound
		} else if next.version <= through {
			addRow(next.archiveRow(strings.Clone(key)))
			return ""
		} else if next.hasValueAt(through) {
			addRow(&retentionpb.ArchivedRow{Key: strings.Clone(key), Version: next.previous.Version})
		}
		return keyspace.GetSuccessor(key)
	})
	rowCount, byteCount = 0, 0
	completeKeys := keyspace.Range{Start: keyRange.Start, End: cmp.Or(string(result.NextStart), keyRange.End)}
	liveErr := r.Store.Scan(r.AppliedVersion, completeKeys, func(live object.Entry) string {
		if rowCount++; rowCount > maxQueryRowCount || byteCount >= maxExportBytes {
			result.NextStart, result.Version, keyRange.End = []byte(live.Key), 0, strings.Clone(live.Key)
			return keyspace.MaxBound
		}
		if version := live.GetOriginalVersion(); version <= through && r.Table.hasRetention(live.Key) {
			addRow(&retentionpb.ArchivedRow{Key: strings.Clone(live.Key), Version: version})
		}
		return ""
	})
	table := r.Table.copyHorizons(keyRange, Horizon{Version: r.AppliedVersion, TimeMs: r.NowMs})
	rows = slices.DeleteFunc(rows, func(archived *retentionpb.ArchivedRow) bool {
		if archived.Key >= keyRange.End || IsCurrentVersion(archived) {
			return archived.Key >= keyRange.End
		}
		decoded, _ := decodeArchivedRow(archived)
		return table.expireRow(archived.Key, &decoded, r.NowMs)
	})
	// This order does not depend on the bounds of the pages, so snapshots share their unchanged files.
	slices.SortStableFunc(rows, func(a, b *retentionpb.ArchivedRow) int { return strings.Compare(a.Key, b.Key) })
	result.Archive = &retentionpb.Archive{Rows: rows, Rules: table.rules.encodeRules(), Purges: table.purges.encodeRules(), TimeMs: r.NowMs, TimeJumps: table.ListTimeJumps()}
	return result, cmp.Or(rowsErr, liveErr)
}

func (t *Table) hasRetention(key string) bool {
	_, isRecorded := t.findRecordedPrefix(key, math.MaxUint64, false)
	return isRecorded
}

// copyHorizons returns a table with the retentions and purges of keyRange, as they apply at now. A removed retention has
// now as its horizon, which overrides those of the pages that were exported before its removal.
func (t *Table) copyHorizons(keyRange keyspace.Range, now Horizon) *Table {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	copied := &Table{jumps: t.jumps}
	copied.lastImport.Store(&retentionpb.Import{TimeJumps: t.GetImport().GetTimeJumps()})
	for matching := range t.rules.matchRange(keyRange) {
		current := *matching
		current.oldest, current.formerDurations, current.updateTimeMs = matching.getHorizon(now.TimeMs, t.getJumps()), nil, 0
		if current.durationMs == 0 {
			current.oldest = now
		}
		copied.rules = append(copied.rules, &current)
	}
	for purge := range t.purges.matchRange(keyRange) {
		copied.purges = append(copied.purges, &rule{prefix: purge.prefix, oldest: purge.oldest})
	}
	return copied
}

// MergeHorizons adds the rules, purges and time jumps of a page of an export to t.
func (t *Table) MergeHorizons(page *retentionpb.Archive) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for list, messages := range map[*ruleList][]*retentionpb.Rule{&t.rules: page.Rules, &t.purges: page.Purges} {
		for _, added := range decodeRules(messages) {
			merged := list.findOrAddRule(added.prefix)
			added.oldest.raiseTo(merged.oldest)
			*merged = *added
		}
	}
	t.jumps = t.jumps.MergeJumps(page.TimeJumps)
	t.hasRules.Store(len(t.rules) > 0)
}

// archiveRow reduces the descriptor of r to its header.
func (r *row) archiveRow(key string) *retentionpb.ArchivedRow {
	archived := *r
	archived.flags &^= flagErasureVersions
	if archived.previous.Descriptor = object.GetHeader(r.previous.Descriptor); r.flags&flagPreviousErased != 0 {
		archived.previous.Descriptor = r.buildErasedDescriptor()
	}
	return &retentionpb.ArchivedRow{Key: key, Version: r.version, Value: archived.appendValue(nil)}
}

func decodeArchivedRow(archived *retentionpb.ArchivedRow) (row, error) {
	return decodeRow(object.Entry{Key: archived.GetKey(), Version: archived.GetVersion(), Descriptor: archived.GetValue()})
}

// GetArchivedBody returns the size and digest of the value that a row replaced. The size is 0 if there is none.
func GetArchivedBody(archived *retentionpb.ArchivedRow) (size uint64, digest [sha256.Size]byte, err error) {
	if IsCurrentVersion(archived) {
		return 0, digest, nil
	}
	var header object.Descriptor
	decoded, err := decodeArchivedRow(archived)
	if decoded.previous.Exists() {
		err = header.DecodeHeader(decoded.previous.Descriptor)
	}
	return header.Size, header.SHA256, err
}

// MarkBodyErased records that the value which a row replaced became unreadable before a backup could read it.
func MarkBodyErased(archived *retentionpb.ArchivedRow) error {
	decoded, err := decodeArchivedRow(archived)
	decoded.flags |= flagPreviousErased
	archived.Value = decoded.archiveRow(archived.Key).Value
	return err
}

// ContainsVersion reports whether one of intervals has version.
func ContainsVersion(intervals []*retentionpb.VersionInterval, version keyspace.Version) bool {
	return slices.ContainsFunc(intervals, func(interval *retentionpb.VersionInterval) bool {
		return interval.First <= version && version <= interval.Last
	})
}

// RemoveVersions returns intervals without the versions in (after, before).
func RemoveVersions(intervals []*retentionpb.VersionInterval, after, before keyspace.Version) (remaining []*retentionpb.VersionInterval) {
	for _, interval := range intervals {
		for _, bounds := range [...][2]keyspace.Version{{0, after}, {before, math.MaxUint64}} {
			if first, last := max(interval.First, bounds[0]), min(interval.Last, bounds[1]); first <= last {
				remaining = append(remaining, &retentionpb.VersionInterval{First: first, Last: last})
			}
		}
	}
	return remaining
}
