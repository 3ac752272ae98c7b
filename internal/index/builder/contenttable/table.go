package contenttable

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/paging"
)

const (
	minSlotCount  = 64
	pageSlotCount = 256
	// formatVersion also covers the derivation of a ContentID, and which bodies have one.
	formatVersion     = 6
	encodedEntryBytes = len(ContentID{}) + 4
	// lostFlag is in the last byte of a ContentID. ComputeContentID clears it, and DeriveLostID sets it.
	lostFlag = 1
)

// ContentID identifies everything that determines the tokens of a body.
type ContentID [16]byte

// ComputeContentID returns the id of the body that descriptor describes: the start of its SHA-256,
// which is masked with a digest of its extraction.Variant unless that is the default. Hashing the two together
// would give the same id to a body that consists of them.
func ComputeContentID(descriptor *object.Descriptor) ContentID {
	return ComputeTypeMask(descriptor).DeriveContentID(descriptor)
}

// TypeMask is the part of a ContentID that depends only on the content type.
type TypeMask ContentID

// ComputeTypeMask returns the mask of the content type of descriptor.
func ComputeTypeMask(descriptor *object.Descriptor) TypeMask {
	if variant := extraction.GetVariant(descriptor); variant != extraction.PlainVariant {
		return TypeMask(computeMask(fmt.Appendf(nil, "%s %t %t %t %t", variant.Charset, variant.HasUTF8Label, variant.IsHTML, variant.IsMail, variant.IsText)))
	}
	return TypeMask{}
}

// DeriveContentID is ComputeContentID for a descriptor whose content type has mask m.
func (m TypeMask) DeriveContentID(descriptor *object.Descriptor) ContentID {
	return ContentID(descriptor.SHA256[:]).applyMask(ContentID(m))
}

func computeMask(input []byte) ContentID {
	digest := sha256.Sum256(input)
	return ContentID(digest[:])
}

func (id ContentID) hasLostFlag() bool { return id[len(id)-1]&lostFlag != 0 }

// applyMask returns the XOR of id and mask, without lostFlag.
func (id ContentID) applyMask(mask ContentID) ContentID {
	for index := range id {
		id[index] ^= mask[index]
	}
	id[len(id)-1] &^= lostFlag
	return id
}

// DeriveChunkID returns the id for those bodies of this content that include the chunk of ref.
func (id ContentID) DeriveChunkID(ref object.ChunkRef) ContentID {
	// The mask depends on id, so that a chunk that occurs twice does not cancel itself.
	return id.applyMask(computeMask(ref.Append(id[:])))
}

// DeriveLostID returns the id for the lost bodies of this content. Both ids have the same home slot, so a second lookup is cheap.
// It is idempotent, since a lost document is detached again after its segment is deleted.
func (id ContentID) DeriveLostID() ContentID {
	id[len(id)-1] |= lostFlag
	return id
}

// Entry is one slot of a Table.
type Entry struct {
	Content ContentID
	// Document is 0 in an empty slot.
	Document uint32
	// Round is the caller's logical time of the last use. It is not encoded.
	Round uint32
}

// Table is a hash table of entries, keyed by Content.
type Table struct {
	cache *paging.Cache
	// hasLostEntries is set once the table has had an id with lostFlag. Until then, their lookups probe no slot.
	hasLostEntries bool
	// pages have slotCount slots, which is a power of two, and are at most three quarters full. A page is empty until its first entry.
	pages            []paging.Array[Entry]
	slotCount, count int
	// multiplier is odd and random, so that a client cannot choose bodies whose slots collide. The slots
	// are about in the order of the hashes, so a resize reads and writes the pages sequentially.
	multiplier uint64
	// prefetchSum keeps the compiler from removing the loads of PrefetchEntries.
	prefetchSum uint32
}

// New returns an empty Table. cache may be nil.
func New(cache *paging.Cache) *Table {
	table := &Table{cache: cache, multiplier: rand.Uint64() | 1}
	table.resize(0)
	return table
}

// GetCount returns the number of entries.
func (t *Table) GetCount() int { return t.count }

// GetMemoryBytes returns the size of the slots, evicted ones included.
func (t *Table) GetMemoryBytes() int64 { return int64(t.slotCount) * int64(unsafe.Sizeof(Entry{})) }

func (t *Table) getHomeIndex(content ContentID) int {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(content[:])*t.multiplier, uint64(t.slotCount))
	return int(index)
}

func (t *Table) getSlot(index int) Entry {
	if slots := t.pages[index/pageSlotCount].Load(); slots != nil {
		return slots[index%pageSlotCount]
	}
	return Entry{}
}

func (t *Table) setSlot(index int, entry Entry) {
	page := &t.pages[index/pageSlotCount]
	if page.GetCount() == 0 {
		*page = paging.NewArray(t.cache, make([]Entry, min(pageSlotCount, t.slotCount)))
	}
	page.SetElement(index%pageSlotCount, entry)
}

// findSlot returns the slot of content, or the empty slot in which it belongs.
func (t *Table) findSlot(content ContentID) (index int, entry Entry) {
	for index = t.getHomeIndex(content); ; index = (index + 1) & (t.slotCount - 1) {
		if entry = t.getSlot(index); entry.Document == 0 || entry.Content == content {
			return index, entry
		}
	}
}

// iterateEntries yields the entries in the order of their slots.
func (t *Table) iterateEntries(yield func(Entry) bool) {
	for _, page := range t.pages {
		for _, entry := range page.Load() {
			if entry.Document != 0 && !yield(entry) {
				return
			}
		}
	}
}

