package segment

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

const (
	minSlotCount = 256
	prefixBytes  = analysis.TermPaddingBytes
)

// termTable assigns dense numbers to terms. It is an open-addressing hash table without pointers.
type termTable struct {
	slots []termSlot
	// Term i is text[offsets[i]:offsets[i+1]].
	text    []byte
	offsets []uint32
	// The seeds are random, so that no body collides predictably. They do not affect the output.
	seed       maphash.Seed
	multiplier uint64
	// loaded keeps the compiler from removing the loads that prefetch slots.
	loaded uint32
	// sorted and sortBuffer are scratch space of sortTerms.
	sorted, sortBuffer []termSlot
}

// termSlot identifies a term of up to prefixBytes without another memory access.
type termSlot struct {
	prefix uint64
	number uint32
	// tag is the hash with the term's length in the low byte. It is 0 in an empty slot.
	tag uint32
}

func newTermTable(slotCount int) termTable {
	return termTable{slots: make([]termSlot, slotCount), offsets: []uint32{0}, seed: maphash.MakeSeed(), multiplier: rand.Uint64() | 1}
}

// loadPrefix returns the first prefixBytes of term, zero-padded, as a number that sorts like the
// bytes. term must have a capacity of at least prefixBytes.
func loadPrefix(term []byte) uint64 {
	return binary.BigEndian.Uint64(term[:prefixBytes]) &^ (^uint64(0) >> (8 * uint(len(term))))
}

func (t *termTable) getTermCount() int { return len(t.offsets) - 1 }

func (t *termTable) getTerm(number uint32) []byte {
	return t.text[t.offsets[number]:t.offsets[number+1]]
}

// getMemoryBytes includes the slots and the scratch space that the terms need.
func (t *termTable) getMemoryBytes() int { return len(t.text) + 88*t.getTermCount() }

// getHomeIndex maps the 24 hash bits of tag to a slot.
func (t *termTable) getHomeIndex(tag uint32) int {
	return int(uint64(tag&^0xff) * uint64(len(t.slots)) >> 32)
}

// appendNumbers appends the number of each token's term to numbers, and adds new terms.
func (t *termTable) appendNumbers(numbers []uint32, batch *analysis.Batch) []uint32 {
	start := len(numbers)
	numbers = slices.Grow(numbers, len(batch.Tokens))[:start+len(batch.Tokens)]
	// The slots are loaded in a loop of their own, so that their cache misses overlap.
	tags, loaded := numbers[start:], t.loaded
	for tokenIndex, token := range batch.Tokens {
		term := batch.GetTerm(token)
		hash := loadPrefix(term)
		if len(term) > prefixBytes {
			hash = maphash.Bytes(t.seed, term)
		}
		high, low := bits.Mul64(hash, t.multiplier)
		tags[tokenIndex] = uint32((high^low)*0x9e3779b97f4a7c15>>32)&^0xff | uint32(len(term))
	}
	for _, tag := range tags {
		loaded ^= t.slots[t.getHomeIndex(tag)].tag
	}
	t.loaded = loaded
	for tokenIndex, token := range batch.Tokens {
		term := batch.GetTerm(token)
		prefix, tag := loadPrefix(term), tags[tokenIndex]
		for index := t.getHomeIndex(tag); ; index = (index + 1) & (len(t.slots) - 1) {
			slot := &t.slots[index]
			if slot.tag == tag && slot.prefix == prefix && (len(term) <= prefixBytes || bytes.Equal(t.getTerm(slot.number), term)) {
				numbers[start+tokenIndex] = slot.number
				break
			}
			if slot.tag == 0 {
				*slot = termSlot{prefix, uint32(t.getTermCount()), tag}
				numbers[start+tokenIndex] = slot.number
				t.addTerm(term)
				break
			}
		}
	}
	return numbers
}

func (t *termTable) addTerm(term []byte) {
	t.text = append(t.text, term...)
	t.offsets = append(t.offsets, uint32(len(t.text)))
	if 2*t.getTermCount() <= len(t.slots) {
		return
	}
	previous := t.slots
	t.slots = make([]termSlot, 2*len(previous))
	for _, slot := range previous {
		if slot.tag != 0 {
			index := t.getHomeIndex(slot.tag)
			for t.slots[index].tag != 0 {
				index = (index + 1) & (len(t.slots) - 1)
			}
			t.slots[index] = slot
		}
	}
}

// reset removes all terms. It keeps the memory unless most of it was unused.
func (t *termTable) reset() {
	if len(t.slots) > max(minSlotCount, 16*t.getTermCount()) {
		*t = newTermTable(max(minSlotCount, 2<<bits.Len(uint(t.getTermCount()))))
		return
	}
	clear(t.slots)
	t.text, t.offsets = t.text[:0], t.offsets[:1]
}

// sortTerms returns the terms in byte order. Only the numbers in the result are meaningful.
func (t *termTable) sortTerms() []termSlot {
	count := t.getTermCount()
	t.text = slices.Grow(t.text, prefixBytes)
	t.sorted, t.sortBuffer = slices.Grow(t.sorted[:0], count)[:count], slices.Grow(t.sortBuffer[:0], count)[:count]
	for number := range t.sorted {
		t.sorted[number].number = uint32(number)
	}
	t.sortSuffixes(t.sorted, 0)
	return t.sorted
}

// sortSuffixes sorts terms that are equal in their first depth bytes.
func (t *termTable) sortSuffixes(terms []termSlot, depth int) {
	for index := range terms {
		terms[index].prefix = loadPrefix(t.getTerm(terms[index].number)[depth:])
	}
	sortByPrefix(terms, t.sortBuffer[:len(terms)], 56)
	for start := 0; start < len(terms); {
		end := start + 1
		for end < len(terms) && terms[end].prefix == terms[start].prefix {
			end++
		}
		// Terms are distinct and contain no NUL, so terms with equal prefixes fill the prefix.
		if end-start > 1 {
			t.sortSuffixes(terms[start:end], depth+prefixBytes)
		}
		start = end
	}
}

// sortByPrefix is a most-significant-digit radix sort that starts with the byte at shift.
func sortByPrefix(terms, buffer []termSlot, shift int) {
	const insertionSortLimit = 32
	if len(terms) <= insertionSortLimit {
		for next := 1; next < len(terms); next++ {
			term, index := terms[next], next
			for ; index > 0 && terms[index-1].prefix > term.prefix; index-- {
				terms[index] = terms[index-1]
			}
			terms[index] = term
		}
		return
	}
	var offsets [256]uint32
	for _, term := range terms {
		offsets[byte(term.prefix>>shift)]++
	}
	convertCountsToOffsets(offsets[:])
	for _, term := range terms {
		offset := &offsets[byte(term.prefix>>shift)]
		buffer[*offset] = term
		*offset++
	}
	copy(terms, buffer)
	var start uint32
	for _, end := range &offsets {
		if end-start > 1 && shift > 0 {
			sortByPrefix(terms[start:end], buffer[start:end], shift-8)
		}
		start = end
	}
}

func convertCountsToOffsets(counts []uint32) {
	var offset uint32
	for index, count := range counts {
		counts[index] = offset
		offset += count
	}
}
