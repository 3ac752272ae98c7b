package bindings

import (
	"maps"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestClippedSetAndItsSourceAdvanceIndependently(t *testing.T) {
	for seed := range uint64(20) {
		source := newGenerator(seed)
		original := NewLoader(selectCache(seed), 1).Finish().Apply(source.generateCommit(keyspace.Range{}, 1<<(seed%13)), source.version)
		keyRange, derived := source.drawRange(), newGenerator(seed+100)
		derived.version, derived.state = source.version, maps.Clone(source.state)
		maps.DeleteFunc(derived.state, func(key string, _ Binding) bool { return !keyRange.Contains(key) })
		clipped := original.Clip(keyRange)
		for range 3 {
			original = original.Apply(source.generateCommit(source.drawRange(), 200), source.version)
			checkView(t, clipped, derived.version, keyspace.FullRange, derived.state)
			clipped = clipped.Apply(derived.generateCommit(derived.drawRange(), 200), derived.version)
			checkView(t, original, source.version, keyspace.FullRange, source.state)
		}
	}
}
