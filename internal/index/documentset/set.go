package documentset

import (
	"iter"
	"math/bits"
	"slices"
)

// GroupSize is the number of consecutive ids in a group. The group number of an id is id / GroupSize.
const GroupSize = 64

const minSlotCount = 16

// slotTable is an open-addressing table of group numbers plus one. 0 marks an unused slot.
type slotTable []uint32

// findSlot returns the slot of groupNumber, or the unused slot in which it belongs. Consecutive groups have
// consecutive slots, so a collision needs a step that depends on the group.
func (t slotTable) findSlot(groupNumber uint32) uint32 {
	mask := uint32(len(t) - 1)
	slot := groupNumber & mask
	for t[slot] != groupNumber+1 && t[slot] != 0 {
		slot = (slot + (groupNumber*0x9e3779b1>>7 | 1)) & mask
	}
	return slot
}

// Set is a set of document ids.
type Set struct {
	slots slotTable
	// members has, for each slot, a bit for each id of its group.
	members    []uint64
	groupCount int
	count      uint64
}

// NewSet returns an empty Set with room for about capacity dense ids.
func NewSet(capacity uint64) *Set {
	slotCount := max(minSlotCount, 2<<bits.Len64(capacity/GroupSize))
	return &Set{slots: make(slotTable, slotCount), members: make([]uint64, slotCount)}
}

// BuildSet returns the Set of ids.
func BuildSet(ids ...uint32) *Set {
	s := NewSet(uint64(len(ids)))
	s.AddIDs(ids, func(uint32) {})
	return s
}

// AddIDs adds ids, and calls onDuplicate for each one that is already a member.
func (s *Set) AddIDs(ids []uint32, onDuplicate func(id uint32)) {
	s.count += uint64(len(ids))
	for {
		if ids = ids[s.addToExistingGroups(ids):]; len(ids) == 0 {
			return
		}
		if s.Contains(ids[0]) {
			onDuplicate(ids[0])
			s.count, ids = s.count-1, ids[1:]
		} else {
			s.addGroup(ids[0] / GroupSize)
		}
	}
}

// addToExistingGroups stops at a duplicate or an absent group. Its loop has no call, so it stays in registers.
func (s *Set) addToExistingGroups(ids []uint32) (addedCount int) {
	slots, members := s.slots, s.members
	for index, id := range ids {
		slot, bit := slots.findSlot(id/GroupSize), uint64(1)<<(id%GroupSize)
		if slots[slot] == 0 || members[slot]&bit != 0 {
			return index
		}
		members[slot] |= bit
	}
	return len(ids)
}

// addGroup keeps a quarter of the slots unused.
func (s *Set) addGroup(groupNumber uint32) {
	if s.groupCount++; 4*s.groupCount > 3*len(s.slots) {
		slots, members := make(slotTable, 2*len(s.slots)), make([]uint64, 2*len(s.slots))
		for number, word := range s.IterateGroups() {
			slot := slots.findSlot(number)
			slots[slot], members[slot] = number+1, word
		}
		s.slots, s.members = slots, members
	}
	s.slots[s.slots.findSlot(groupNumber)] = groupNumber + 1
}

// Clone returns a copy that shares no memory with s.
func (s *Set) Clone() *Set {
	return &Set{slots: slices.Clone(s.slots), members: slices.Clone(s.members), groupCount: s.groupCount, count: s.count}
}

// RemoveID removes id if it is a member. Its group remains.
func (s *Set) RemoveID(id uint32) {
	members := &s.members[s.slots.findSlot(id/GroupSize)]
	s.count -= *members >> (id % GroupSize) & 1
	*members &^= 1 << (id % GroupSize)
}

// GetCount returns the number of ids.
func (s *Set) GetCount() uint64 { return s.count }

// GetGroupCount returns the number of groups.
func (s *Set) GetGroupCount() int { return s.groupCount }

// GetGroup returns a bit for each member of a group.
func (s *Set) GetGroup(groupNumber uint32) uint64 { return s.members[s.slots.findSlot(groupNumber)] }

// Contains reports whether id is a member.
func (s *Set) Contains(id uint32) bool { return s.GetGroup(id/GroupSize)>>(id%GroupSize)&1 != 0 }

// IterateGroups yields the number and the members of each group, in no particular order.
func (s *Set) IterateGroups() iter.Seq2[uint32, uint64] {
	return func(yield func(uint32, uint64) bool) {
		for slot, key := range s.slots {
			if key != 0 && !yield(key-1, s.members[slot]) {
				return
			}
		}
	}
}
