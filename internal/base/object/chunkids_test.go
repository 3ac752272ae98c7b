package object

import (
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func TestChunkIDsSurviveEncoding(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		ids := rapid.SliceOfN(rapid.Make[ChunkID](), 1, 20).Draw(t, "ids")
		encoded := EncodeChunkIDs(ids)
		if decoded, err := DecodeChunkIDs(encoded); err != nil || !slices.Equal(decoded, ids) {
			t.Fatalf("decoded %v with error %v, expected %v", decoded, err, ids)
		}
		if decoded, err := DecodeChunkIDs(encoded[:len(encoded)-1]); err == nil {
			t.Fatalf("a truncated encoding of %v was decoded as %v", ids, decoded)
		}
	})
}

func TestConsecutiveChunkIDsTakeTwoBytes(t *testing.T) {
	var ids []ChunkID
	for index := range uint64(1000) {
		ids = append(ids, ChunkID{LeaseEpoch: 1 << 30, Sequence: 1<<62 + index})
	}
	if byteCount := len(EncodeChunkIDs(ids)); byteCount > 2*len(ids)+16 {
		t.Errorf("%d ids take %d bytes", len(ids), byteCount)
	}
}

func FuzzDecodeChunkIDs(f *testing.F) {
	f.Add(EncodeChunkIDs([]ChunkID{{LeaseEpoch: 1, Sequence: 900}, {LeaseEpoch: 2, Sequence: 3}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		ids, _ := DecodeChunkIDs(encoded)
		if decoded, err := DecodeChunkIDs(EncodeChunkIDs(ids)); err != nil || !slices.Equal(decoded, ids) {
			t.Errorf("decoded %v with error %v, expected %v", decoded, err, ids)
		}
	})
}
