package distribution

import (
	"math"
	"testing"

	"pgregory.net/rapid"
)

// checkFrequencies runs a chi-squared test at five standard deviations.
func checkFrequencies(t *testing.T, weights []float64, drawIndex func() int) {
	t.Helper()
	const drawCount = 400_000
	counts := make([]float64, len(weights))
	for range drawCount {
		counts[drawIndex()]++
	}
	var totalWeight, chiSquared float64
	for _, weight := range weights {
		totalWeight += weight
	}
	for index, weight := range weights {
		if expected := drawCount * weight / totalWeight; expected > 0 {
			chiSquared += (counts[index] - expected) * (counts[index] - expected) / expected
		} else if counts[index] > 0 {
			t.Errorf("index %d has weight 0 and was drawn %g times", index, counts[index])
		}
	}
	degrees := float64(len(weights) - 1)
	if limit := degrees + 5*math.Sqrt(2*degrees); chiSquared > limit {
		t.Errorf("chi-squared is %.1f, expected at most %.1f", chiSquared, limit)
	}
}

func TestAliasTableFollowsWeights(t *testing.T) {
	for _, weights := range [][]float64{{1}, {0, 3, 0, 1, 0}, {1, 1, 1, 1}, GetZipfWeights(500, 0.8)} {
		table, sequence := NewAliasTable(weights), Sequence(1)
		checkFrequencies(t, weights, func() int { return table.DrawIndex(sequence.DrawBits()) })
	}
}

func TestZipfFollowsExponent(t *testing.T) {
	for _, count := range []int{1, 2, 500} {
		for _, exponent := range []float64{0.8, 0.99, 1.5} {
			zipf, random := NewZipf(count, exponent), NewRandom(1, 0)
			checkFrequencies(t, GetZipfWeights(count, exponent), func() int { return zipf.DrawRank(random) })
		}
	}
}

func TestPermutationIsBijective(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		count := rapid.IntRange(1, 2000).Draw(t, "count")
		permutation := NewPermutation(count, NewRandom(rapid.Uint64().Draw(t, "seed"), 0))
		isSeen := make([]bool, count)
		for rank := range count {
			index := permutation.GetIndex(rank)
			if isSeen[index] {
				t.Fatalf("index %d has two ranks", index)
			}
			isSeen[index] = true
		}
	})
}
