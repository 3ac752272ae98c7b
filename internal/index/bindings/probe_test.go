package bindings

import (
	"math/rand/v2"
	"testing"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestProbeMatchesAScanOfEachVersion(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	probe := Probe{Range: keyspace.Range{Start: "c", End: "h"}}
	set, through := NewLoader(nil, 1).Finish(), uint64(1)
	for range 2000 {
		changes := make([]Change, random.IntN(6))
		for index := range changes {
			through++
			changes[index] = Change{Binding: Binding{Key: string(rune('a' + random.IntN(9))), Version: through, Document: random.Uint32N(12)}, IsDelete: random.IntN(4) == 0}
		}
		set = set.Apply(changes, through)
		documents := roaring.BitmapOf(1+random.Uint32N(11), 1+random.Uint32N(11))
		expected, _ := set.GetInterval()
		for version := expected; version <= through; version++ {
			if set.GetView(version, probe.Range).BuildDocumentBitmap().Intersects(documents) {
				expected = version + 1
			}
		}
		if actual, isFound := probe.FindUnboundVersion(set, documents); isFound != (expected <= through) || isFound && actual != expected {
			t.Fatalf("FindUnboundVersion through %d returned %d and %t, expected version %d", through, actual, isFound, expected)
		}
	}
}
