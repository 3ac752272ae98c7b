package bindings

import "math/bits"

// recordSet is a set of the record indexes of a page.
type recordSet [4]uint64

func (s *recordSet) addRecord(index uint8)     { s[index/64] |= 1 << (index % 64) }
func (s *recordSet) contains(index uint8) bool { return s[index/64]>>(index%64)&1 != 0 }
func (s *recordSet) isEmpty() bool             { return s[0]|s[1]|s[2]|s[3] == 0 }

func (s *recordSet) countRecords() int {
	return bits.OnesCount64(s[0]) + bits.OnesCount64(s[1]) + bits.OnesCount64(s[2]) + bits.OnesCount64(s[3])
}

func (s *recordSet) uniteWith(other *recordSet) {
	for index, word := range other {
		s[index] |= word
	}
}

func (s *recordSet) intersectWith(other *recordSet) {
	for index, word := range other {
		s[index] &= word
	}
}

// selectSlots returns, in buffer, the slots of span whose records are members.
func (s *recordSet) selectSlots(buffer *[256]uint8, span Span) []uint8 {
	count := uint8(0)
	for offset, index := range span.leaf.slots[span.start:span.end] {
		buffer[count] = uint8(span.start + offset)
		count += uint8(s[index/64] >> (index % 64) & 1)
	}
	return buffer[:count]
}
