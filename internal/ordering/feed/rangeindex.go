package feed

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// route is one filter of a subscriber.
type route struct {
	subscriber *subscriber
	// ranges is empty for one of fullRoutes.
	ranges     keyspace.RangeSet
	filterMask uint64
	isDeferred bool
}

func getFilterMask(filterIndex int) uint64 { return 1 << (filterIndex % 64) }

// rangeIndex finds the routes that overlap a key range, in logarithmic time. A change of one route sorts nothing.
type rangeIndex struct {
	// fullRoutes cover all keys, and are in no segment. Routing to them needs no spans.
	fullRoutes []*route
	// segments[i] has the routes that cover the keys from bounds[i] to bounds[i+1].
	bounds   []string
	segments [][]*route
	// rangeCount counts the ranges of the routes in segments.
	rangeCount int
}

// setRanges gives changed the keys in ranges. It searches only for the ranges that differ from its previous ones.
func (r *rangeIndex) setRanges(changed *route, ranges keyspace.RangeSet) {
	deleteRoute := func(routes []*route) []*route {
		return slices.DeleteFunc(routes, func(other *route) bool { return other == changed })
	}
	if r.fullRoutes = deleteRoute(r.fullRoutes); ranges.Covers(keyspace.FullRange) {
		r.fullRoutes, ranges = append(r.fullRoutes, changed), nil
	}
	added, removed := ranges.Subtract(changed.ranges), changed.ranges.Subtract(ranges)
	var missingBounds []string
	for _, keyRange := range slices.Concat(added, removed) {
		for _, bound := range [...]string{keyRange.Start, keyRange.End} {
			if _, isFound := slices.BinarySearch(r.bounds, bound); !isFound {
				missingBounds = append(missingBounds, bound)
			}
		}
	}
	slices.Sort(missingBounds)
	r.insertBounds(slices.Compact(missingBounds))
	r.updateSegments(removed, deleteRoute)
	r.updateSegments(added, func(routes []*route) []*route { return append(routes, changed) })
	// The ranges need two bounds each at most.
	if r.rangeCount, changed.ranges = r.rangeCount+len(ranges)-len(changed.ranges), ranges; len(r.bounds) > 4*r.rangeCount {
		r.mergeEqualSegments()
	}
}

// insertBounds splits the segments at newBounds, which ascend.
func (r *rangeIndex) insertBounds(newBounds []string) {
	unmovedCount := len(r.bounds)
	r.bounds, r.segments = append(r.bounds, newBounds...), append(r.segments, make([][]*route, len(newBounds))...)
	for lowerCount, bound := range slices.Backward(newBounds) {
		index, _ := slices.BinarySearch(r.bounds[:unmovedCount], bound)
		copy(r.bounds[index+lowerCount+1:], r.bounds[index:unmovedCount])
		copy(r.segments[index+lowerCount+1:], r.segments[index:unmovedCount])
		r.bounds[index+lowerCount], r.segments[index+lowerCount], unmovedCount = bound, nil, index
		if index > 0 {
			r.segments[index+lowerCount] = slices.Clone(r.segments[index-1])
		}
	}
}

func (r *rangeIndex) mergeEqualSegments() {
	var bounds []string
	var segments [][]*route
	var previous []*route
	for index, routes := range r.segments {
		if len(routes) != len(previous) || slices.ContainsFunc(routes, func(next *route) bool { return !slices.Contains(previous, next) }) {
			bounds, segments, previous = append(bounds, r.bounds[index]), append(segments, routes), routes
		}
	}
	r.bounds, r.segments = bounds, segments
}

func (r *rangeIndex) updateSegments(ranges keyspace.RangeSet, updateRoutes func([]*route) []*route) {
	for _, keyRange := range ranges {
		segments := r.findSegments(keyRange)
		for index := range segments {
			segments[index] = updateRoutes(segments[index])
		}
	}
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
