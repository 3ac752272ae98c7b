package versionmap

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// bounds delimit the intervals on which the model is constant.
var bounds = []string{"", "a", "a\x00", "b", "c", "d", keyspace.MaxBound}

func TestMapMatchesModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var subject Map
		model := make([]keyspace.Version, len(bounds)-1)
		for range 20 {
			start := rapid.IntRange(0, len(model)-1).Draw(t, "start")
			end := rapid.IntRange(start+1, len(model)).Draw(t, "end")
			keyRange, version := keyspace.Range{Start: bounds[start], End: bounds[end]}, rapid.Uint64Range(0, 4).Draw(t, "version")
			var highest keyspace.Version
			isRaise := rapid.Bool().Draw(t, "isRaise")
			for index := start; index < end; index++ {
				if highest = max(highest, model[index]); !isRaise || version > model[index] {
					model[index] = version
				}
			}
			if actual := subject.GetMax(keyRange); actual != highest {
				t.Fatalf("GetMax(%v) of %v is %d, expected %d", keyRange, subject, actual, highest)
			}
			if isRaise {
				subject = subject.Raise(New(version).Restrict(keyspace.NewRangeSet(keyRange)))
			} else {
				subject = subject.Set(keyRange, version)
			}
			for index, expected := range model {
				if key := bounds[index]; subject.Get(key) != expected || subject.GetNonzeroRanges().Contains(key) != (expected != 0) {
					t.Fatalf("map %v differs from model %v at key %q", subject, model, key)
				}
			}
			if decoded, err := Decode(subject.Append(nil)); err != nil || !decoded.Equal(subject) {
				t.Fatalf("round trip of %v returned %v; error: %v", subject, decoded, err)
			}
		}
	})
}

func FuzzDecode(f *testing.F) {
	f.Add(New(7).Set(keyspace.NewPrefixRange("a"), 3).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := Decode(encoded); err == nil && !decoded.Raise(Map{}).Equal(decoded) {
			t.Errorf("decoded map %v is not in canonical form", decoded)
		}
	})
}
