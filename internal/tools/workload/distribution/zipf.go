package distribution

import (
	"math"
	"math/rand/v2"
)

// GetZipfWeights returns the unnormalized weight (rank+1)^-exponent of each rank below count.
func GetZipfWeights(count int, exponent float64) []float64 {
	weights := make([]float64, count)
	for rank := range weights {
		weights[rank] = math.Pow(float64(rank+1), -exponent)
	}
	return weights
}

// Zipf draws ranks in constant memory, by the rejection-inversion method of Hörmann and
// Derflinger. Unlike rand.Zipf, it accepts exponents below 1.
type Zipf struct {
	count, exponent   float64
	lowArea, highArea float64
	// acceptedDistance is the distance below a rank within which no rejection test is needed.
	acceptedDistance float64
}

// NewZipf returns a sampler of the ranks below count. exponent is positive and not 1.
func NewZipf(count int, exponent float64) *Zipf {
	z := &Zipf{count: float64(count), exponent: exponent}
	z.lowArea = z.getArea(1.5) - 1
	z.highArea = z.getArea(z.count + 0.5)
	z.acceptedDistance = 2 - z.invertArea(z.getArea(2.5)-math.Pow(2, -exponent))
	return z
}

// DrawRank returns a rank with probability proportional to (rank+1)^-exponent.
func (z *Zipf) DrawRank(random *rand.Rand) int {
	for {
		area := z.highArea + random.Float64()*(z.lowArea-z.highArea)
		position := z.invertArea(area)
		rank := min(max(math.Round(position), 1), z.count)
		if rank-position <= z.acceptedDistance || area >= z.getArea(rank+0.5)-math.Pow(rank, -z.exponent) {
			return int(rank) - 1
		}
	}
}

// getArea integrates x^-exponent from 1 to position.
func (z *Zipf) getArea(position float64) float64 {
	return math.Expm1((1-z.exponent)*math.Log(position)) / (1 - z.exponent)
}

func (z *Zipf) invertArea(area float64) float64 {
	return math.Exp(math.Log1p(area*(1-z.exponent)) / (1 - z.exponent))
}
