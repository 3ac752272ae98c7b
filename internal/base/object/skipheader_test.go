package object

import (
	"bytes"
	"math"
	"testing"

	"github.com/palisade-docs/quire/internal/base/codec"
)

func FuzzSkipHeaderMatchesReadHeader(f *testing.F) {
	for _, descriptor := range []Descriptor{
		{},
		{Size: 3, Inline: []byte("abc"), ContentType: "application/json", WriteTimeMs: 1 << 40, ChangeTimeMs: 5},
		{Size: math.MaxUint64, ContentType: "image/png", Metadata: map[string]string{"a": "b", "owner": ""}, Chunks: []ChunkRef{{GroupID: 1}}},
	} {
		f.Add(descriptor.Append(nil))
	}
	f.Fuzz(func(t *testing.T, original []byte) {
		compareReaders := func(encoded []byte) {
			expected, actual := codec.NewReader(encoded), codec.NewReader(encoded)
			_, expectedErr := new(Descriptor).readHeader(&expected)
			if err := skipHeader(&actual); (err == nil) != (expectedErr == nil) || err == nil && len(actual.GetRemaining()) != len(expected.GetRemaining()) {
				t.Fatalf("skipHeader(%x) left %x with error %v, expected %x with error %v", encoded, actual.GetRemaining(), err, expected.GetRemaining(), expectedErr)
			}
		}
		for index := range min(len(original), 256) {
			compareReaders(original[:index+1])
			for bit := range 8 {
				changed := bytes.Clone(original)
				changed[index] ^= 1 << bit
				compareReaders(changed)
			}
		}
	})
}

func TestGetHeaderDoesNotAllocate(t *testing.T) {
	encoded := (&Descriptor{ContentType: "image/png", Metadata: map[string]string{"owner": "alice"}}).Append(nil)
	if count := testing.AllocsPerRun(10, func() { GetHeader(encoded) }); count != 0 {
		t.Errorf("GetHeader made %v allocations, expected 0", count)
	}
}
