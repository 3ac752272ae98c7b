package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
)

// ErrUnknownField reports a required field that this release does not implement.
var ErrUnknownField = errors.New("a later release wrote a required field that this release does not implement")

// Tag identifies a field within one format. It is positive and is never reused.
//
// An even tag marks an optional field. A reader that does not know it ignores it, and preserves it in every copy.
// An odd tag marks a required field, which changes the meaning of its value. A reader that does not know it fails.
type Tag uint64

// IsRequired reports whether a reader must implement the field.
func (t Tag) IsRequired() bool { return t&1 != 0 }

// Fields is the extensible part of a format: tags in strictly ascending order, each with a length-prefixed value.
// It follows the format's fixed part and extends to the end of the input, so a value without fields has no overhead.
type Fields []byte

// AppendField appends a field whose tag is above every tag in fields.
func AppendField[T ~string | ~[]byte](fields Fields, tag Tag, value T) Fields {
	return AppendBytes(binary.AppendUvarint(fields, uint64(tag)), value)
}

// Find returns the value of tag, which aliases f.
func (f Fields) Find(tag Tag) (value []byte, isFound bool) {
	_, field, _ := f.splitAtTag(tag)
	reader := NewReader(field)
	reader.ReadUvarint()
	return reader.ReadBytes(), len(field) > 0
}

// With returns a copy of f in which tag has value.
func (f Fields) With(tag Tag, value []byte) Fields {
	below, _, above := f.splitAtTag(tag)
	return append(AppendField(slices.Clip(below), tag, value), above...)
}

// Without returns a copy of f that lacks tag.
func (f Fields) Without(tag Tag) Fields {
	below, _, above := f.splitAtTag(tag)
	return slices.Concat(below, above)
}

// splitAtTag returns an empty field if f lacks tag.
func (f Fields) splitAtTag(tag Tag) (below, field, above Fields) {
	for reader := NewReader(f); len(reader.data) > 0; {
		start := len(f) - len(reader.data)
		currentTag := Tag(reader.ReadUvarint())
		if currentTag > tag {
			return f[:start], nil, f[start:]
		}
		if reader.ReadBytes(); currentTag == tag {
			return f[:start], f[start : len(f)-len(reader.data)], reader.data
		}
	}
	return f, nil, nil
}

// FinishWithFields reads the remaining input as Fields, which are nil if there are none. It returns ErrMalformed if
// any read failed, and otherwise ErrUnknownField for a required tag that is not in knownTags.
func (r *Reader) FinishWithFields(knownTags ...Tag) (Fields, error) {
	if len(r.data) == 0 {
		return nil, r.Err()
	}
	fields := Fields(slices.Clip(r.data))
	var previousTag, unknownTag Tag
	for len(r.data) > 0 {
		tag := Tag(r.ReadUvarint())
		if r.ReadBytes(); tag <= previousTag {
			r.Fail()
		}
		if previousTag = tag; tag.IsRequired() && !slices.Contains(knownTags, tag) {
			unknownTag = tag
		}
	}
	if err := r.Err(); err != nil {
		return nil, err
	}
	if unknownTag != 0 {
		return nil, fmt.Errorf("tag %d: %w", unknownTag, ErrUnknownField)
	}
	return fields, nil
}
