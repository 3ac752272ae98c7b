package certifier

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// The fields of a record. Each is required.
const (
	tagGuardVersion   codec.Tag = 1
	tagIgnoresRestore codec.Tag = 3
)

func appendRecordFields(buffer []byte, record *Record) []byte {
	if record.GuardVersion != 0 {
		var value [binary.MaxVarintLen64]byte
		buffer = codec.AppendField(buffer, tagGuardVersion, binary.AppendUvarint(value[:0], record.GuardVersion))
	}
	if record.IgnoresRestore {
		buffer = codec.AppendField(buffer, tagIgnoresRestore, "")
	}
	return append(buffer, record.Fields...)
}

// decodeFields reads the end of a record.
func (d *decodedRecord) decodeFields(reader *codec.Reader) error {
	d.guardVersion, d.ignoresRestore = 0, false
	fields, err := reader.FinishWithFields(tagGuardVersion, tagIgnoresRestore)
	if fields == nil {
		return err
	}
	_, d.ignoresRestore = fields.Find(tagIgnoresRestore)
	if value, isFound := fields.Find(tagGuardVersion); isFound {
		valueReader := codec.NewReader(value)
		d.guardVersion = valueReader.ReadUvarint()
		return valueReader.Err()
	}
	return nil
}
