package object

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A packed listing is a format version, the entry count and the total key length, and then each
// entry's prefix-compressed key, version and descriptor header. It is half the size of the same
// entries as messages, and needs no allocation per entry on either side. A version is a zigzag
// difference from the previous one, or from 0 if the key shares no prefix.
const listingFormatVersion = 3

// maxPooledPackerBytes bounds the buffer of a pooled ListingPacker.
const maxPooledPackerBytes = 1 << 20

var packerPool = sync.Pool{New: func() any { return new(ListingPacker) }}

type listingHeader struct{ entryCount, keyBytes int }

// buildListing returns a packed listing of the encoded entries in parts, in one exact allocation.
func buildListing(header listingHeader, parts ...[]byte) []byte {
	var buffer [1 + 2*binary.MaxVarintLen64]byte
	encoded := binary.AppendUvarint(append(buffer[:0], listingFormatVersion), uint64(header.entryCount))
	encoded = binary.AppendUvarint(encoded, uint64(header.keyBytes))
	var all [3][]byte
	return bytes.Join(append(append(all[:0], encoded), parts...), nil)
}

// readListingHeader makes reader fail unless it is at the start of a packed listing.
func readListingHeader(reader *codec.Reader) listingHeader {
	if reader.ReadUint8() != listingFormatVersion {
		reader.Fail()
	}
	entryCount := reader.ReadCount()
	return listingHeader{entryCount, int(min(reader.ReadUvarint(), uint64(entryCount)*keyspace.MaxKeyBytes))}
}

// readKeyAndVersion reads the start of an entry, and overwrites previousKey.
func readKeyAndVersion(reader *codec.Reader, previousKey []byte, previousVersion keyspace.Version) ([]byte, keyspace.Version) {
	if encoded := reader.GetRemaining(); len(encoded) > 0 && encoded[0] == 0 {
		previousVersion = 0
	}
	key := reader.ReadKey(previousKey)
	zigzag := reader.ReadUvarint()
	return key, previousVersion + (zigzag>>1 ^ -(zigzag & 1))
}

// ListingPacker encodes entries, without their inline bodies and chunk references.
type ListingPacker struct {
	header          listingHeader
	entries         []byte
	previousKey     []byte
	previousVersion keyspace.Version
	err             error
}

// NewListingPacker returns an empty packer, on which the caller calls Finish once.
func NewListingPacker() *ListingPacker { return packerPool.Get().(*ListingPacker) }

// AddEntry appends entry, and retains no part of it.
func (p *ListingPacker) AddEntry(entry Entry) {
	reader := codec.NewReader(entry.Descriptor)
	if err := skipHeader(&reader); err != nil {
		p.err = err
	}
	if len(p.entries)+len(entry.Key)+len(entry.Descriptor) > cap(p.entries) {
		// append would grow a large page by a quarter, and so allocate five times its size in total.
		p.entries = slices.Grow(p.entries, len(p.entries))
	}
	sharedLength := keyspace.GetCommonPrefixLength(p.previousKey, entry.Key)
	p.previousKey = append(p.previousKey[:sharedLength], entry.Key[sharedLength:]...)
	packed := codec.AppendBytes(binary.AppendUvarint(p.entries, uint64(sharedLength)), entry.Key[sharedLength:])
	if sharedLength == 0 {
		p.previousVersion = 0
	}
	p.entries = append(binary.AppendVarint(packed, int64(entry.Version-p.previousVersion)), entry.Descriptor[:len(entry.Descriptor)-len(reader.GetRemaining())]...)
	p.previousVersion = entry.Version
	p.header.entryCount++
	p.header.keyBytes += len(entry.Key)
}

// Finish returns the packed listing, or nil if it has no entry. p must not be used afterwards.
func (p *ListingPacker) Finish() (packed []byte, err error) {
	if err = p.err; err == nil && p.header.entryCount > 0 {
		packed = buildListing(p.header, p.entries)
	}
	if cap(p.entries) <= maxPooledPackerBytes {
		*p = ListingPacker{entries: p.entries[:0], previousKey: p.previousKey[:0]}
		packerPool.Put(p)
	}
	return packed, err
}

// MeasureListing returns the entry count of packed and an upper bound on its unpacked size. Both are
// 0 for nil.
func MeasureListing(packed []byte) (entryCount, byteCount int) {
	reader := codec.NewReader(packed)
	header := readListingHeader(&reader)
	return header.entryCount, header.keyBytes + len(reader.GetRemaining())
}

// JoinListings returns the entries of first and then those of second. Either may be nil. The first
// key of a listing shares no prefix, so the entries need no decoding.
func JoinListings(first, second []byte) []byte {
	if len(first) == 0 {
		return second
	}
	if len(second) == 0 {
		return first
	}
	firstReader, secondReader := codec.NewReader(first), codec.NewReader(second)
	a, b := readListingHeader(&firstReader), readListingHeader(&secondReader)
	return buildListing(listingHeader{a.entryCount + b.entryCount, a.keyBytes + b.keyBytes}, firstReader.GetRemaining(), secondReader.GetRemaining())
}

// UnpackListing returns one item for each entry of packed. The keys share one allocation.
func UnpackListing[Item any](packed []byte, convert func(key string, version keyspace.Version, header Descriptor) Item) ([]Item, error) {
	reader := codec.NewReader(packed)
	listing := readListingHeader(&reader)
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("listing has no header of format version %d: %w", listingFormatVersion, err)
	}
	items := make([]Item, listing.entryCount)
	var keys strings.Builder
	keys.Grow(listing.keyBytes)
	var keyBuffer [keyspace.MaxKeyBytes + 1]byte
	key := keyBuffer[:0]
	var header Descriptor
	var version keyspace.Version
	for index := range items {
		key, version = readKeyAndVersion(&reader, key, version)
		offset := keys.Len()
		keys.Write(key)
		if _, err := header.readHeader(&reader); err != nil {
			return nil, err
		}
		items[index] = convert(keys.String()[offset:], version, header)
	}
	return items, reader.Finish()
}
