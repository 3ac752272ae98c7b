package object

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The tail of a descriptor is the part that a packed listing lacks: its inline body or its chunk
// references, and its fields. The tails of a listing are, for each entry, the length plus 1 and the bytes, or 0 for a
// tail above maxListedTailBytes. The tails of joined listings are concatenated.
const maxListedTailBytes = 128

// AppendTail appends the tail of an encoded descriptor to the tails of a listing.
func AppendTail(tails, encoded []byte) []byte {
	reader := codec.NewReader(encoded)
	if skipHeader(&reader) != nil || len(reader.GetRemaining()) > maxListedTailBytes {
		return append(tails, 0)
	}
	return append(binary.AppendUvarint(tails, uint64(len(reader.GetRemaining())+1)), reader.GetRemaining()...)
}

// VisitDescriptors calls visit for each entry of a packed listing. The entry's descriptor is header
// followed by tail, if hasTail. key is valid only during the call.
func VisitDescriptors(packed, tails []byte, visit func(key, header, tail []byte, hasTail bool)) error {
	reader, tailReader := codec.NewReader(packed), codec.NewReader(tails)
	if len(packed) == 0 {
		return tailReader.Finish()
	}
	key := make([]byte, 0, keyspace.MaxKeyBytes/8)
	for range readListingHeader(&reader).entryCount {
		key = reader.ReadKey(key)
		reader.ReadUvarint()
		encoded := reader.GetRemaining()
		if err := skipHeader(&reader); err != nil {
			return err
		}
		tailCode := min(tailReader.ReadUvarint(), uint64(len(tails))+1)
		tail := tailReader.ReadFixed(int(max(tailCode, 1) - 1))
		if err := tailReader.Err(); err != nil {
			return err
		}
		visit(key, encoded[:len(encoded)-len(reader.GetRemaining())], tail, tailCode > 0)
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	return tailReader.Finish()
}
