package segment

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/index/documentset"
)

// groupSearchCost is the cost of a binary search for an idGroup, in probes of a documentset.Set.
const groupSearchCost = 16

// idGroup holds the ids of a segment that have one group number of package documentset.
type idGroup struct {
	number, firstOrdinal uint32
	members              uint64
}

func groupIDs(ids []uint32) (groups []idGroup) {
	for ordinal, id := range ids {
		if len(groups) == 0 || groups[len(groups)-1].number != id/documentset.GroupSize {
			groups = append(groups, idGroup{number: id / documentset.GroupSize, firstOrdinal: uint32(ordinal)})
		}
		groups[len(groups)-1].members |= 1 << (id % documentset.GroupSize)
	}
	return slices.Clone(groups)
}

// SelectOrdinals sets the bit in ordinals of each document of the segment that is in documents, and returns their number.
func (s *Segment) SelectOrdinals(documents *documentset.Set, ordinals []uint64) (count int) {
	groups := s.idGroups.Load()
	if documents.GetGroupCount()*groupSearchCost >= len(groups) {
		for _, group := range groups {
			if selected := documents.GetGroup(group.number) & group.members; selected != 0 {
				count += group.selectOrdinals(selected, ordinals)
			}
		}
		return count
	}
	for number, members := range documents.IterateGroups() {
		index, isFound := slices.BinarySearchFunc(groups, number, func(group idGroup, number uint32) int { return cmp.Compare(group.number, number) })
		if isFound {
			count += groups[index].selectOrdinals(members&groups[index].members, ordinals)
		}
	}
	return count
}

// selectOrdinals takes a subset of g.members. It visits the subset or its complement, whichever is smaller.
func (g idGroup) selectOrdinals(selected uint64, ordinals []uint64) int {
	count, memberCount := bits.OnesCount64(selected), bits.OnesCount64(g.members)
	var word uint64
	if shift := bits.TrailingZeros64(g.members); g.members>>shift == 1<<memberCount-1 {
		word, selected = selected>>shift, 0
	} else if 2*count > memberCount {
		word, selected = 1<<memberCount-1, g.members&^selected
	}
	for ; selected != 0; selected &= selected - 1 {
		word ^= 1 << (bits.OnesCount64(g.members&(selected&-selected-1)) % 64)
	}
	ordinals[g.firstOrdinal/64] |= word << (g.firstOrdinal % 64)
	if overflow := word >> (64 - g.firstOrdinal%64); overflow != 0 {
		ordinals[g.firstOrdinal/64+1] |= overflow
	}
	return count
}
