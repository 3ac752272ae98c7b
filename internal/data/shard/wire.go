package shard

import (
	"encoding/binary"
	"strings"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// entriesFormatVersion is the first byte of packed entries.
const entriesFormatVersion = 1

// encodeEntries packs entries into one allocation, with prefix-compressed keys.
func encodeEntries(entries []object.Entry) []byte {
	keyBytes, descriptorBytes := 0, 0
	for _, entry := range entries {
		keyBytes += len(entry.Key)
		descriptorBytes += len(entry.Descriptor)
	}
	buffer := make([]byte, 0, keyBytes+descriptorBytes+binary.MaxVarintLen64*(len(entries)+1))
	buffer = binary.AppendUvarint(append(buffer, entriesFormatVersion), uint64(len(entries)))
	buffer = binary.AppendUvarint(buffer, uint64(keyBytes))
	previous := ""
	for _, entry := range entries {
		buffer = binary.AppendUvarint(codec.AppendKey(buffer, previous, entry.Key), entry.Version)
		buffer = codec.AppendBytes(buffer, entry.Descriptor)
		previous = entry.Key
	}
	return buffer
}

// decodeEntries parses packed entries. Their descriptors alias encoded, and their keys share one allocation.
func decodeEntries(encoded []byte) ([]object.Entry, error) {
	reader := codec.NewReader(encoded)
	if reader.ReadUint8() != entriesFormatVersion {
		return nil, codec.ErrMalformed
	}
	entries := make([]object.Entry, reader.ReadCount())
	var keys strings.Builder
	keys.Grow(int(min(reader.ReadUvarint(), uint64(len(entries))*keyspace.MaxKeyBytes)))
	var keyBuffer [keyspace.MaxKeyBytes + 1]byte
	key := keyBuffer[:0]
	for index := range entries {
		key = reader.ReadKey(key)
		offset := keys.Len()
		keys.Write(key)
		entries[index] = object.Entry{Key: keys.String()[offset:], Version: reader.ReadUvarint()}
		if descriptor := reader.ReadBytes(); len(descriptor) > 0 {
			entries[index].Descriptor = descriptor
		}
	}
	return entries, reader.Finish()
}
