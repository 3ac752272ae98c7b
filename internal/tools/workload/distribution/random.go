package distribution

import "math/rand/v2"

// DeriveSeed hashes seed and label into the seed of an independent sequence.
func DeriveSeed(seed, label uint64) uint64 {
	return mixBits(mixBits(seed) + label)
}

// mixBits is one step of SplitMix64.
func mixBits(value uint64) uint64 {
	value += 0x9e3779b97f4a7c15
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// NewRandom returns the generator of the sequence that seed and label name.
func NewRandom(seed, label uint64) *rand.Rand {
	return rand.New(rand.NewPCG(DeriveSeed(seed, label), mixBits(label)))
}

// Sequence is a SplitMix64 generator whose value is its state. It needs no allocation, so each
// generated name and body has its own.
type Sequence uint64

// DrawBits returns 64 uniform random bits.
func (s *Sequence) DrawBits() uint64 {
	bits := mixBits(uint64(*s))
	*s += 0x9e3779b97f4a7c15
	return bits
}

// DrawBelow returns a uniform integer in [0, limit), for a limit below 2^32.
func (s *Sequence) DrawBelow(limit int) int {
	return int((s.DrawBits() >> 32) * uint64(limit) >> 32)
}

// Permutation scatters ranks over indexes in constant memory, so that popular items are not
// neighbors in key order.
type Permutation struct {
	count, stride, offset uint64
}

// NewPermutation returns a permutation of the integers below count, for a count below 2^32.
func NewPermutation(count int, random *rand.Rand) Permutation {
	size := uint64(count)
	// A stride near the golden ratio of count spreads consecutive ranks most evenly.
	stride := uint64(float64(count) * (0.615 + 0.006*random.Float64()))
	for getGreatestCommonDivisor(stride, size) != 1 {
		stride++
	}
	return Permutation{count: size, stride: stride, offset: random.Uint64N(size)}
}

// GetIndex returns the index of rank.
func (p Permutation) GetIndex(rank int) int {
	return int((uint64(rank)*p.stride + p.offset) % p.count)
}

func getGreatestCommonDivisor(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
