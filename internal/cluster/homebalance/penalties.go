package homebalance

import "slices"

// LevelCount is the number of penalty levels. At level k a node keeps about (1 - k/LevelCount)² of its homes.
const LevelCount = 5

// Penalties has nodeID*LevelCount + level for each node with a level above 0, in ascending order. It is immutable,
// and is the wire format.
type Penalties []uint64

// GetLevel returns a value below LevelCount.
func (p Penalties) GetLevel(nodeID uint64) uint64 {
	if index, _ := slices.BinarySearch(p, nodeID*LevelCount); index < len(p) && p[index]/LevelCount == nodeID {
		return p[index] % LevelCount
	}
	return 0
}

// ScaleScore returns the rendezvous score of a node after its penalty.
func (p Penalties) ScaleScore(nodeID, score uint64) uint64 {
	return score - score/LevelCount*p.GetLevel(nodeID)
}
