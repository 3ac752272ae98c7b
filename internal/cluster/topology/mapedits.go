package topology

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// listElement is a node, a shard, a stripe segment, a blob group or an index partition.
type listElement interface {
	comparable
	GetId() uint64
	MarshalVT() ([]byte, error)
}

// DiffMaps returns next without the list elements that base has too, and the edits that restore them.
func DiffMaps(base, next *topologypb.ClusterMap) (*topologypb.ClusterMap, *topologypb.MapEdits) {
	difference, edits := next.CloneVT(), &topologypb.MapEdits{}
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

func areEqual[Element listElement](first, second Element) bool {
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
