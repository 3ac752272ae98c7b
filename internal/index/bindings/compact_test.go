package bindings

import (
	"maps"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestCompactionFreesMemoryAndKeepsEveryVersion(t *testing.T) {
	var freedBytes int64
	for seed := range uint64(13) {
		g, set := newGenerator(seed), NewLoader(1).Finish().Compact(1)
		for range 4 {
			previousVersion, previousState := set.through, maps.Clone(g.state)
			applied := set.Apply(g.generateCommit(g.drawRange(), 1<<seed), g.version)
			set = applied.Compact(g.random.Int64N(applied.GetTreeBytes() / 4))
			freedBytes += applied.GetTreeBytes() - set.GetTreeBytes()
			checkView(t, set, previousVersion, g.drawRange(), previousState)
			checkView(t, set, g.version, keyspace.FullRange, g.state)
		}
	}
	if freedBytes <= 0 {
		t.Errorf("the compactions freed %d bytes, expected a positive number", freedBytes)
	}
}
