package bindings

import (
	"fmt"
	"runtime"
	"testing"
	"weak"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestOverlayKeepsOnlyTheLeavesOfItsScope(t *testing.T) {
	const keyCount = 20_000
	var outsideLeaves []weak.Pointer[node]
	buildView := func() *View {
		loader := NewLoader(nil, 1)
		for number := range keyCount {
			loader.Add(Binding{Key: fmt.Sprintf("%05d", number), Version: 1})
		}
		set := loader.Finish()
		leaves := set.GetView(1, keyspace.FullRange).listLeaves()
		outsideLeaves = append(outsideLeaves, weak.Make(leaves[0]), weak.Make(leaves[len(leaves)-1]))
		return set.GetView(1, keyspace.NewPrefixRange("10"))
	}
	overlay := buildView().BuildTable(func() {}).DeriveOverlay(buildView())
	runtime.GC()
	for index, leaf := range outsideLeaves {
		if leaf.Value() != nil {
			t.Errorf("leaf %d outside the scope is still reachable", index)
		}
	}
	if rowCount := len(overlay.RebuildTable(func() {}).table.rows); rowCount != 1000 {
		t.Errorf("the table has %d rows, expected 1000", rowCount)
	}
}
