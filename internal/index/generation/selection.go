package generation

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/index/bindings"
)

// A search for coverage examines at least minProbedCount partial generations, and older ones until it has visited maxProbedKeyCount keys.
const (
	minProbedCount    = 3
	maxProbedKeyCount = 500_000
)

// listGenerations returns the generations whose range covers selector.Range, without retaining them. The highest Through
// is first, and then the latest publication. published is nil once the Catalog is closed.
// Callers probe the result outside the mutex, since that takes time in proportion to the range.
func (c *Catalog) listGenerations(selector Selector) (generations []*Generation, published <-chan struct{}) {
	c.mutex.Lock()
	generations = make([]*Generation, 0, len(c.histories[selector.getHistoryKey()]))
	for _, candidate := range slices.Backward(c.histories[selector.getHistoryKey()]) {
		if candidate.generation.Range.Covers(selector.Range) && !candidate.generation.LostRanges.Overlaps(selector.Range) {
			generations = append(generations, candidate.generation)
		}
	}
	if !c.isClosed {
		published = c.published
	}
	c.mutex.Unlock()
	slices.SortStableFunc(generations, func(a, b *Generation) int { return cmp.Compare(b.Through, a.Through) })
	return generations, published
}

// Acquire returns a retained generation that covers version, or for version 0 the one that covers
// the highest version. The caller releases it. It returns nil if there is none.
func (c *Catalog) Acquire(selector Selector, version uint64) *Generation {
	for {
		generations, _ := c.listGenerations(selector)
		selected := selectGeneration(generations, &bindings.Probe{Range: selector.Range}, version)
		if selected == nil {
			return nil
		}
		if retained := c.retainGeneration(selector, selected); retained != nil {
			return retained
		}
	}
}

func selectGeneration(generations []*Generation, probe *bindings.Probe, version uint64) (best *Generation) {
	for _, g := range generations {
		// A generation that ends at version answers without replaying changes.
		if version == 0 || g.Through == version {
			if !g.isPartial() || !probe.BindsAnyDocument(g.Bindings, g.Pending) {
				return g
			}
		} else if best == nil && g.Covers(version) {
			if interval, isFound := g.findInterval(probe); isFound && interval.From <= version {
				best = g
			}
		}
	}
	return best
}

// retainGeneration retains g, or a replacement that lacks no further document. It returns nil if neither is in the Catalog.
func (c *Catalog) retainGeneration(selector Selector, g *Generation) *Generation {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.findEntry(selector, g)
	if found == nil {
		return nil
	}
	current := found.generation
	if current != g && current.isPartial() && current.Pending.AndCardinality(g.Pending) != current.Pending.GetCardinality() {
		return nil
	}
	current.Retain()
	return current
}

// findEntry returns the entry of g or of its replacement, or nil.
func (c *Catalog) findEntry(selector Selector, g *Generation) *entry {
	for _, candidate := range slices.Backward(c.histories[selector.getHistoryKey()]) {
		if candidate.generation == g || candidate.generation.canReplace(g) {
			return candidate
		}
	}
	return nil
}

// WaitForCoverage returns the versions that the selected generations cover, once they reach
// minVersion, ctx ends or the Catalog closes. For minVersion 0 it does not wait.
func (c *Catalog) WaitForCoverage(ctx context.Context, selector Selector, minVersion uint64) Coverage {
	probe := &bindings.Probe{Range: selector.Range}
	var rejected map[*Generation]bool
	for {
		generations, published := c.listGenerations(selector)
		examined := map[*Generation]bool{}
		reachesMinVersion := func(g *Generation) (isFound bool) {
			if g.Through < minVersion {
				return false
			}
			if examined[g] = true; !rejected[g] {
				_, isFound = g.findInterval(probe)
			}
			return isFound
		}
		if minVersion == 0 || published == nil || ctx.Err() != nil || slices.ContainsFunc(generations, reachesMinVersion) {
			return computeCoverage(generations, probe)
		}
		rejected = examined
		select {
		case <-published:
		case <-ctx.Done():
		}
	}
}

// computeCoverage takes a result of listGenerations. It may omit versions of partial generations, but never the newest one.
func computeCoverage(generations []*Generation, probe *bindings.Probe) Coverage {
	var intervals []Interval
	for _, g := range generations {
		if !g.isPartial() {
			intervals = append(intervals, Interval{From: g.From, Through: g.Through})
		}
	}
	complete, hasNewest := NewCoverage(slices.Clone(intervals)), false
	probe.VisitedCount = 0
	for index, g := range generations {
		if !g.isPartial() || slices.ContainsFunc(complete, func(covered Interval) bool { return covered.From <= g.From && g.Through <= covered.Through }) {
			hasNewest = true
		} else if !hasNewest || index < minProbedCount || probe.VisitedCount < maxProbedKeyCount {
			if interval, isFound := g.findInterval(probe); isFound {
				intervals, hasNewest = append(intervals, interval), true
			}
		}
	}
	return NewCoverage(intervals)
}
