package gateway

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// maxTombstoneReadCount is the number of folder tombstones above which a transaction depends on one range of them.
const maxTombstoneReadCount = 3072

// addTombstones inserts the tombstones of the recursive deletes and moves among writes into written, which is sorted.
func addTombstones(ctx context.Context, written []keyState, writes []write) []keyState {
	var tombstones []string
	for index := range writes {
		if w := &writes[index]; w.isRecursive && w.kind != writeCopy && !keyspace.IsHidden(w.key) {
			tombstones = append(tombstones, keyspace.FormatPrefixTombstone(w.key))
			// A token must not abort the transactions outside its prefix.
			scope := keyspace.GetTombstoneScope(w.key)
			if principal, _ := auth.GetPrincipal(ctx); strings.HasPrefix(scope, principal.Prefix) {
				tombstones = append(tombstones, keyspace.FolderTombstonePrefix+scope)
			}
		}
	}
	for _, key := range sortDistinct(tombstones) {
		if index, isWritten := slices.BinarySearchFunc(written, key, func(state keyState, key string) int { return strings.Compare(state.key, key) }); !isWritten {
			written = slices.Insert(written, index, keyState{key: key, isWritten: true})
		}
	}
	return written
}

// dependOnTombstones adds the tombstones of the folders above each key that the plan writes, and on which it
// depends as a range of one key.
func (p *planner) dependOnTombstones() {
	tombstones, commonPrefix := map[string]bool{}, ""
	for _, readRange := range p.reads.ranges {
		key := readRange.Start
		if index, isKnown := p.findIndex(key); !isKnown || !p.states[index].isWritten ||
			readRange.End != keyspace.GetSuccessor(key) || keyspace.IsHidden(key) {
			continue
		}
		if len(tombstones) == 0 {
			commonPrefix = key
		}
		commonPrefix = key[:keyspace.GetCommonPrefixLength(commonPrefix, key)]
		if len(tombstones) <= maxTombstoneReadCount {
			addAncestorTombstones(tombstones, key)
		}
	}
	if len(tombstones) > maxTombstoneReadCount {
		clear(tombstones)
		addAncestorTombstones(tombstones, commonPrefix)
		p.reads.ranges = append(p.reads.ranges, keyspace.NewPrefixRange(keyspace.FormatFolderTombstone(commonPrefix)))
	}
	p.reads.keys = slices.AppendSeq(p.reads.keys, maps.Keys(tombstones))
}

func addAncestorTombstones(tombstones map[string]bool, key string) {
	tombstone := keyspace.FolderTombstonePrefix + keyspace.GetTombstoneScope(key)
	for !tombstones[tombstone] {
		tombstones[tombstone] = true
		if scope := tombstone[len(keyspace.FolderTombstonePrefix):]; scope != "" {
			parentScope := keyspace.GetTombstoneScope(scope[:len(scope)-1])
			tombstone = tombstone[:len(keyspace.FolderTombstonePrefix)+len(parentScope)]
		}
	}
}
