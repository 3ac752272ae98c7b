package statistics

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

const maxTrackedNameCount = 256

// conflictSummary is a Misra-Gries summary of the conflicts by name. A count is too low by at most
// 1/257 of all additions. The zero value is empty.
type conflictSummary struct {
	// counts has pointers because assigning to an element would also replace its key.
	counts map[string]*uint32
}

// addConflicts does not retain name. Its amortized time is constant for each conflict.
func (s *conflictSummary) addConflicts(name string, count uint32) {
	if tracked := s.counts[name]; tracked != nil {
		*tracked += count
		return
	}
	if s.counts == nil {
		s.counts = map[string]*uint32{}
	}
	s.counts[strings.Clone(name)] = new(count)
	if len(s.counts) <= maxTrackedNameCount {
		return
	}
	decrement := count
	for _, tracked := range s.counts {
		decrement = min(decrement, *tracked)
	}
	maps.DeleteFunc(s.counts, func(_ string, tracked *uint32) bool {
		*tracked -= decrement
		return *tracked == 0
	})
}

// listTopNames returns at most limit names, in descending order of count.
func (s *conflictSummary) listTopNames(limit int) []string {
	names := slices.SortedFunc(maps.Keys(s.counts), func(a, b string) int {
		return cmp.Or(cmp.Compare(*s.counts[b], *s.counts[a]), strings.Compare(a, b))
	})
	return names[:min(len(names), limit)]
}
