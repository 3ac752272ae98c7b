package object

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/codec"
)

func drawDescriptor(t *rapid.T) Descriptor {
	descriptor := Descriptor{
		SHA256:         HashBundle([]byte(rapid.String().Draw(t, "content"))),
		ContentType:    rapid.OneOf(rapid.SampledFrom(commonContentTypes), rapid.String()).Draw(t, "type"),
		IsText:         rapid.Bool().Draw(t, "isText"),
		IsBinary:       rapid.Bool().Draw(t, "isBinary"),
		IsDocument:     rapid.Bool().Draw(t, "isDocument"),
		WriteTimeMs:    rapid.Uint64().Draw(t, "writeTimeMs"),
		ChangeTimeMs:   rapid.Uint64().Draw(t, "changeTimeMs"),
		IsTypeDeclared: rapid.Bool().Draw(t, "isTypeDeclared"),
	}
	if metadata := rapid.MapOf(rapid.String(), rapid.String()).Draw(t, "metadata"); len(metadata) > 0 {
		descriptor.Metadata = metadata
	}
	for range rapid.IntRange(0, 3).Draw(t, "chunkCount") {
		chunk := rapid.Make[ChunkRef]().Draw(t, "chunk")
		chunk.GroupID = max(chunk.GroupID, 1)
		descriptor.Chunks = append(descriptor.Chunks, chunk)
		descriptor.Size += uint64(chunk.Size)
	}
	if descriptor.Chunks == nil {
		descriptor.Inline = []byte(rapid.String().Draw(t, "inline"))
		descriptor.Size = uint64(len(descriptor.Inline))
	}
	if rapid.Bool().Draw(t, "hasFields") {
		descriptor.Fields = codec.AppendField(nil, optionalTag, rapid.String().Draw(t, "field"))
	}
	return descriptor
}

func TestDescriptorRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		expected := drawDescriptor(t)
		var decoded Descriptor
		if err := decoded.Decode(expected.Append(nil)); err != nil || !reflect.DeepEqual(decoded, expected) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, expected)
		}
	})
}

func isEqualMutation(a, b Mutation) bool {
	return a.Key == b.Key && bytes.Equal(a.Descriptor, b.Descriptor)
}

func TestBundleRoundTripAndTruncation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		writes := rapid.MapOf(rapid.StringMatching(`[ab/]{1,20}`), rapid.SliceOf(rapid.Byte())).Draw(t, "writes")
		var expected []Mutation
		for _, key := range slices.Sorted(maps.Keys(writes)) {
			expected = append(expected, Mutation{Key: key, Descriptor: writes[key]})
		}
		bundle := AppendBundle(nil, expected, nil)
		if decoded, _, err := DecodeBundle(nil, bundle); err != nil || !slices.EqualFunc(decoded, expected, isEqualMutation) {
			t.Fatalf("decoded %v with error %v, expected %v", decoded, err, expected)
		}
		if _, _, err := DecodeBundle(nil, bundle[:rapid.IntRange(0, len(bundle)-1).Draw(t, "length")]); err == nil {
			t.Fatal("a truncated bundle was accepted")
		}
	})
}

func FuzzDecodeDescriptor(f *testing.F) {
	f.Add((&Descriptor{Size: 2, Inline: []byte("ab"), Metadata: map[string]string{"k": "v"}}).Append(nil))
	f.Add((&Descriptor{Size: 9, Chunks: []ChunkRef{{GroupID: 1, Size: 9}}, Fields: codec.AppendField(nil, optionalTag, "x")}).Append(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var first, second Descriptor
		if first.Decode(encoded) != nil {
			return
		}
		if err := second.Decode(first.Append(nil)); err != nil || second.Size != first.Size || second.SHA256 != first.SHA256 || !bytes.Equal(first.Fields, second.Fields) {
			t.Fatalf("descriptor %+v became %+v with error %v", first, second, err)
		}
	})
}

func FuzzDecodeBundle(f *testing.F) {
	f.Add(AppendBundle(nil, []Mutation{{Key: "a/b", Descriptor: []byte("d")}, {Key: "a/c"}}, codec.AppendField(nil, TagPrincipal, "root")))
	f.Fuzz(func(t *testing.T, bundle []byte) {
		first, fields, err := DecodeBundle(nil, bundle)
		if err != nil {
			return
		}
		if second, secondFields, err := DecodeBundle(nil, AppendBundle(nil, first, fields)); err != nil || !bytes.Equal(fields, secondFields) || !slices.EqualFunc(first, second, isEqualMutation) {
			t.Fatalf("mutations %v became %v with error %v", first, second, err)
		}
	})
}

func TestListingRoundTripOmitsBodies(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var entries, expected []Entry
		for _, key := range rapid.SliceOf(rapid.StringMatching(`[ab/]{1,20}`)).Draw(t, "keys") {
			descriptor, version := drawDescriptor(t), rapid.Uint64().Draw(t, "version")
			entries = append(entries, Entry{Key: key, Version: version, Descriptor: descriptor.Append(nil)})
			descriptor.Inline, descriptor.Chunks, descriptor.Fields = nil, nil, nil
			expected = append(expected, rebuildEntry(key, version, descriptor))
		}
		splitIndex := rapid.IntRange(0, len(entries)).Draw(t, "splitIndex")
		packed := JoinListings(packEntries(t, entries[:splitIndex]...), packEntries(t, entries[splitIndex:]...))
		if entryCount, _ := MeasureListing(packed); entryCount != len(entries) || (packed == nil) != (len(entries) == 0) {
			t.Fatalf("%d entries were packed as %d in %d bytes", len(entries), entryCount, len(packed))
		}
		if packed == nil {
			return
		}
		if unpacked, err := UnpackListing(packed, rebuildEntry); err != nil || !reflect.DeepEqual(unpacked, expected) {
			t.Fatalf("unpacked %v with error %v, expected %v", unpacked, err, expected)
		}
	})
}

func packEntries(t interface{ Fatal(...any) }, entries ...Entry) []byte {
	packer := NewListingPacker()
	for _, entry := range entries {
		packer.AddEntry(entry)
	}
	packed, err := packer.Finish()
	if err != nil {
		t.Fatal(err)
	}
	return packed
}

func rebuildEntry(key string, version uint64, header Descriptor) Entry {
	return Entry{Key: key, Version: version, Descriptor: header.Append(nil)}
}

func FuzzUnpackListing(f *testing.F) {
	f.Add(packEntries(f, rebuildEntry("a/b", 2, Descriptor{}), rebuildEntry("a/c", 3, Descriptor{ContentType: "x"})))
	f.Fuzz(func(t *testing.T, packed []byte) {
		MeasureListing(JoinListings(packed, packed))
		if entries, err := UnpackListing(packed, rebuildEntry); err == nil && len(entries)*len(BundleHash{}) > len(packed) {
			t.Fatalf("%d bytes unpacked to %d entries", len(packed), len(entries))
		}
	})
}
