package object

import (
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/codec"
)

func findMoveSource(encoded []byte, key string) string {
	sourcePrefix, destinationPrefixBytes, isMove := Commit{Fields: codec.AppendField(nil, TagMoves, encoded)}.DecodeMoves(nil).FindSource(key)
	if !isMove {
		return ""
	}
	return sourcePrefix + key[destinationPrefixBytes:]
}

func TestMovesRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sources := rapid.MapOf(rapid.StringMatching(`[ab/]{1,5}`), rapid.StringMatching(`[ab/]{0,4}`)).Draw(t, "sources")
		var encoder MoveEncoder
		for _, key := range slices.Sorted(maps.Keys(sources)) {
			encoder.AddKey(key, sources[key])
		}
		for key, expected := range sources {
			if actual := findMoveSource(encoder.Encoded, key); actual != expected {
				t.Fatalf("source of %q is %q, expected %q", key, actual, expected)
			}
		}
	})
}

func FuzzDecodeMoves(f *testing.F) {
	f.Add([]byte("\x00\x01b\x7f\x00\x01a"), "b")
	f.Fuzz(func(t *testing.T, encoded []byte, key string) {
		if source := findMoveSource(encoded, key); len(source) > len(encoded)+len(key) {
			t.Fatalf("source has %d bytes, more than the input", len(source))
		}
	})
}
