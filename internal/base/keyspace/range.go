package keyspace

import (
	"fmt"
	"slices"
	"sort"
	"strings"
)

// MaxBound is above every key.
const MaxBound = "\xff"

// Range is the half-open interval [Start, End) of keys.
type Range struct {
	Start, End string
}

// FullRange contains every key, hidden or not.
var FullRange = Range{End: MaxBound}

// NewPrefixRange returns the range of all keys that start with prefix, which must be valid.
// The empty prefix selects no hidden key.
func NewPrefixRange(prefix string) Range {
	if prefix == "" {
		return Range{End: hiddenStart}
	}
	end := []byte(prefix)
	end[len(end)-1]++
	return Range{Start: prefix, End: string(end)}
}

// IsEmpty reports whether r contains no byte string.
func (r Range) IsEmpty() bool { return r.Start >= r.End }

// Contains reports whether key lies in r.
func (r Range) Contains(key string) bool { return r.Start <= key && key < r.End }

// Covers reports whether other lies wholly in r.
func (r Range) Covers(other Range) bool { return r.Start <= other.Start && other.End <= r.End }

// Overlaps reports whether r and other share a byte string.
func (r Range) Overlaps(other Range) bool { return !r.Intersect(other).IsEmpty() }

// Intersect returns the part of r that lies in other. It may be empty.
func (r Range) Intersect(other Range) Range {
	return Range{Start: max(r.Start, other.Start), End: min(r.End, other.End)}
}

func (r Range) String() string { return fmt.Sprintf("[%q, %q)", r.Start, r.End) }

// RangeSet is a sorted list of non-empty ranges that neither overlap nor touch. It is immutable.
type RangeSet []Range

// NewRangeSet returns the union of ranges.
func NewRangeSet(ranges ...Range) RangeSet {
	sorted := slices.Clone(ranges)
	slices.SortFunc(sorted, func(a, b Range) int { return strings.Compare(a.Start, b.Start) })
	return coalesceRanges(sorted)
}

// coalesceRanges returns the union of ranges that are sorted by Start, in their array.
func coalesceRanges(sorted []Range) RangeSet {
	set := sorted[:0]
	for _, next := range sorted {
		switch last := len(set) - 1; {
		case next.IsEmpty():
		case last >= 0 && next.Start <= set[last].End:
			set[last].End = max(set[last].End, next.End)
		default:
			set = append(set, next)
		}
	}
	return set
}

// IsEqual reports whether s and other have the same ranges, in constant time if they share their memory.
func (s RangeSet) IsEqual(other RangeSet) bool {
	return len(s) == len(other) && (len(s) == 0 || &s[0] == &other[0] || slices.Equal(s, other))
}

// findFirstEndingAfter returns the index of the first range whose End is above key.
func (s RangeSet) findFirstEndingAfter(key string) int {
	return sort.Search(len(s), func(index int) bool { return s[index].End > key })
}

// skipBelow returns the ranges whose End is above key. It is fast if it skips few.
func (s RangeSet) skipBelow(key string) RangeSet {
	count := 1
	for count < len(s) && s[count-1].End <= key {
		count *= 2
	}
	return s[s[:min(count, len(s))].findFirstEndingAfter(key):]
}

// Contains reports whether key lies in a range of s.
func (s RangeSet) Contains(key string) bool {
	index := s.findFirstEndingAfter(key)
	return index < len(s) && s[index].Start <= key
}

// Covers reports whether r lies wholly in s.
func (s RangeSet) Covers(r Range) bool {
	index := s.findFirstEndingAfter(r.Start)
	return r.IsEmpty() || index < len(s) && s[index].Covers(r)
}

// Overlaps reports whether r and s share a byte string.
func (s RangeSet) Overlaps(r Range) bool {
	index := s.findFirstEndingAfter(r.Start)
	return index < len(s) && s[index].Overlaps(r)
}

// Union returns the byte strings that are in s or in other.
func (s RangeSet) Union(other RangeSet) RangeSet {
	sorted := slices.Grow([]Range(nil), len(s)+len(other))
	for len(s) > 0 && len(other) > 0 {
		if other[0].Start < s[0].Start {
			s, other = other, s
		}
		sorted, s = append(sorted, s[0]), s[1:]
	}
	return coalesceRanges(append(append(sorted, s...), other...))
}

// CoversSet reports whether other lies wholly in s.
func (s RangeSet) CoversSet(other RangeSet) bool {
	return !slices.ContainsFunc(other, func(r Range) bool { return !s.Covers(r) })
}

// GetEnvelope returns the smallest range that covers s.
func (s RangeSet) GetEnvelope() Range {
	if len(s) == 0 {
		return Range{}
	}
	return Range{Start: s[0].Start, End: s[len(s)-1].End}
}

// Intersect returns the byte strings that are in both s and other.
func (s RangeSet) Intersect(other RangeSet) RangeSet {
	return s.Subtract(s.Subtract(other))
}

// Subtract returns the byte strings that are in s and not in other.
func (s RangeSet) Subtract(other RangeSet) RangeSet {
	if s.IsEqual(other) {
		return nil
	} else if len(other) == 0 {
		return slices.Clip(s)
	}
	var difference RangeSet
	for _, remainder := range s {
		other = other.skipBelow(remainder.Start)
		for _, hole := range other {
			if hole.Start >= remainder.End {
				break
			}
			if remainder.Start < hole.Start {
				difference = append(difference, Range{Start: remainder.Start, End: hole.Start})
			}
			remainder.Start = hole.End
		}
		if !remainder.IsEmpty() {
			difference = append(difference, remainder)
		}
	}
	return difference
}
