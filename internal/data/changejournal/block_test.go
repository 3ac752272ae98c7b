package changejournal

import (
	"bytes"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestLargeBundleIsEncodedWithoutACopy(t *testing.T) {
	heapsize.SetMemoryLimit(1 << 20)
	defer heapsize.SetMemoryLimit(0)
	commits := []object.Commit{
		{Version: 2, Mutations: []object.Mutation{{Key: "a", Descriptor: []byte("small")}}},
		{Version: 5, Mutations: []object.Mutation{{Key: "b", Descriptor: make([]byte, 100_000)}}},
	}
	bundle := object.AppendBundle(nil, commits[1].Mutations, nil)
	header, rest := new(blockEncoder).encode(Block{After: 1, Through: 5, Commits: commits, Bundles: [][]byte{nil, bundle}})
	if &rest[0] != &bundle[0] {
		t.Error("the record has a copy of the bundle")
	}
	_, body, err := decodeHeader(slices.Concat(header, rest))
	if err != nil {
		t.Fatal(err)
	}
	if decoded, err := decodeBody(body); err != nil || !bytes.Equal(AppendCommits(nil, decoded), AppendCommits(nil, commits)) {
		t.Errorf("the %d decoded commits differ from the encoded ones; error %v", len(decoded), err)
	}
}
