package object

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"
)

func TestAppendWithChangeTimeChangesOnlyThatField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		descriptor := drawDescriptor(t)
		source := descriptor.Append(nil)
		descriptor.ChangeTimeMs = rapid.OneOf(rapid.Just(descriptor.WriteTimeMs), rapid.Uint64()).Draw(t, "newChangeTimeMs")
		actual, err := AppendWithChangeTime([]byte("prefix"), source, descriptor.ChangeTimeMs)
		if expected := descriptor.Append([]byte("prefix")); err != nil || !bytes.Equal(actual, expected) {
			t.Fatalf("the encoding is %x with error %v, expected %x", actual, err, expected)
		}
	})
}

func TestChangeTimeSize(t *testing.T) {
	const writeTimeMs, dayMs = 1_800_000_000_000, 86_400_000
	source := (&Descriptor{WriteTimeMs: writeTimeMs, ChangeTimeMs: writeTimeMs}).Append(nil)
	for ageMs, expectedBytes := range map[uint64]int{0: 0, 1_800_000: 3, 3 * dayMs: 4, 365 * dayMs: 5, 36_500 * dayMs: 6} {
		if moved, err := AppendWithChangeTime(nil, source, writeTimeMs+ageMs); err != nil || len(moved)-len(source) != expectedBytes {
			t.Errorf("a move after %d ms adds %d bytes with error %v, expected %d", ageMs, len(moved)-len(source), err, expectedBytes)
		}
	}
}

func FuzzAppendWithChangeTime(f *testing.F) {
	f.Add((&Descriptor{ContentType: "a/b", WriteTimeMs: 5, ChangeTimeMs: 9}).Append(nil), uint64(7))
	f.Fuzz(func(t *testing.T, encoded []byte, changeTimeMs uint64) {
		changed, err := AppendWithChangeTime(nil, encoded, changeTimeMs)
		var descriptor Descriptor
		if descriptor.Decode(encoded) == nil && (err != nil || descriptor.Decode(changed) != nil || descriptor.ChangeTimeMs != changeTimeMs) {
			t.Fatalf("the valid descriptor %x became %x with error %v", encoded, changed, err)
		}
	})
}
