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
			selected := keyspace.NewRangeSet(keyRange, keyspace.Range{Start: "b", End: "c"})
			cleared := subject.Update(keyspace.RangeSet{keyspace.FullRange}.Subtract(selected), func(keyspace.Version) keyspace.Version { return 0 })
			if restricted := subject.Restrict(selected); !restricted.Equal(cleared) || restricted.highest != cleared.highest {
				t.Fatalf("Restrict(%v) of %v is %v, expected %v", selected, subject, restricted, cleared)
			}
			if expected := subject.GetRangesBelow(2).Subtract(subject.GetRangesBelow(1)); !subject.GroupRanges()[1].IsEqual(expected) {
				t.Fatalf("GroupRanges returned %v, expected %v for version 1", subject.GroupRanges(), expected)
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
