package keyspace

import (
	"math/rand/v2"
	"testing"
)

func TestCoverageCounterMatchesACountOfEachKey(t *testing.T) {
	const keyCount, maxCount = 60, 3
	getKey := func(index int) string { return string(rune('0' + index)) }
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		var counter CoverageCounter
		var expected [keyCount]int
		for range 30 {
			var ranges []Range
			for index := range keyCount {
				if random.IntN(12) == 0 {
					ranges, expected[index] = append(ranges, Range{Start: getKey(index), End: getKey(index + 1)}), min(maxCount, expected[index]+1)
				}
			}
			if counter.AddRanges(NewRangeSet(ranges...), maxCount); random.IntN(8) > 0 {
				continue
			}
			for index, count := range expected {
				if count > 0 && !counter.GetRanges(count).Contains(getKey(index)) || counter.GetRanges(count+1).Contains(getKey(index)) {
					t.Fatalf("seed %d: key %d has another count than the expected %d", seed, index, count)
				}
			}
		}
	}
}
