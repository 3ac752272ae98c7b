package distribution

import "math"

// AliasTable draws indexes in proportion to arbitrary weights, by Vose's alias method.
type AliasTable []aliasColumn

type aliasColumn struct {
	// threshold is the probability, scaled to 2^32, of the column's own index instead of alias.
	threshold uint32
	alias     uint32
}

// NewAliasTable returns the table of weights, which are non-negative with a positive sum.
// An index with weight 0 is never drawn.
func NewAliasTable(weights []float64) AliasTable {
	total, heaviest := 0.0, 0
	for index, weight := range weights {
		total += weight
		if weight > weights[heaviest] {
			heaviest = index
		}
	}
	table := make(AliasTable, len(weights))
	scaled := make([]float64, len(weights))
	light, heavy := make([]uint32, 0, len(weights)), []uint32(nil)
	for index, weight := range weights {
		scaled[index] = weight * float64(len(weights)) / total
		// Columns that rounding leaves unpaired keep this value.
		table[index].alias = uint32(index)
		if weight == 0 {
			table[index].alias = uint32(heaviest)
		}
		if scaled[index] < 1 {
			light = append(light, uint32(index))
		} else {
			heavy = append(heavy, uint32(index))
		}
	}
	for len(light) > 0 && len(heavy) > 0 {
		recipient, donor := light[len(light)-1], heavy[len(heavy)-1]
		light = light[:len(light)-1]
		table[recipient] = aliasColumn{threshold: uint32(max(0, scaled[recipient]) * math.MaxUint32), alias: donor}
		scaled[donor] -= 1 - scaled[recipient]
		if scaled[donor] < 1 {
			heavy = heavy[:len(heavy)-1]
			light = append(light, donor)
		}
	}
	return table
}

// DrawIndex maps 64 uniform random bits to an index.
func (t AliasTable) DrawIndex(randomBits uint64) int {
	index := uint32((randomBits >> 32) * uint64(len(t)) >> 32)
	column := t[index]
	if uint32(randomBits) >= column.threshold {
		index = column.alias
	}
	return int(index)
}
