package gateway

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// maxTombstoneReadCount is the number of folder tombstones above which a transaction depends on ranges of them.
const maxTombstoneReadCount = 3072

// maxSummaryPrefixCount bounds those ranges.
const maxSummaryPrefixCount = 256

// addTombstones inserts the tombstones of the recursive deletes and moves among writes into written, which is sorted.
func addTombstones(ctx context.Context, written []keyState, writes []write) []keyState {
	var tombstones []string
	for index := range writes {
		if w := &writes[index]; w.isRecursive && w.kind != writeCopy && !keyspace.IsHidden(w.key) {
			tombstones = append(tombstones, keyspace.FormatPrefixTombstone(w.key))
			// A token must not abort the transactions outside its prefix.
			scope := keyspace.GetTombstoneScope(w.key)
			if principal, _ := auth.GetPrincipal(ctx); !strings.HasPrefix(scope, principal.Prefix) {
				scope = keyspace.TruncateTombstoneScope(principal.Prefix)
				tombstones = append(tombstones, keyspace.FormatEpochTombstone(principal.CreationRevision))
			}
			tombstones = append(tombstones, keyspace.FolderTombstonePrefix+scope)
		}
	}
	for _, key := range sortDistinct(tombstones) {
		if index, isWritten := slices.BinarySearchFunc(written, key, func(state keyState, key string) int { return strings.Compare(state.key, key) }); !isWritten {
			written = slices.Insert(written, index, keyState{key: key, isWritten: true})
		}
	}
	return written
}

// listTombstoneReads returns the tombstones of the scopes around each key that the plan writes, and on which it
// depends as a range of one key. With includesAllPuts, it also does so for each key that gets a value.
func (p *planner) listTombstoneReads(scopes *tokenScopes, includesAllPuts bool) readSet {
	return listKeyTombstones(p.listGuardedKeys(includesAllPuts), scopes)
}

// listGuardedKeys returns the keys of listTombstoneReads.
func (p *planner) listGuardedKeys(includesAllPuts bool) (keys []string) {
	for _, readRange := range p.reads.ranges {
		if index, isKnown := p.findIndex(readRange.Start); isKnown && p.states[index].isWritten && readRange.End == keyspace.GetSuccessor(readRange.Start) {
			keys = append(keys, readRange.Start)
		}
	}
	for index := 0; includesAllPuts && index < len(p.states); index++ {
		if state := &p.states[index]; state.isWritten && state.exists() {
			keys = append(keys, state.key)
		}
	}
	return slices.DeleteFunc(keys, keyspace.IsHidden)
}

// listKeyTombstones returns the tombstones of the scopes around keys, which it may reorder.
func listKeyTombstones(keys []string, scopes *tokenScopes) readSet {
	if len(keys) == 0 {
		return readSet{}
	}
	if tombstones := listEnclosingTombstones(keys, scopes); tombstones != nil {
		return buildTombstoneReads(tombstones, nil, scopes)
	}
	prefixes := summarizeKeys(keys)
	if tombstones := listEnclosingTombstones(prefixes, scopes); tombstones != nil {
		return buildTombstoneReads(tombstones, prefixes, scopes)
	}
	return listCommonPrefixTombstones(keys, scopes)
}

// summarizeKeys returns at most maxSummaryPrefixCount sorted prefixes that cover keys, which it sorts.
func summarizeKeys(keys []string) []string {
	slices.Sort(keys)
	if keys = slices.Compact(slices.Clone(keys)); len(keys) <= maxSummaryPrefixCount {
		return keys
	}
	// The groups are split between the neighbors with the shortest common prefixes.
	commonLengths := make([]int, len(keys)-1)
	for index := range commonLengths {
		commonLengths[index] = keyspace.GetCommonPrefixLength(keys[index], keys[index+1])
	}
	minGroupLength := slices.Sorted(slices.Values(commonLengths))[maxSummaryPrefixCount-1]
	var prefixes []string
	firstIndex := 0
	for index, key := range keys {
		if index == len(commonLengths) || commonLengths[index] < minGroupLength {
			prefixes = append(prefixes, strings.ToValidUTF8(key[:keyspace.GetCommonPrefixLength(keys[firstIndex], key)], ""))
			firstIndex = index + 1
		}
	}
	slices.Sort(prefixes)
	return slices.Compact(prefixes)
}

