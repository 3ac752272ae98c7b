package certifier

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// The fields of a record. Each is required.
const (
	tagGuardVersion   codec.Tag = 1
	tagIgnoresRestore codec.Tag = 3
	tagGuardGroup     codec.Tag = 5
	tagGuardRanges    codec.Tag = 7
)

func appendRecordFields(buffer []byte, record *Record) []byte {
	if record.GuardVersion != 0 {
		var value [binary.MaxVarintLen64]byte
		buffer = codec.AppendField(buffer, tagGuardVersion, binary.AppendUvarint(value[:0], record.GuardVersion))
	}
	if record.IgnoresRestore {
		buffer = codec.AppendField(buffer, tagIgnoresRestore, "")
	}
	if record.GuardGroup != 0 {
		buffer = codec.AppendField(buffer, tagGuardGroup, binary.LittleEndian.AppendUint64(nil, record.GuardGroup))
	}
	if len(record.GuardRanges) > 0 {
		var value []byte
		previous := ""
		for _, guarded := range record.GuardRanges {
			value, previous = codec.AppendKey(codec.AppendKey(value, previous, guarded.Start), guarded.Start, guarded.End), guarded.End
		}
		buffer = codec.AppendField(buffer, tagGuardRanges, value)
	}
	return append(buffer, record.Fields...)
}

// decodeFields reads the end of a record.
func (d *decodedRecord) decodeFields(reader *codec.Reader) error {
	d.guardVersion, d.guardGroup, d.guardBounds, d.ignoresRestore = 0, 0, nil, false
	fields, err := reader.FinishWithFields(tagGuardVersion, tagIgnoresRestore, tagGuardGroup, tagGuardRanges)
	if fields == nil {
		return err
	}
	_, d.ignoresRestore = fields.Find(tagIgnoresRestore)
	if value, isFound := fields.Find(tagGuardVersion); isFound {
		valueReader := codec.NewReader(value)
		d.guardVersion = valueReader.ReadUvarint()
		err = valueReader.Err()
	}
	if value, isFound := fields.Find(tagGuardGroup); isFound {
		valueReader := codec.NewReader(value)
		d.guardGroup = valueReader.ReadUint64()
		err = cmp.Or(err, valueReader.Err())
	}
	value, _ := fields.Find(tagGuardRanges)
	valueReader := codec.NewReader(value)
	for end := []byte(nil); len(valueReader.GetRemaining()) > 0 && valueReader.Err() == nil; {
		start := valueReader.ReadKey(bytes.Clone(end))
		end = valueReader.ReadKey(bytes.Clone(start))
		d.guardBounds = append(d.guardBounds, start, end)
	}
	return cmp.Or(err, valueReader.Err())
}
