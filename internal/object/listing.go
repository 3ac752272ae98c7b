package object

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/palisade-docs/quire/internal/codec"
	"github.com/palisade-docs/quire/internal/keyspace"
)

// A packed listing is a format version, the entry count and the total key length, and then each
// entry's prefix-compressed key, version and descriptor header. It is half the size of the same
// entries as messages, and needs no allocation per entry on either side.
const listingFormatVersion = 1

// PackListing encodes entries, without their inline bodies and chunk references.
func PackListing(entries []Entry) ([]byte, error) {
	const typicalEntryBytes = 96
	keyBytes := 0
	for _, entry := range entries {
		keyBytes += len(entry.Key)
	}
	packed := append(make([]byte, 0, (len(entries)+1)*typicalEntryBytes), listingFormatVersion)
	packed = binary.AppendUvarint(binary.AppendUvarint(packed, uint64(len(entries))), uint64(keyBytes))
	previous := ""
	var descriptor Descriptor
	for _, entry := range entries {
		reader := codec.NewReader(entry.Descriptor)
		if _, err := descriptor.readHeader(&reader); err != nil {
			return nil, err
		}
		packed = binary.AppendUvarint(codec.AppendKey(packed, previous, entry.Key), entry.Version)
		packed, previous = append(packed, entry.Descriptor[:len(entry.Descriptor)-len(reader.GetRemaining())]...), entry.Key
	}
	return packed, nil
}

// UnpackListing returns one item for each entry of packed. The keys share one allocation.
func UnpackListing[Item any](packed []byte, convert func(key string, version keyspace.Version, header Descriptor) Item) ([]Item, error) {
	reader := codec.NewReader(packed)
	if version := reader.ReadUint8(); version != listingFormatVersion {
		return nil, fmt.Errorf("listing has format version %d, expected %d: %w", version, listingFormatVersion, codec.ErrMalformed)
	}
	items := make([]Item, reader.ReadCount())
	var keys strings.Builder
	keys.Grow(int(min(reader.ReadUvarint(), uint64(len(items))*keyspace.MaxKeyBytes)))
	var keyBuffer [keyspace.MaxKeyBytes + 1]byte
	key := keyBuffer[:0]
	var header Descriptor
	for index := range items {
		key = reader.ReadKey(key)
		offset, version := keys.Len(), reader.ReadUvarint()
		keys.Write(key)
		if _, err := header.readHeader(&reader); err != nil {
			return nil, err
		}
		items[index] = convert(keys.String()[offset:], version, header)
	}
	return items, reader.Finish()
}
