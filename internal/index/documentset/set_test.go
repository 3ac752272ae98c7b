package documentset

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSetsEqualMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, stride := range []uint32{1, 7, GroupSize, 1 << 20, math.MaxUint32} {
		ids, expected, duplicateCount := make([]uint32, 5000), map[uint32]bool{}, 0
		for index := range ids {
			ids[index] = stride * random.Uint32N(4000)
			expected[ids[index]] = true
		}
		set := NewSet(0)
		set.AddIDs(ids, func(uint32) { duplicateCount++ })
		if set.GetCount() != uint64(len(expected)) || duplicateCount != len(ids)-len(expected) {
			t.Fatalf("stride %d: %d members and %d duplicates; expected %d members", stride, set.GetCount(), duplicateCount, len(expected))
		}
		subset, indexes := set.BuildSubset(ids[:300], ids[200:500]), map[int]bool{}
		for multiple := range uint32(4000) {
			id := stride * multiple
			index, isFound := subset.FindIndex(id)
			isSelected := slices.Equal(subset.SelectMembers(new([256]uint8), []uint32{ids[0], id}), []uint8{0, 1})
			if set.Contains(id) != expected[id] || isFound != slices.Contains(ids[:500], id) || isSelected != isFound {
				t.Fatalf("stride %d: the membership of id %d is wrong", stride, id)
			}
			if isFound && index < int(subset.GetCount()) {
				indexes[index] = true
			}
		}
		if len(indexes) != int(subset.GetCount()) {
			t.Fatalf("stride %d: %d distinct indexes for %d members", stride, len(indexes), subset.GetCount())
		}
	}
}