// PrefetchEntries loads those home slots of contents that are in memory. The loads are independent, so their cache
// misses overlap, which those of successive lookups do not.
func (t *Table) PrefetchEntries(contents []ContentID) {
	for _, content := range contents {
		index := t.getHomeIndex(content)
		if slots := t.pages[index/pageSlotCount].Peek(); len(slots) > 0 {
			t.prefetchSum += slots[index%pageSlotCount].Document
		}
	}
}

// FindEntry returns the entry of content, or one whose Document is 0.
func (t *Table) FindEntry(content ContentID) (entry Entry) {
	if t.hasLostEntries || !content.hasLostFlag() {
		_, entry = t.findSlot(content)
	}
	return entry
}

// PutEntry adds entry, whose Document is not 0, or replaces the one with its Content.
func (t *Table) PutEntry(entry Entry) {
	t.hasLostEntries = t.hasLostEntries || entry.Content.hasLostFlag()
	index, previous := t.findSlot(entry.Content)
	if previous.Document == 0 {
		if t.count++; 4*t.count > 3*t.slotCount {
			t.resize(t.count)
			index, _ = t.findSlot(entry.Content)
		}
	}
	if entry != previous {
		t.setSlot(index, entry)
	}
}

// resize moves the entries into the smallest array that has room for entryCount of them. After a panic, t is unchanged.
func (t *Table) resize(entryCount int) {
	resized := *t
	resized.slotCount = max(minSlotCount, 1<<bits.Len(uint(entryCount*4/3)))
	resized.pages = make([]paging.Array[Entry], max(1, resized.slotCount/pageSlotCount))
	for entry := range t.iterateEntries {
		index, _ := resized.findSlot(entry.Content)
		resized.setSlot(index, entry)
	}
	*t = resized
}

// RemoveEntries removes the selected entries of at most slotCount slots from startIndex. It returns
// the index at which to continue, or 0 at the end. If the table grows between two calls, they may
// skip entries or see some twice.
func (t *Table) RemoveEntries(startIndex, slotCount int, shouldRemove func(Entry) bool) (nextIndex int) {
	endIndex := startIndex + min(slotCount, t.slotCount-startIndex)
	for index := startIndex; index < endIndex; index++ {
		for entry := t.getSlot(index); entry.Document != 0 && shouldRemove(entry); entry = t.getSlot(index) {
			t.clearSlot(index)
		}
	}
	if endIndex < t.slotCount {
		return endIndex
	}
	if t.slotCount > max(minSlotCount, 16*t.count) {
		t.resize(2 * t.count)
	}
	return 0
}

// clearSlot removes an entry and shifts the rest of its probe sequence back.
func (t *Table) clearSlot(emptyIndex int) {
	mask := t.slotCount - 1
	for index := (emptyIndex + 1) & mask; ; index = (index + 1) & mask {
		entry := t.getSlot(index)
		if entry.Document == 0 {
			break
		}
		if (index-t.getHomeIndex(entry.Content))&mask >= (index-emptyIndex)&mask {
			t.setSlot(emptyIndex, entry)
			emptyIndex = index
		}
	}
	t.setSlot(emptyIndex, Entry{})
	t.count--
}

// AppendEncoding appends the encoding of the table to buffer.
func (t *Table) AppendEncoding(buffer []byte) []byte {
	buffer = append(slices.Grow(buffer, 1+t.count*encodedEntryBytes), formatVersion)
	for entry := range t.iterateEntries {
		buffer = binary.LittleEndian.AppendUint32(append(buffer, entry.Content[:]...), entry.Document)
	}
	return buffer
}

// Decode returns the entries of an encoded table whose document isKept accepts. It allocates slots for at most maxKeptCount of them in advance.
func Decode(cache *paging.Cache, encoded []byte, maxKeptCount int, isKept func(document uint32) bool) (*Table, error) {
	if len(encoded)%encodedEntryBytes != 1 || encoded[0] != formatVersion {
		return nil, fmt.Errorf("content table of %d bytes is not in format version %d: %w", len(encoded), formatVersion, codec.ErrMalformed)
	}
	table := New(cache)
	table.resize(min(len(encoded)/encodedEntryBytes, maxKeptCount))
	encoded = encoded[1:]
	for _, index := range table.sortByHomePage(encoded) {
		fields := encoded[int(index)*encodedEntryBytes:]
		entry := Entry{Content: ContentID(fields), Document: binary.LittleEndian.Uint32(fields[len(ContentID{}):])}
		if entry.Document == 0 || table.FindEntry(entry.Content).Document != 0 {
			return nil, fmt.Errorf("content %x has document 0 or occurs twice: %w", entry.Content, codec.ErrMalformed)
		}
		if isKept(entry.Document) {
			table.PutEntry(entry)
		}
	}
	return table, nil
}

// sortByHomePage returns the indexes of the encoded entries in an order in which their insertion writes each page once.
func (t *Table) sortByHomePage(encoded []byte) []uint32 {
	indexes, offsets := make([]uint32, len(encoded)/encodedEntryBytes), make([]int, len(t.pages)+1)
	getPageIndex := func(index int) int {
		return t.getHomeIndex(ContentID(encoded[index*encodedEntryBytes:])) / pageSlotCount
	}
	for index := range indexes {
		offsets[getPageIndex(index)+1]++
	}
	for pageIndex := range t.pages {
		offsets[pageIndex+1] += offsets[pageIndex]
	}
	for index := range indexes {
		offset := &offsets[getPageIndex(index)]
		indexes[*offset] = uint32(index)
		*offset++
	}
	return indexes
}
