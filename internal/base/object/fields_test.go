package object

import (
	"errors"
	"testing"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// No release implements these tags.
const optionalTag, requiredTag codec.Tag = 1000, 1001

func TestUnknownRequiredFieldsAreRefused(t *testing.T) {
	fields := codec.AppendField(nil, requiredTag, "key")
	for _, descriptor := range []Descriptor{{}, {Size: 1, Inline: []byte{0}}, {Size: 9, Chunks: []ChunkRef{{GroupID: 1, Size: 9}, {GroupID: 1}}}} {
		descriptor.Fields = fields
		encoded := descriptor.Append(nil)
		if err := new(Descriptor).Decode(encoded); !errors.Is(err, codec.ErrUnknownField) {
			t.Errorf("descriptor %+v returned error %v, expected ErrUnknownField", descriptor, err)
		}
		if err := new(Descriptor).DecodeHeader(encoded); err != nil {
			t.Errorf("the header of descriptor %+v returned error %v", descriptor, err)
		}
	}
	if _, _, err := DecodeBundle(nil, AppendBundle(nil, []Mutation{{Key: "a"}}, fields)); !errors.Is(err, codec.ErrUnknownField) {
		t.Errorf("the bundle returned error %v, expected ErrUnknownField", err)
	}
}

func TestBundleFieldsAddNoAllocation(t *testing.T) {
	buffer, mutations := make([]byte, 0, 100), []Mutation{{Key: "a"}}
	allocationCount := testing.AllocsPerRun(10, func() {
		bundle := AppendBundle(buffer, mutations, codec.AppendField(make(codec.Fields, 0, 64), TagPrincipal, "root"))
		_, fields, err := DecodeBundle(mutations[:0], bundle)
		if name, _ := fields.Find(TagPrincipal); err != nil || string(name) != "root" {
			t.Fatalf("the principal is %q with error %v, expected root", name, err)
		}
	})
	if allocationCount > 1 {
		t.Errorf("a round trip made %v allocations, expected only that of the keys", allocationCount)
	}
}
