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
	err := set.GetView(2, keyspace.FullRange).VisitNames(t.Context(), [][]byte{[]byte("forecast")}, func(_ Entry, name []byte) { names = append(names, string(name)) })
	if err != nil || len(names) > keyCount/4 {
		t.Errorf("%d of %d names were visited, with error %v; expected the filters to omit most", len(names), keyCount, err)
	}
	for _, expected := range []string{"Q3 FOREcast", "Förecast", "forecast"} {
		if !slices.Contains(names, expected) {
			t.Errorf("the name %q was not visited", expected)
		}
	}
}
