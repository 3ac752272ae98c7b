package codec

import (
	"bytes"
	"errors"
	"testing"

	"pgregory.net/rapid"
)

func TestFieldsBehaveAsAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var fields Fields
		model, tags := map[Tag][]byte{}, []Tag{1, 2, 4, 200}
		for range rapid.IntRange(1, 12).Draw(t, "stepCount") {
			previous, previousCopy := fields, bytes.Clone(fields)
			if tag := rapid.SampledFrom(tags).Draw(t, "tag"); rapid.Bool().Draw(t, "isRemoved") {
				fields = fields.Without(tag)
				delete(model, tag)
			} else {
				model[tag] = rapid.SliceOf(rapid.Byte()).Draw(t, "value")
				fields = fields.With(tag, model[tag])
			}
			reader := NewReader(fields)
			if _, err := reader.FinishWithFields(1); err != nil || !bytes.Equal(previous, previousCopy) {
				t.Fatalf("fields %x have error %v, and their input %x became %x", fields, err, previousCopy, previous)
			}
			for _, tag := range tags {
				expected, isExpected := model[tag]
				if value, isFound := fields.Find(tag); isFound != isExpected || !bytes.Equal(value, expected) {
					t.Fatalf("Find(%d) = %x, %t; expected %x, %t", tag, value, isFound, expected, isExpected)
				}
			}
		}
	})
}

func TestFinishWithFieldsValidatesTags(t *testing.T) {
	for encoded, expected := range map[string]error{
		"": nil, "\x02\x01a\x04\x00": nil, "\x01\x00": nil, "\x03\x00": ErrUnknownField,
		"\x00\x00": ErrMalformed, "\x02\x00\x02\x00": ErrMalformed, "\x04\x00\x02\x00": ErrMalformed, "\x03\x02a": ErrMalformed,
	} {
		reader := NewReader([]byte(encoded))
		if _, err := reader.FinishWithFields(1); !errors.Is(err, expected) {
			t.Errorf("fields %x returned error %v, expected %v", encoded, err, expected)
		}
	}
}

func FuzzFields(f *testing.F) {
	f.Add([]byte("\x02\x01a\x06\x00"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		extended := Fields(encoded).With(4, []byte("new"))
		reader, extendedReader := NewReader(encoded), NewReader(extended)
		if _, err := reader.FinishWithFields(); err != nil {
			return
		}
		value, _ := extended.Find(4)
		if _, err := extendedReader.FinishWithFields(); err != nil || string(value) != "new" || !bytes.Equal(extended.Without(4), Fields(encoded).Without(4)) {
			t.Fatalf("fields %x became %x with error %v", encoded, extended, err)
		}
	})
}
