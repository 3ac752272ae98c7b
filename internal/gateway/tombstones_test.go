package gateway

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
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
