package topology

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

type encodable interface {
	comparable
	MarshalVT() ([]byte, error)
}

// listElement is a node, a shard, a stripe segment, a blob group or an index partition.
type listElement interface {
	encodable
	GetId() uint64
}

// copyFields returns a map that shares the lists and messages of source.
func copyFields(source *topologypb.ClusterMap) *topologypb.ClusterMap {
	copied := &topologypb.ClusterMap{}
	source.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	copied.ProtoReflect().SetUnknown(source.ProtoReflect().GetUnknown())
	return copied
}

// CloneMap is CloneVT, except that the copy shares the stripe segments. They are most of a large map, and are never modified.
func CloneMap(source *topologypb.ClusterMap) *topologypb.ClusterMap {
	copied := copyFields(source)
	copied.StripeSegments = nil
	copied = copied.CloneVT()
	copied.StripeSegments = slices.Clone(source.StripeSegments)
	return copied
}

// AreMapsEqual is proto.Equal. It does not read the stripe segments that the maps share.
func AreMapsEqual(first, second *topologypb.ClusterMap) bool {
	if !slices.EqualFunc(first.StripeSegments, second.StripeSegments, areEqual) {
		return false
	}
	first, second = copyFields(first), copyFields(second)
	first.StripeSegments, second.StripeSegments = nil, nil
	return areEqual(first, second)
}

// DiffMaps returns next without the list elements that base has too, and the edits that restore them. The result shares the rest with next.
func DiffMaps(base, next *topologypb.ClusterMap) (*topologypb.ClusterMap, *topologypb.MapEdits) {
	difference, edits := copyFields(next), &topologypb.MapEdits{}
	difference.Nodes, edits.Nodes = diffLists(base.Nodes, next.Nodes)
	difference.Shards, edits.Shards = diffLists(base.Shards, next.Shards)
	difference.BlobGroups, edits.BlobGroups = diffLists(base.BlobGroups, next.BlobGroups)
	difference.IndexPartitions, edits.IndexPartitions = diffLists(base.IndexPartitions, next.IndexPartitions)
	difference.StripeSegments, edits.StripeSegments = diffLists(base.StripeSegments, next.StripeSegments)
	replaced, added := listReplacedSegments(base, edits), listSegmentBytes(difference.StripeSegments)
	// Segments with other boundaries than those of EncodeSegments are sent whole.
	if patch, err := stripe.DiffSegments(replaced, added); err == nil {
		if restored, err := stripe.PatchSegments(replaced, patch); err == nil && slices.EqualFunc(wrapSegments(restored), difference.StripeSegments, areEqual) {
			difference.StripeSegments, edits.StripePatch = nil, patch
		}
	}
	return difference, edits
}

// ApplyMapEdits reverses DiffMaps. The result shares elements with base. Without edits, it is difference.
func ApplyMapEdits(base, difference *topologypb.ClusterMap, edits *topologypb.MapEdits) (*topologypb.ClusterMap, error) {
	if edits == nil {
		return difference, nil
	}
	next := difference.CloneVT()
	var failures [6]error
	if len(edits.StripePatch) > 0 {
		added, err := stripe.PatchSegments(listReplacedSegments(base, edits), edits.StripePatch)
		next.StripeSegments, failures[5] = wrapSegments(added), err
	}
	next.Nodes, failures[0] = applyListEdits(base.Nodes, next.Nodes, edits.Nodes)
	next.Shards, failures[1] = applyListEdits(base.Shards, next.Shards, edits.Shards)
	next.BlobGroups, failures[2] = applyListEdits(base.BlobGroups, next.BlobGroups, edits.BlobGroups)
	next.IndexPartitions, failures[3] = applyListEdits(base.IndexPartitions, next.IndexPartitions, edits.IndexPartitions)
	next.StripeSegments, failures[4] = applyListEdits(base.StripeSegments, next.StripeSegments, edits.StripeSegments)
	if err := errors.Join(failures[:]...); err != nil {
		return nil, fmt.Errorf("edit the map of epoch %d: %w", base.Epoch, err)
	}
	return next, nil
}

// listReplacedSegments returns the stripe segments of base that edits do not copy.
func listReplacedSegments(base *topologypb.ClusterMap, edits *topologypb.MapEdits) [][]byte {
	segments := listSegmentBytes(base.StripeSegments)
	for steps := edits.StripeSegments; len(steps) >= 3; steps = steps[3:] {
		copied := segments[min(int(steps[1]), len(segments)):]
		clear(copied[:min(int(steps[2]), len(copied))])
	}
	return slices.DeleteFunc(segments, func(segment []byte) bool { return segment == nil })
}

func diffLists[Element listElement](base, next []Element) (added []Element, edits []uint32) {
	baseIndexes := make(map[uint64]uint32, len(base))
	for index, element := range base {
		baseIndexes[element.GetId()] = uint32(index)
	}
	var addedCount, firstIndex, copiedCount uint32
	for _, element := range next {
		index, isKnown := baseIndexes[element.GetId()]
		isCopied := isKnown && areEqual(base[index], element)
		if isCopied {
			delete(baseIndexes, element.GetId())
		}
		if copiedCount > 0 && (!isCopied || index != firstIndex+copiedCount) {
			edits = append(edits, addedCount, firstIndex, copiedCount)
			addedCount, firstIndex, copiedCount = 0, 0, 0
		}
		if isCopied {
			firstIndex, copiedCount = index-copiedCount, copiedCount+1
		} else {
			added, addedCount = append(added, element), addedCount+1
		}
	}
	return added, append(edits, addedCount, firstIndex, copiedCount)
}

func areEqual[Message encodable](first, second Message) bool {
	if first == second {
		return true
	}
	firstBytes, firstErr := first.MarshalVT()
	secondBytes, secondErr := second.MarshalVT()
	return firstErr == nil && secondErr == nil && bytes.Equal(firstBytes, secondBytes)
}

func applyListEdits[Element any](base, added []Element, edits []uint32) (list []Element, err error) {
	maxLength := len(base) + len(added)
	for ; len(edits) >= 3; edits = edits[3:] {
		addedCount, firstIndex, copiedCount := int(edits[0]), int(edits[1]), int(edits[2])
		if addedCount > len(added) || firstIndex+copiedCount > len(base) || len(list)+addedCount+copiedCount > maxLength {
			return nil, fmt.Errorf("edit %v exceeds the %d new or the %d previous elements", edits[:3], len(added), len(base))
		}
		list = append(append(list, added[:addedCount]...), base[firstIndex:firstIndex+copiedCount]...)
		added = added[addedCount:]
	}
	if len(edits) > 0 || len(added) > 0 {
		return nil, fmt.Errorf("%d numbers and %d new elements remain after the last edit", len(edits), len(added))
	}
	return list, nil
}
