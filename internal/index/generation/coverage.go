package generation

import (
	"cmp"
	"slices"
)

// Interval is the versions From through Through, both included.
type Interval struct {
	From, Through uint64
}

// Coverage is a set of versions: ascending intervals that neither overlap nor touch.
type Coverage []Interval

// NewCoverage returns the union of intervals, and reuses their memory.
func NewCoverage(intervals []Interval) Coverage {
	slices.SortFunc(intervals, func(a, b Interval) int { return cmp.Compare(a.From, b.From) })
	coverage := intervals[:0]
	for _, next := range intervals {
		switch last := len(coverage) - 1; {
		case next.From > next.Through:
		case last >= 0 && next.From <= coverage[last].Through+1:
			coverage[last].Through = max(coverage[last].Through, next.Through)
		default:
			coverage = append(coverage, next)
		}
	}
	return coverage
}

// GetNewest returns the highest version in c, or 0 if c is empty.
func (c Coverage) GetNewest() uint64 {
	if len(c) == 0 {
		return 0
	}
	return c[len(c)-1].Through
}

// Intersect returns the versions that are in both c and other.
func (c Coverage) Intersect(other Coverage) Coverage {
	var common Coverage
	for len(c) > 0 && len(other) > 0 {
		if overlap := (Interval{max(c[0].From, other[0].From), min(c[0].Through, other[0].Through)}); overlap.From <= overlap.Through {
			common = append(common, overlap)
		}
		if c[0].Through < other[0].Through {
			c = c[1:]
		} else {
			other = other[1:]
		}
	}
	return common
}
