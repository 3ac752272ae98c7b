package gateway

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
)

func TestKeyDependsOnExactlyTheTombstonesOfItsPrefixes(t *testing.T) {
	random, fragments := rand.New(rand.NewPCG(1, 2)), []string{"a", "b", "/", "é", "𝄞", strings.Repeat("c", 330)}
	for range 500 {
		var builder strings.Builder
		for range 1 + random.IntN(40) {
			if fragment := fragments[random.IntN(len(fragments))]; builder.Len()+len(fragment) <= keyspace.MaxKeyBytes {
				builder.WriteString(fragment)
			}
		}
		key, dependencies, expected := builder.String(), map[string]bool{}, map[string]bool{}
		addAncestorTombstones(dependencies, key)
		for length := range key + "." {
			tombstone := keyspace.FolderTombstonePrefix + keyspace.GetTombstoneScope(key[:length])
			if err := keyspace.ValidatePrefix(tombstone); err != nil || !dependencies[tombstone] {
				t.Fatalf("tombstone %q is invalid (%v) or no dependency of key %q", tombstone, err, key)
			}
			expected[tombstone] = true
		}
		if len(dependencies) != len(expected) {
			t.Fatalf("key %q has %d dependencies, expected %d", key, len(dependencies), len(expected))
		}
	}
}

func TestWideCommitDependsOnNoUnrelatedTombstone(t *testing.T) {
	p := planner{reads: &readSet{}}
	p.writeKey("acme/release.manifest", value{body: &newBody{}})
	for index := range maxTombstoneReadCount {
		p.writeKey(fmt.Sprintf("acme/release/%d/file", index), value{body: &newBody{}})
	}
	reads := p.listTombstoneReads(&tokenScopes{Scopes: &tokentable.Scopes{}}, true)
	ranges := keyspace.NewRangeSet(reads.ranges...)
	hasDependency := func(prefix string) bool {
		tombstone := keyspace.FolderTombstonePrefix + keyspace.GetTombstoneScope(prefix)
		return ranges.Contains(tombstone) || slices.Contains(reads.keys, tombstone)
	}
	for _, state := range p.states {
		for length := range len(state.key) + 1 {
			if !hasDependency(state.key[:length]) {
				t.Fatalf("the commit does not depend on a delete of prefix %q", state.key[:length])
			}
		}
	}
	if hasDependency("acme/tmp/job/") {
		t.Error(`the commit depends on a delete of prefix "acme/tmp/job/"`)
	}
}

func TestPrefixTombstonesCoverTheirScope(t *testing.T) {
	random, fragments := rand.New(rand.NewPCG(3, 4)), []string{"a", "b", "/", "é", "𝄞", strings.Repeat("c", 330)}
	for range 20 {
		keys := make([]string, 3)
		for range 90 {
			if key, fragment := &keys[random.IntN(len(keys))], fragments[random.IntN(len(fragments))]; len(*key)+len(fragment) <= keyspace.MaxKeyBytes {
				*key += fragment
			}
		}
		slices.Sort(keys)
		tombstonesByScope := map[string][]string{}
		for _, key := range keys {
			for length := range key + "." {
				scope := keyspace.GetTombstoneScope(key[:length])
				if tombstonesByScope[scope] == nil {
					tombstonesByScope[scope] = listPrefixTombstones(keys, scope)
				}
				if !slices.Contains(tombstonesByScope[scope], keyspace.FormatPrefixTombstone(key[:length])) {
					t.Fatalf("scope %q lacks the tombstone of prefix %q", scope, key[:length])
				}
			}
		}
	}
}
