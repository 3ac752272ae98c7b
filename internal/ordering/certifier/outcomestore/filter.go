package outcomestore

import "math/bits"

const (
	filterBitsPerKey = 16
	// filterBlockBytes is one cache line. A key sets one bit in each 8 bytes of one block.
	filterBlockBytes = 64
)

// filterBlock is a part of a blocked Bloom filter with a false positive rate near 0.1%. Keys are uniform hashes already.
type filterBlock [filterBlockBytes]byte

func computeFilterBytes(keyCount uint64) uint64 {
	const blockBits = 8 * filterBlockBytes
	return (keyCount*filterBitsPerKey + blockBits - 1) / blockBits * filterBlockBytes
}

// getFilterOffset returns the offset of the block of key in a filter of filterBytes. It ascends with the chosen ids.
func getFilterOffset(key Key, filterBytes uint64) uint64 {
	index, _ := bits.Mul64(key.high, filterBytes/filterBlockBytes)
	return index * filterBlockBytes
}

func (block *filterBlock) add(key Key) {
	for offset, hash := uint64(0), key.low; offset < filterBlockBytes; offset, hash = offset+8, hash>>6 {
		block[offset+hash>>3&7] |= 1 << (hash & 7)
	}
}

func (block *filterBlock) mayContain(key Key) bool {
	for offset, hash := uint64(0), key.low; offset < filterBlockBytes; offset, hash = offset+8, hash>>6 {
		if block[offset+hash>>3&7]&(1<<(hash&7)) == 0 {
			return false
		}
	}
	return true
}
