package storetest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// keySegments yield keys that are prefixes of each other, contain zero bytes, and lie on both sides
// of the delimiter.
var keySegments = []string{"a", "a", "b", "c", "/", "/", "\x00", "0", "é"}

// Generator draws keys, ranges and commits from a small key space.
type Generator struct {
	*rand.Rand
}

// NewGenerator returns the Generator of seed.
func NewGenerator(seed uint64) Generator { return Generator{rand.New(rand.NewPCG(seed, 0))} }

// DrawKey returns a key of one to four segments.
func (g Generator) DrawKey() string {
	key := ""
	for range 1 + g.IntN(4) {
		key += keySegments[g.IntN(len(keySegments))]
	}
	return key
}

// DrawRange returns a range that is not empty.
func (g Generator) DrawRange() keyspace.Range {
	switch a, b := g.DrawKey(), g.DrawKey(); g.IntN(6) {
	case 0:
		return keyspace.FullRange
	case 1:
		return keyspace.NewPrefixRange(a)
	default:
		return keyspace.Range{Start: min(a, b), End: keyspace.GetSuccessor(max(a, b))}
	}
}

// DrawVersion returns a version in [low, high], and high itself half of the time.
func (g Generator) DrawVersion(low, high keyspace.Version) keyspace.Version {
	if g.IntN(2) == 0 {
		return high
	}
	return low + g.Uint64N(high-low+1)
}

// DrawCommit returns a commit of up to 12 mutations, mostly deletes. Each descriptor is unique.
func (g Generator) DrawCommit(version keyspace.Version) object.Commit {
	keys := make([]string, 1+g.IntN(12))
	for index := range keys {
		keys[index] = g.DrawKey()
	}
	slices.Sort(keys)
	commit := object.Commit{Version: version, TimeMs: version / 2, Fields: codec.AppendField(nil, object.TagPrincipal, fmt.Sprint(version))}
	for _, key := range slices.Compact(keys) {
		mutation := object.Mutation{Key: key}
		if g.IntN(5) < 2 {
			mutation.Descriptor = fmt.Appendf(nil, "%s@%d", key, version)
		}
		commit.Mutations = append(commit.Mutations, mutation)
	}
	return commit
}
