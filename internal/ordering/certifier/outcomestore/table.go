package outcomestore

import (
	"hash/maphash"
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	itemsPerPage = 256
	minSlotCount = 64
)

// Table is a memory table. Its decisions are immutable once Freeze has returned it.
//
// It is a hash table with linear probing over an append-only list of items. Unlike in a Go map, a
// new key touches one random cache line, which can be prefetched.
type Table struct {
	// A used slot holds 32 bits of the key's hash above the item's index plus one. The count of slots
	// is a power of two, and at most half are used.
	slots     []uint64
	seed      maphash.Seed
	pages     []*[itemsPerPage]item
	itemCount uint32

	minVersion, maxVersion keyspace.Version
	chosenIDCount          uint64
	isFlushed              bool
}

// newTable returns a table that does not grow until it has more than expectedCount items.
func newTable(expectedCount uint32) *Table {
	return &Table{slots: make([]uint64, max(minSlotCount, 2<<bits.Len32(expectedCount))), seed: maphash.MakeSeed()}
}

func (t *Table) getItem(index uint32) *item { return &t.pages[index/itemsPerPage][index%itemsPerPage] }

// hashKey is seeded, so that no choice of ids fills one region of the table.
func (t *Table) hashKey(key Key) uint32 { return uint32(maphash.Comparable(t.seed, key)) }

func (t *Table) getSlot(position uint32) *uint64 { return &t.slots[position&uint32(len(t.slots)-1)] }

// probe returns the slot and the item of key, or else the unused slot for it and nil.
func (t *Table) probe(key Key, hash uint32) (*uint64, *item) {
	for position := hash; ; position++ {
		slot := t.getSlot(position)
		if *slot == 0 {
			return slot, nil
		}
		if uint32(*slot>>32) == hash {
			if it := t.getItem(uint32(*slot) - 1); it.key == key {
				return slot, it
			}
		}
	}
}

func (t *Table) put(key Key, value Value) {
	if t.itemCount == 0 {
		t.minVersion = value.Version
	}
	t.maxVersion = value.Version
	hash := t.hashKey(key)
	slot, existing := t.probe(key, hash)
	if existing != nil {
		existing.value = value
		return
	}
	if t.itemCount%itemsPerPage == 0 {
		t.pages = append(t.pages, new([itemsPerPage]item))
	}
	*t.getItem(t.itemCount) = item{key: key, value: value}
	t.itemCount++
	*slot = uint64(hash)<<32 | uint64(t.itemCount)
	if key.isChosen() {
		t.chosenIDCount++
	}
	if int(t.itemCount) > len(t.slots)/2 {
		t.grow()
	}
}

// grow doubles the slots in one sequential pass that reads no item.
func (t *Table) grow() {
	previous := t.slots
	t.slots = make([]uint64, 2*len(previous))
	for _, slot := range previous {
		if slot != 0 {
			position := uint32(slot >> 32)
			for *t.getSlot(position) != 0 {
				position++
			}
			*t.getSlot(position) = slot
		}
	}
}

func (t *Table) getSortedItems() []item {
	items := make([]item, t.itemCount)
	for index, page := range t.pages {
		copy(items[index*itemsPerPage:], page[:])
	}
	slices.SortFunc(items, func(a, b item) int { return compareKeys(a.key, b.key) })
	return items
}
