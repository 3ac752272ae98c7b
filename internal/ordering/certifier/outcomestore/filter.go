package outcomestore

import "math/bits"

const (
	filterBitsPerKey = 16
	// filterBlockBytes is one cache line. A key sets one bit in each 8 bytes of one block.
	filterBlockBytes = 64
)

// filter is a blocked Bloom filter with a false positive rate near 0.1%. Keys are uniform hashes
// already. Its length is a multiple of filterBlockBytes.
type filter []byte

func newFilter(keyCount uint64) filter {
	const blockBits = 8 * filterBlockBytes
	return make(filter, (keyCount*filterBitsPerKey+blockBits-1)/blockBits*filterBlockBytes)
}

func (f filter) getBlock(key Key) *[filterBlockBytes]byte {
	index, _ := bits.Mul64(key.high, uint64(len(f)/filterBlockBytes))
	return (*[filterBlockBytes]byte)(f[index*filterBlockBytes:])
}

func (f filter) add(key Key) {
	block := f.getBlock(key)
	for offset, hash := uint64(0), key.low; offset < filterBlockBytes; offset, hash = offset+8, hash>>6 {
		block[offset+hash>>3&7] |= 1 << (hash & 7)
	}
}

func (f filter) mayContain(key Key) bool {
	if len(f) == 0 {
		return false
	}
	block := f.getBlock(key)
	for offset, hash := uint64(0), key.low; offset < filterBlockBytes; offset, hash = offset+8, hash>>6 {
		if block[offset+hash>>3&7]&(1<<(hash&7)) == 0 {
			return false
		}
	}
	return true
}
