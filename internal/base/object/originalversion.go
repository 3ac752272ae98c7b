package object

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// originalVersionBytes is fixed, and the field is a descriptor's last, so two bytes show that most descriptors lack it.
const originalVersionBytes = 8

// GetOriginalVersion returns the version that identifies the value of e in the history. It differs from e.Version only
// for an object that a restore has written again. See journal/bugs/bug-restore-adds-a-version.md.
func (e Entry) GetOriginalVersion() keyspace.Version {
	var decoded Descriptor
	if mayHaveOriginalVersion(e.Descriptor) && decoded.Decode(e.Descriptor) == nil {
		if value, _ := decoded.Fields.Find(TagOriginalVersion); len(value) == originalVersionBytes {
			return binary.BigEndian.Uint64(value)
		}
	}
	return e.Version
}

// SetOriginalVersion returns a copy of an encoded Descriptor with the result of GetOriginalVersion.
func SetOriginalVersion(encoded []byte, version keyspace.Version) ([]byte, error) {
	var decoded Descriptor
	err := decoded.Decode(encoded)
	decoded.Fields = decoded.Fields.With(TagOriginalVersion, binary.BigEndian.AppendUint64(nil, version))
	return decoded.Append(nil), err
}

// removeOriginalVersion returns encoded itself unless it has the field.
func removeOriginalVersion(encoded []byte) []byte {
	var decoded Descriptor
	if !mayHaveOriginalVersion(encoded) || decoded.Decode(encoded) != nil {
		return encoded
	}
	decoded.Fields = decoded.Fields.Without(TagOriginalVersion)
	return decoded.Append(nil)
}

func mayHaveOriginalVersion(encoded []byte) bool {
	tagIndex := len(encoded) - originalVersionBytes - 2
	return tagIndex > 0 && encoded[tagIndex] == byte(TagOriginalVersion) && encoded[tagIndex+1] == originalVersionBytes
}
