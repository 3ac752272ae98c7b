package conflict

const (
	arenaPageBits  = 16
	arenaPageBytes = 1 << arenaPageBits
)

// arena is an append-only allocator of byte strings that never move. Offset 0 is never allocated.
type arena struct {
	// pages are slices: indexing a pointer to an array first loads its first byte as a nil check,
	// which is a second cache miss.
	pages      [][]byte
	nextOffset uint32
}

// allocate returns the offset of size contiguous zero bytes. size is less than arenaPageBytes.
func (a *arena) allocate(size int) uint32 {
	if int(a.nextOffset)+size >= a.getSize() {
		a.nextOffset = max(uint32(a.getSize()), 1)
		a.pages = append(a.pages, make([]byte, arenaPageBytes))
	}
	offset := a.nextOffset
	a.nextOffset += uint32(size)
	return offset
}

// store copies data into the arena and returns its offset.
func (a *arena) store(data []byte) uint32 {
	offset := a.allocate(len(data))
	copy(a.getTail(offset), data)
	return offset
}

// getTail returns the bytes from offset to the end of its page.
func (a *arena) getTail(offset uint32) []byte {
	return a.pages[offset>>arenaPageBits][offset%arenaPageBytes:]
}

func (a *arena) getSize() int { return len(a.pages) * arenaPageBytes }
