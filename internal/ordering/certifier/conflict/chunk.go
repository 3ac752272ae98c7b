package conflict

import "encoding/binary"

// A chunk holds the names that one commit wrote in one folder: the version, the offset of the
// folder's previous chunk, the number of names, the length of each name, and the names. With the
// lengths first, the cache misses on the names do not depend on each other.
const (
	chunkHeaderBytes = 4 + 4 + 1
	nameLengthBytes  = 2
	// maxGroupKeyCount keeps a chunk within one arena page.
	maxGroupKeyCount = 32
)

// chunk is a cursor over the names of a stored chunk.
type chunk struct {
	version, previous uint32
	nameCount         int
	lengths, names    []byte
}

// storeChunk stores keys without their first pathLength bytes, and returns the chunk's offset.
func storeChunk(chunks *arena, keys [][]byte, pathLength int, version, previous uint32) uint32 {
	size := chunkHeaderBytes
	for _, key := range keys {
		size += nameLengthBytes + len(key) - pathLength
	}
	offset := chunks.allocate(size)
	buffer := binary.LittleEndian.AppendUint32(chunks.getTail(offset)[:0], version)
	buffer = append(binary.LittleEndian.AppendUint32(buffer, previous), byte(len(keys)))
	for _, key := range keys {
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(key)-pathLength))
	}
	for _, key := range keys {
		buffer = append(buffer, key[pathLength:]...)
	}
	return offset
}

// loadChunk returns a chunk of version 0 for offset 0, the end of a list.
func loadChunk(chunks *arena, offset uint32) chunk {
	if offset == 0 {
		return chunk{}
	}
	stored := chunks.getTail(offset)
	nameCount := int(stored[8])
	return chunk{
		version: binary.LittleEndian.Uint32(stored), previous: binary.LittleEndian.Uint32(stored[4:]), nameCount: nameCount,
		lengths: stored[chunkHeaderBytes:], names: stored[chunkHeaderBytes+nameCount*nameLengthBytes:],
	}
}

// readName may be called nameCount times.
func (c *chunk) readName() []byte {
	length := binary.LittleEndian.Uint16(c.lengths)
	name := c.names[:length]
	c.lengths, c.names = c.lengths[nameLengthBytes:], c.names[length:]
	return name
}