// listCommonPrefixTombstones returns the tombstones around and under the common prefix of sortedKeys.
func listCommonPrefixTombstones(sortedKeys []string, scopes *tokenScopes) readSet {
	prefixes := []string{sortedKeys[0][:keyspace.GetCommonPrefixLength(sortedKeys[0], sortedKeys[len(sortedKeys)-1])]}
	return buildTombstoneReads(listEnclosingTombstones(prefixes, scopes), prefixes, scopes)
}

// buildTombstoneReads returns tombstones, the tombstones under prefixes, and those of later epochs.
func buildTombstoneReads(tombstones, prefixes []string, scopes *tokenScopes) readSet {
	reads := readSet{keys: tombstones}
	for _, prefix := range prefixes {
		reads.ranges = append(reads.ranges, keyspace.NewPrefixRange(keyspace.FolderTombstonePrefix+keyspace.TruncateTombstoneScope(prefix)))
	}
	reads.ranges = append(reads.ranges, scopes.laterEpochs)
	return reads
}

// listPrefixTombstones returns the tombstones of the prefixes of sortedKeys whose delete may write the folder tombstone
// of scope, or nil if they exceed maxTombstoneReadCount.
func listPrefixTombstones(sortedKeys []string, scope string) []string {
	tombstones, coveredPrefix := map[string]bool{}, ""
	for _, key := range sortedKeys {
		if !strings.HasPrefix(key, scope) || coveredPrefix != "" && strings.HasPrefix(key, coveredPrefix) {
			continue
		}
		for offset := range key[len(scope):] + "." {
			prefix := key[:len(scope)+offset]
			if len(keyspace.GetTombstoneScope(prefix)) > len(scope) {
				coveredPrefix = prefix
				break
			}
			tombstones[keyspace.FormatPrefixTombstone(prefix)] = true
			if len(keyspace.TruncateTombstoneScope(prefix)) < len(prefix) {
				// Every longer prefix has the same truncated tombstone.
				coveredPrefix = prefix
				break
			}
		}
		if len(tombstones) > maxTombstoneReadCount {
			return nil
		}
	}
	return slices.Collect(maps.Keys(tombstones))
}

// listEnclosingTombstones returns the tombstones of the scopes around keys, or nil if they exceed maxTombstoneReadCount.
func listEnclosingTombstones(keys []string, scopes *tokenScopes) []string {
	tombstones := map[string]bool{}
	for _, key := range keys {
		addAncestorTombstones(tombstones, key)
		if scopes.AddTombstones(tombstones, key); len(tombstones) > maxTombstoneReadCount {
			return nil
		}
	}
	return slices.Collect(maps.Keys(tombstones))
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

// tokenScopes has at least the scopes of the tokens that were created through revision.
type tokenScopes struct {
	*tokentable.Scopes
	revision uint64
	// laterEpochs covers the epoch tombstones of the tokens that this node does not know yet.
	laterEpochs keyspace.Range
}

func (g *Gateway) getTokenScopes() *tokenScopes {
	revision := g.config.TokenScopes.GetRevision()
	if latest := g.tokenScopes.Load(); latest != nil && latest.revision == revision {
		return latest
	}
	laterEpochs := keyspace.Range{Start: keyspace.FormatEpochTombstone(revision + 1), End: keyspace.NewPrefixRange(keyspace.EpochTombstonePrefix).End}
	result := &tokenScopes{Scopes: g.config.TokenScopes, revision: revision, laterEpochs: laterEpochs}
	g.tokenScopes.Store(result)
	return result
}
