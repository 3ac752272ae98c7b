package feed

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// route is one filter of a subscriber.
type route struct {
	subscriber *subscriber
	ranges     keyspace.RangeSet
	filterMask uint64
	isDeferred bool
}

func getFilterMask(filterIndex int) uint64 { return 1 << (filterIndex % 64) }

// rangeIndex finds the routes that overlap a key range, in logarithmic time.
type rangeIndex struct {
	// fullRoutes cover all keys, and are in no segment. Routing to them needs no spans.
	fullRoutes []*route
	// segments[i] has the routes that cover the keys from bounds[i] to bounds[i+1].
	bounds   []string
	segments [][]*route
}

func newRangeIndex(routes []*route) *rangeIndex {
	index := &rangeIndex{}
	var partialRoutes []*route
	for _, route := range routes {
		if route.ranges.Covers(keyspace.FullRange) {
			index.fullRoutes = append(index.fullRoutes, route)
			continue
		}
		partialRoutes = append(partialRoutes, route)
		for _, keyRange := range route.ranges {
			index.bounds = append(index.bounds, keyRange.Start, keyRange.End)
		}
	}
	slices.Sort(index.bounds)
	index.bounds = slices.Compact(index.bounds)
	index.segments = make([][]*route, len(index.bounds))
	for _, route := range partialRoutes {
		for _, keyRange := range route.ranges {
			segments := index.findSegments(keyRange)
			for position := range segments {
				segments[position] = append(segments[position], route)
			}
		}
	}
	return index
}

// findSegments returns the segments that overlap keyRange, which is not empty.
func (r *rangeIndex) findSegments(keyRange keyspace.Range) [][]*route {
	first, isBound := slices.BinarySearch(r.bounds, keyRange.Start)
	if !isBound {
		first = max(first-1, 0)
	}
	end := first
	for end < len(r.bounds) && r.bounds[end] < keyRange.End {
		end++
	}
	return r.segments[first:end]
}
