package feed

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestRangeIndexFindsExactlyTheOverlappingRoutes(t *testing.T) {
	keyGenerator := rapid.StringMatching(`[abc]{1,3}`)
	rangeGenerator := rapid.Custom(func(t *rapid.T) keyspace.Range {
		first, second := keyGenerator.Draw(t, "first"), keyGenerator.Draw(t, "second")
		return keyspace.Range{Start: min(first, second), End: max(first, second) + "a"}
	})
	rapid.Check(t, func(t *rapid.T) {
		var index rangeIndex
		var routes []*route
		for range 30 {
			position := min(rapid.IntRange(0, 5).Draw(t, "position"), len(routes))
			if position == len(routes) {
				routes = append(routes, &route{})
			}
			if index.setRanges(routes[position], keyspace.NewRangeSet(rapid.SliceOfN(rangeGenerator, 0, 4).Draw(t, "ranges")...)); len(routes[position].ranges) == 0 {
				routes = slices.Delete(routes, position, position+1)
			}
			span := rangeGenerator.Draw(t, "span")
			found := slices.Concat(index.findSegments(span)...)
			for _, route := range slices.Concat(routes, found) {
				if expected := slices.Contains(routes, route) && route.ranges.Overlaps(span); slices.Contains(found, route) != expected {
					t.Fatalf("the match of %v with %v is not %v", route.ranges, span, expected)
				}
			}
			if len(index.bounds) > 4*index.rangeCount {
				t.Fatalf("the index has %d bounds for %d ranges", len(index.bounds), index.rangeCount)
			}
		}
	})
}
