package object

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

var (
	testFields = codec.AppendField(nil, TagPrincipal, "root")
	testSlices = []Slice{
		{keyspace.Range{End: "a/b/"}, []Mutation{{Key: "a/a", Descriptor: []byte("first")}, {Key: "a/b"}}},
		{keyspace.Range{Start: "a/b/", End: "b"}, []Mutation{{Key: "a/b/"}, {Key: "a/c/x", Descriptor: []byte("second")}}},
		{keyspace.Range{Start: "c/d", End: keyspace.MaxBound}, []Mutation{{Key: keyspace.RetentionRange.Start + "x", Descriptor: []byte("third")}}},
	}
)

func TestSelectionOpensExactlyIfItHasTheSlicesOfTheRanges(t *testing.T) {
	bundle := AppendSlicedBundle(nil, testSlices, testFields)
	var slicer Slicer
	slicer.SetBundle(bundle)
	for sentMask := range SliceMask(8) {
		for neededMask := range SliceMask(8) {
			var ranges keyspace.RangeSet
			var expected []Mutation
			for index, slice := range testSlices {
				if neededMask&(1<<index) != 0 {
					ranges, expected = ranges.Union(keyspace.RangeSet{slice.Limits}), append(expected, slice.Mutations...)
				}
			}
			opened, isValid := OpenBundle(slicer.SelectSlices(sentMask), HashBundle(bundle), ranges)
			actual, fields, _ := DecodeBundle(nil, opened)
			if isValid != (neededMask&^sentMask == 0) || isValid && (!slices.EqualFunc(actual, expected, isEqualMutation) || !bytes.Equal(fields, testFields)) {
				t.Errorf("slices %03b opened for %03b as %v with fields %q and isValid %v", sentMask, neededMask, actual, fields, isValid)
			}
		}
	}
}

func TestDamagedOrTruncatedSelectionDoesNotOpen(t *testing.T) {
	bundle := AppendSlicedBundle(nil, testSlices, testFields)
	var slicer Slicer
	slicer.SetBundle(bundle)
	selection := slicer.SelectSlices(1)
	for bitIndex := range 8 * len(selection) {
		damaged := bytes.Clone(selection)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		for _, content := range [][]byte{damaged, selection[:bitIndex/8]} {
			if _, isValid := OpenBundle(content, HashBundle(bundle), keyspace.RangeSet{testSlices[0].Limits}); isValid {
				t.Errorf("%q opened, expected only %q", content, selection)
			}
		}
	}
}

func FuzzSelectSlices(f *testing.F) {
	f.Add(AppendSlicedBundle(nil, testSlices, testFields), uint64(5))
	f.Fuzz(func(t *testing.T, bundle []byte, mask uint64) {
		var slicer Slicer
		slicer.SetBundle(bundle)
		selection := slicer.SelectSlices(SliceMask(mask))
		if HashBundle(selection) != HashBundle(bundle) {
			t.Fatalf("selection %q has another hash than its bundle", selection)
		}
		opened, _ := OpenBundle(selection, HashBundle(bundle), keyspace.RangeSet{keyspace.FullRange})
		_, _, _ = DecodeBundle(nil, opened)
	})
}
