package keyspace

// CoverageCounter counts, for each key, the added sets that contain it. The zero value is usable. No method is safe for concurrent use.
type CoverageCounter struct {
	// parts count disjoint groups of the added sets. Each has more sets than the next one, so a range takes part in
	// a logarithmic number of merges.
	parts []coverageLevels
}

type coverageLevels struct {
	// levels[index] has the keys of more than index sets.
	levels             []RangeSet
	setCount, maxCount int
}

// AddRanges raises the count of each key of ranges, to at most maxCount.
func (c *CoverageCounter) AddRanges(ranges RangeSet, maxCount int) {
	if len(ranges) == 0 || maxCount <= 0 {
		return
	}
	c.parts = append(c.parts, coverageLevels{[]RangeSet{ranges}, 1, maxCount})
	for last := len(c.parts) - 1; last > 0 && c.parts[last-1].setCount <= c.parts[last].setCount; last-- {
		c.mergeLastPart()
	}
}

func (c *CoverageCounter) mergeLastPart() {
	added := c.parts[len(c.parts)-1]
	c.parts = c.parts[:len(c.parts)-1]
	total := &c.parts[len(c.parts)-1]
	total.setCount, total.maxCount = total.setCount+added.setCount, max(total.maxCount, added.maxCount)
	// Each level of added raises the count of its keys by 1.
	for _, ranges := range added.levels {
		for index := 0; index < total.maxCount && len(ranges) > 0; index++ {
			if index == len(total.levels) {
				total.levels = append(total.levels, nil)
			}
			total.levels[index], ranges = total.levels[index].Union(ranges), total.levels[index].Intersect(ranges)
		}
	}
}

// GetRanges returns the keys whose count is at least minCount, which is positive.
func (c *CoverageCounter) GetRanges(minCount int) RangeSet {
	for len(c.parts) > 1 {
		c.mergeLastPart()
	}
	if len(c.parts) == 0 || minCount > len(c.parts[0].levels) {
		return nil
	}
	return c.parts[0].levels[minCount-1]
}
