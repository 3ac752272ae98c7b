package bindings

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestVisitNamesOmitsOnlyASCIINamesWithoutLiterals(t *testing.T) {
	const keyCount = 20 * maxPackedCount
	loader := NewLoader(1)
	for index := range keyCount {
		name, isSpecial := map[int]string{100: "Q3 FOREcast", 1000: "Förecast"}[index]
		if !isSpecial {
			name = "note"
		}
		loader.Add(Binding{Key: fmt.Sprintf("%04d/%s", index, name), Version: 1})
	}
	// The first put repacks its page, and the second is appended after the filter was built.
	set := loader.Finish().Apply([]Change{{Binding: Binding{Key: "1500/a", Version: 2}}, {Binding: Binding{Key: "1500/forecast", Version: 2}}}, 2)
	var names []string
	filter := NameFilter{Literals: [][]byte{[]byte("forecast")}, Masks: []uint64{0}, ComputeSignature: func([]byte) uint64 { return 1 }}
	err := set.GetView(2, keyspace.FullRange).VisitNames(t.Context(), filter, func(_ Entry, name []byte) { names = append(names, string(name)) })
	if err != nil || len(names) > keyCount/4 {
		t.Errorf("%d of %d names were visited, with error %v; expected the filters to omit most", len(names), keyCount, err)
	}
	for _, expected := range []string{"Q3 FOREcast", "Förecast", "forecast"} {
		if !slices.Contains(names, expected) {
			t.Errorf("the name %q was not visited", expected)
		}
	}
}

func TestSignaturesAreComputedOnceAndSurviveRepacks(t *testing.T) {
	const roundCount, putsPerRound = 20, 50
	computedCount := 0
	filter := NameFilter{Literals: [][]byte{[]byte("ö")}, Masks: []uint64{1 << 7}, ComputeSignature: func(name []byte) uint64 {
		computedCount++
		return 1 << (name[len(name)-1] - '0')
	}}
	set := NewLoader(1).Finish()
	for round := range roundCount {
		var changes []Change
		version := uint64(round + 2)
		for index := range putsPerRound {
			changes = append(changes, Change{Binding: Binding{Key: fmt.Sprintf("%02d/%02d-ö%d", index, roundCount-round, (index+round)%10), Version: version}})
		}
		set = set.Apply(changes, version)
		visitedCount, keyCount := 0, (round+1)*putsPerRound
		err := set.GetView(version, keyspace.FullRange).VisitNames(t.Context(), filter, func(_ Entry, name []byte) {
			if visitedCount++; name[len(name)-1] != '7' {
				t.Errorf("the name %q was visited, although its signature lacks the mask", name)
			}
		})
		if err != nil || visitedCount != keyCount/10 || computedCount != keyCount {
			t.Fatalf("of %d names, %d were visited and %d signatures computed, with error %v; expected a tenth and all", keyCount, visitedCount, computedCount, err)
		}
	}
}
