package keyspace

// CoverageCounter counts, for each key, the added sets that contain it. The zero value is usable.
type CoverageCounter struct {
	// levels[index] has the keys of more than index sets.
	levels []RangeSet
}

// AddRanges raises the count of each key of ranges, to at most maxCount.
func (c *CoverageCounter) AddRanges(ranges RangeSet, maxCount int) {
	for index := 0; index < maxCount && len(ranges) > 0; index++ {
		if index == len(c.levels) {
			c.levels = append(c.levels, nil)
		}
		c.levels[index], ranges = c.levels[index].Union(ranges), c.levels[index].Intersect(ranges)
	}
}

// GetRanges returns the keys whose count is at least minCount, which is positive.
func (c *CoverageCounter) GetRanges(minCount int) RangeSet {
	if minCount > len(c.levels) {
		return nil
	}
	return c.levels[minCount-1]
}
