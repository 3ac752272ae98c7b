package textquery

import (
	"iter"
	"math/bits"
)

// ordinalSet is a dense set of the document ordinals of one segment.
type ordinalSet []uint64

func (s ordinalSet) add(ordinal uint32)    { s[ordinal/64] |= 1 << (ordinal % 64) }
func (s ordinalSet) remove(ordinal uint32) { s[ordinal/64] &^= 1 << (ordinal % 64) }

func (s ordinalSet) contains(ordinal uint32) bool { return s[ordinal/64]>>(ordinal%64)&1 != 0 }

// fill adds the ordinals below count.
func (s ordinalSet) fill(count int) {
	for index := range s {
		s[index] = ^uint64(0) >> max(0, (index+1)*64-count)
	}
}

// findNext returns the lowest member that is at least start.
func (s ordinalSet) findNext(start uint32) (ordinal uint32, isFound bool) {
	mask := ^uint64(0) << (start % 64)
	for index := int(start / 64); index < len(s); index++ {
		if word := s[index] & mask; word != 0 {
			return uint32(index*64 + bits.TrailingZeros64(word)), true
		}
		mask = ^uint64(0)
	}
	return 0, false
}

func (s ordinalSet) intersectWith(other ordinalSet) {
	for index, word := range other {
		s[index] &= word
	}
}

func (s ordinalSet) uniteWith(other ordinalSet) {
	for index, word := range other {
		s[index] |= word
	}
}

// complementWithin replaces s by the members of universe that are not in s.
func (s ordinalSet) complementWithin(universe ordinalSet) {
	for index, word := range universe {
		s[index] = word &^ s[index]
	}
}

func (s ordinalSet) subtractSet(other ordinalSet) {
	for index, word := range other {
		s[index] &^= word
	}
}

// iterateOrdinals yields the members in ascending order.
func (s ordinalSet) iterateOrdinals() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

func (s ordinalSet) listOrdinals() []uint32 {
	count := 0
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	if count == 0 {
		return nil
	}
	ordinals, index := make([]uint32, count), 0
	for ordinal := range s.iterateOrdinals() {
		ordinals[index] = ordinal
		index++
	}
	return ordinals
}

// sumValues returns the sum of the members' values, which are indexed by ordinal.
func (s ordinalSet) sumValues(values []uint32) (sum uint64) {
	for ordinal := range s.iterateOrdinals() {
		sum += uint64(values[ordinal])
	}
	return sum
}
