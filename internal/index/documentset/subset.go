package documentset

import "math/bits"

// Subset is an immutable subset of a Set that numbers its members from 0. It shares the slots of the Set, so
// the probe for any id of the Set takes a predictable branch.
type Subset struct {
	Set
	// firstIndexes has, for each slot, the number of members in the earlier slots.
	firstIndexes []uint32
}

// BuildSubset returns the Subset of the members of s that are in lists.
func (s *Set) BuildSubset(lists ...[]uint32) *Subset {
	slots, members := s.slots, make([]uint64, len(s.slots))
	for _, ids := range lists {
		for _, id := range ids {
			members[slots.findSlot(id/GroupSize)] |= 1 << (id % GroupSize)
		}
	}
	for slot, word := range s.members {
		members[slot] &= word
	}
	return s.newSubset(members)
}

// NumberMembers returns the Subset of all members. s must not be modified afterwards.
func (s *Set) NumberMembers() *Subset { return s.newSubset(s.members) }

func (s *Set) newSubset(members []uint64) *Subset {
	slots, firstIndexes := s.slots, make([]uint32, len(s.slots))
	count := 0
	for slot, word := range members {
		firstIndexes[slot] = uint32(count)
		count += bits.OnesCount64(word)
	}
	return &Subset{Set: Set{slots: slots, members: members, groupCount: s.groupCount, count: uint64(count)}, firstIndexes: firstIndexes}
}

// FindIndex returns the number of id, which is below GetCount, if it is a member.
func (s *Subset) FindIndex(id uint32) (index int, isFound bool) {
	slot := s.slots.findSlot(id / GroupSize)
	higherMembers := s.members[slot] >> (id % GroupSize)
	return int(s.firstIndexes[slot]) + bits.OnesCount64(higherMembers>>1), higherMembers&1 != 0
}

// SelectMembers returns the ascending indexes in ids of the members, in buffer. ids has at most 256 elements.
func (s *Subset) SelectMembers(buffer *[256]uint8, ids []uint32) []uint8 {
	slots, members, count := s.slots, s.members, uint64(0)
	for index, id := range ids {
		buffer[uint8(count)] = uint8(index)
		count += members[slots.findSlot(id/GroupSize)] >> (id % GroupSize) & 1
	}
	return buffer[:count]
}
