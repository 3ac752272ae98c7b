package object

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// EncodeChunkIDs encodes each id as its difference from the previous one. A gateway numbers its chunks
// consecutively, so an ascending list takes about 2 bytes per id.
func EncodeChunkIDs(ids []ChunkID) []byte {
	buffer, previous := make([]byte, 0, 3*len(ids)), ChunkID{}
	for _, id := range ids {
		// The subtractions may wrap around.
		buffer, previous = binary.AppendUvarint(binary.AppendUvarint(buffer, id.LeaseEpoch-previous.LeaseEpoch), id.Sequence-previous.Sequence), id
	}
	return buffer
}

// DecodeChunkIDs reverses EncodeChunkIDs.
func DecodeChunkIDs(encoded []byte) ([]ChunkID, error) {
	ids, reader := make([]ChunkID, 0, len(encoded)/2), codec.NewReader(encoded)
	for id := (ChunkID{}); len(reader.GetRemaining()) > 0; ids = append(ids, id) {
		id.LeaseEpoch += reader.ReadUvarint()
		if id.Sequence += reader.ReadUvarint(); reader.Err() != nil {
			return nil, reader.Err()
		}
	}
	return ids, nil
}
