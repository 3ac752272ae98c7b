package bindings

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/glob"
)

// The trees have two levels of branches, and runs of changes empty, split and merge their leaves.
func TestOverlayEqualsItsView(t *testing.T) {
	const keyCount = 12_000
	pattern, _ := glob.Compile("**/n*")
	for seed, keyRange := range []keyspace.Range{keyspace.FullRange, {Start: "017/n3", End: "103/"}, keyspace.NewPrefixRange("05")} {
		random, set, version := rand.New(rand.NewPCG(uint64(seed), 0)), NewLoader(selectCache(uint64(seed)), 1).Finish(), uint64(1)
		appendRun := func(changes []Change, start, count int, isDelete bool) []Change {
			version++
			for number := start; number < start+count; number++ {
				binding := Binding{Key: fmt.Sprintf("%03d/n%02d", number/100, number%100), Version: version, Size: random.Uint64N(100), Document: random.Uint32N(keyCount)}
				changes = append(changes, Change{Binding: binding, IsDelete: isDelete})
			}
			return changes
		}
		set = set.Apply(appendRun(nil, 0, keyCount, false), 2)
		overlay := set.GetView(version, keyRange).BuildTable(func() {})
		for round := range 12 {
			var changes []Change
			for range 3 {
				changes = appendRun(changes, random.IntN(keyCount), 1+random.IntN(200), random.IntN(2) == 0)
			}
			set = set.Apply(changes, version)
			view := set.GetView(version-random.Uint64N(3), keyRange)
			if overlay = overlay.DeriveOverlay(view); round%4 == 3 {
				overlay = overlay.RebuildTable(func() {})
			}
			var visited []Binding
			addEntry := func(entry Entry) bool {
				visited = append(visited, entry.GetBinding())
				return true
			}
			view.VisitEntries("", addEntry)
			expected := visited
			visited = nil
			overlay.GetAddedView().VisitEntries("", addEntry)
			err := overlay.VisitRowMatches(t.Context(), pattern, addEntry)
			slices.SortFunc(visited, func(a, b Binding) int { return strings.Compare(a.Key, b.Key) })
			if err != nil || !slices.Equal(visited, expected) {
				t.Fatalf("%s, round %d: the %d bindings of the overlay differ from the %d of the view; the error is %v", keyRange, round, len(visited), len(expected), err)
			}
			documents, expectedDocuments := overlay.BuildDocuments(), view.GetDocuments()
			lacksDocument := slices.ContainsFunc(expected, func(binding Binding) bool {
				return binding.Document != 0 && !documents.Documents.Contains(binding.Document)
			})
			if lacksDocument || documents.Documents.GetCount() != expectedDocuments.Documents.GetCount() || !maps.Equal(documents.ExtraCounts, expectedDocuments.ExtraCounts) {
				t.Fatalf("%s, round %d: the documents of the overlay differ from those of the view", keyRange, round)
			}
		}
	}
}
