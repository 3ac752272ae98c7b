package gateway

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// dependOnWrites implements CommitRequest.DependsOnWrites for a complete record. written is sorted.
// A key that is also written adds no byte to the record, so only the tombstones can make it too large.
func (a *commitAttempt) dependOnWrites(written []keyState, scopes *tokenScopes) {
	record := &a.record
	reads := readSet{keys: slices.Clone(record.ReadKeys), ranges: record.ReadRanges}
	for _, state := range written {
		if !isTombstoneKey(state.key) {
			reads.keys = append(reads.keys, state.key)
		}
		if state.exists() && !keyspace.IsHidden(state.key) {
			a.destinations = append(a.destinations, state.key)
		}
	}
	setDependencies := func(tombstones readSet) {
		record.ReadKeys = sortDistinct(slices.Concat(reads.keys, tombstones.keys))
		record.ReadRanges = keyspace.NewRangeSet(slices.Concat(reads.ranges, tombstones.ranges)...)
	}
	setDependencies(listKeyTombstones(a.destinations, scopes))
	if len(a.destinations) > 0 && len(certifier.AppendRecord(nil, record)) > keyspace.MaxRecordBytes {
		setDependencies(listCommonPrefixTombstones(a.destinations, scopes))
	}
}

// replaceTombstoneConflict reports a conflict on a tombstone of dependOnWrites as one on a range of one key.
// The key is empty if the record depends on all tombstones.
func (a *commitAttempt) replaceTombstoneConflict(response *quirev1.CommitResponse) {
	scope, isTombstone := strings.CutPrefix(a.outcome.ConflictKey+a.outcome.ConflictRange.Start, keyspace.FolderTombstonePrefix)
	if !isTombstone || len(a.destinations) == 0 {
		return
	}
	key := a.destinations[0]
	if a.outcome.ConflictKey == "" && !keyspace.IsHidden(scope) {
		key = strings.ToValidUTF8(scope, "")
	} else if index, _ := slices.BinarySearch(a.destinations, scope); index < len(a.destinations) {
		key = a.destinations[index]
	}
	response.ConflictKey, response.Contention = "", nil
	response.ConflictRange = &quirev1.KeyRange{Start: []byte(key), End: []byte(keyspace.GetSuccessor(key))}
}

func isTombstoneKey(key string) bool {
	return strings.HasPrefix(key, keyspace.FolderTombstonePrefix) || strings.HasPrefix(key, keyspace.PrefixTombstonePrefix)
}

// hasUnreadWrite reports whether record needs a guard version, because its reads do not cover its writes.
func hasUnreadWrite(record *certifier.Record) bool {
	return slices.ContainsFunc(record.WriteKeys, func(key string) bool {
		_, isRead := slices.BinarySearch(record.ReadKeys, key)
		return !isRead && !keyspace.RangeSet(record.ReadRanges).Contains(key) && !isTombstoneKey(key)
	})
}
