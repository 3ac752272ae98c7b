package slicerelay

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/klauspost/compress/s2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/slicerelay/slicerelaypb"
)

// maxEntriesBytes bounds the decompressed entries of one message.
const maxEntriesBytes = 4 << 20

// bundleID is unique among the bundles of live batches.
type bundleID struct {
	batchID uint64
	index   uint32
}

// entry is some slices of one bundle.
type entry struct {
	id      bundleID
	content []byte
	// readers have no NodeID. A message to a reader has none.
	readers []object.Recipient
}

func appendEntry(buffer []byte, added entry) []byte {
	buffer = binary.AppendUvarint(binary.LittleEndian.AppendUint64(buffer, added.id.batchID), uint64(added.id.index))
	buffer = binary.AppendUvarint(buffer, uint64(len(added.readers)))
	for _, reader := range added.readers {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, reader.ReaderID), uint64(reader.Slices))
	}
	return codec.AppendBytes(buffer, added.content)
}

// decodeEntries yields the entries up to the first malformed one. They alias buffer, and share the array of readers.
func decodeEntries(buffer []byte) iter.Seq[entry] {
	return func(yield func(entry) bool) {
		var next entry
		for reader := codec.NewReader(buffer); len(reader.GetRemaining()) > 0; {
			next.id, next.readers = bundleID{reader.ReadUint64(), uint32(reader.ReadUvarint())}, next.readers[:0]
			for range reader.ReadCount() {
				next.readers = append(next.readers, object.Recipient{ReaderID: reader.ReadUvarint(), Slices: object.SliceMask(reader.ReadUvarint())})
			}
			if next.content = reader.ReadBytes(); reader.Err() != nil || !yield(next) {
				return
			}
		}
	}
}

func encodeMessage(entries []byte, roundTrip time.Duration) *slicerelaypb.Slices {
	return &slicerelaypb.Slices{Entries: s2.Encode(nil, entries), RoundTripUs: uint32(min(roundTrip, maxArrivalTimeout).Microseconds())}
}

// decodeMessage returns no entries if they are malformed or too large.
func decodeMessage(message *slicerelaypb.Slices) (entries []byte, roundTrip time.Duration) {
	if length, _ := s2.DecodedLen(message.Entries); length <= maxEntriesBytes {
		entries, _ = s2.Decode(nil, message.Entries)
	}
	return entries, min(time.Duration(message.RoundTripUs)*time.Microsecond, maxArrivalTimeout)
}
