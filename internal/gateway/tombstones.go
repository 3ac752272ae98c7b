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
			if principal, _ := auth.GetPrincipal(ctx); !strings.HasPrefix(scope, principal.Prefix) {
				scope = keyspace.TruncateTombstoneScope(principal.Prefix)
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
func (p *planner) listTombstoneReads(scopes *tokenScopes, includesAllPuts bool) (reads readSet) {
	tombstones, commonPrefix := map[string]bool{}, ""
	addKey := func(key string) {
		if keyspace.IsHidden(key) {
			return
		}
		if len(tombstones) == 0 {
			commonPrefix = key
		}
		commonPrefix = key[:keyspace.GetCommonPrefixLength(commonPrefix, key)]
		if len(tombstones) <= maxTombstoneReadCount {
			addAncestorTombstones(tombstones, key)
			scopes.addTombstones(tombstones, key)
		}
	}
	for _, readRange := range p.reads.ranges {
		if index, isKnown := p.findIndex(readRange.Start); isKnown && p.states[index].isWritten && readRange.End == keyspace.GetSuccessor(readRange.Start) {
			addKey(readRange.Start)
		}
	}
	for index := 0; includesAllPuts && index < len(p.states); index++ {
		if state := &p.states[index]; state.isWritten && state.exists() {
			addKey(state.key)
		}
	}
	if len(tombstones) > maxTombstoneReadCount {
		clear(tombstones)
		addKey(commonPrefix)
		reads.ranges = []keyspace.Range{keyspace.NewPrefixRange(keyspace.FormatFolderTombstone(commonPrefix))}
	}
	reads.keys = slices.Collect(maps.Keys(tombstones))
	return reads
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

// tokenScopes holds the token prefixes that are longer than their keyspace.GetTombstoneScope. The recursive
// deletes of such a token write the folder tombstone of its prefix. It is immutable.
type tokenScopes struct {
	// The epochs are those of the view's map and of Config.GetTokens, which may be ahead of it.
	mapEpoch, tokenEpoch uint64
	scopes               map[string]bool
	// lengths holds the distinct lengths of scopes.
	lengths []int
}

func (s *tokenScopes) addTombstones(tombstones map[string]bool, key string) {
	for _, length := range s.lengths {
		if length <= len(key) && s.scopes[key[:length]] {
			tombstones[keyspace.FolderTombstonePrefix+key[:length]] = true
		}
	}
}

func (g *Gateway) getTokenScopes() *tokenScopes {
	clusterMap := g.config.View.GetState().Map
	tokenEpoch, tokens := g.config.GetTokens()
	if latest := g.tokenScopes.Load(); latest != nil && latest.mapEpoch == clusterMap.Epoch && latest.tokenEpoch == tokenEpoch {
		return latest
	}
	result := &tokenScopes{mapEpoch: clusterMap.Epoch, tokenEpoch: tokenEpoch, scopes: map[string]bool{}}
	for _, token := range slices.Concat(tokens, clusterMap.AccessTokens, clusterMap.FormerTokens) {
		if scope := keyspace.TruncateTombstoneScope(token.Prefix); scope != keyspace.GetTombstoneScope(scope) {
			if result.scopes[scope] = true; !slices.Contains(result.lengths, len(scope)) {
				result.lengths = append(result.lengths, len(scope))
			}
		}
	}
	g.tokenScopes.Store(result)
	return result
}
