package contenttable

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/index/extraction"
)

const (
	minSlotCount = 64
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
	// hasLostEntries is set once the table has had an id with lostFlag. Until then, their lookups probe no slot.
	hasLostEntries bool
	// slots has a power-of-two length and is at most three quarters full.
	slots []Entry
	count int
	// multiplier is odd and random, so that a client cannot choose bodies whose slots collide.
	multiplier uint64
	// prefetchSum keeps the compiler from removing the loads of PrefetchEntries.
	prefetchSum uint32
}

// New returns an empty Table.
func New() *Table {
	table := &Table{}
	table.resize(0)
	return table
}

// GetCount returns the number of entries.
func (t *Table) GetCount() int { return t.count }

// GetMemoryBytes returns the size of the slots.
func (t *Table) GetMemoryBytes() int64 { return int64(len(t.slots)) * int64(unsafe.Sizeof(Entry{})) }

func (t *Table) getHomeIndex(content ContentID) int {
	index, _ := bits.Mul64(binary.LittleEndian.Uint64(content[:])*t.multiplier, uint64(len(t.slots)))
	return int(index)
}

// findSlot returns the slot of content, or the empty slot in which it belongs.
func (t *Table) findSlot(content ContentID) *Entry {
	for index := t.getHomeIndex(content); ; index = (index + 1) & (len(t.slots) - 1) {
		if slot := &t.slots[index]; slot.Document == 0 || slot.Content == content {
			return slot
		}
	}
}

// PrefetchEntries loads the home slots of contents. The loads are independent, so their cache
// misses overlap, which those of successive lookups do not.
func (t *Table) PrefetchEntries(contents []ContentID) {
	for _, content := range contents {
		t.prefetchSum += t.slots[t.getHomeIndex(content)].Document
	}
}

// FindEntry returns the entry of content, or nil. The pointer is valid until the table changes.
func (t *Table) FindEntry(content ContentID) *Entry {
	if !t.hasLostEntries && content.hasLostFlag() {
		return nil
	}
	if slot := t.findSlot(content); slot.Document != 0 {
		return slot
	}
	return nil
}

// InsertEntry adds entry, whose Content is absent and whose Document is not 0.
func (t *Table) InsertEntry(entry Entry) {
	t.hasLostEntries = t.hasLostEntries || entry.Content.hasLostFlag()
	if t.count++; 4*t.count > 3*len(t.slots) {
		t.resize(t.count)
	}
	*t.findSlot(entry.Content) = entry
}

// resize moves the entries into the smallest array that has room for entryCount of them.
func (t *Table) resize(entryCount int) {
	previous := t.slots
	t.slots = make([]Entry, max(minSlotCount, 1<<bits.Len(uint(entryCount*4/3))))
	t.multiplier = rand.Uint64() | 1
	for _, entry := range previous {
		if entry.Document != 0 {
			*t.findSlot(entry.Content) = entry
		}
	}
}

// RemoveEntries removes the selected entries of at most slotCount slots from startIndex. It returns
// the index at which to continue, or 0 at the end. If the table grows between two calls, they may
// skip entries or see some twice.
func (t *Table) RemoveEntries(startIndex, slotCount int, shouldRemove func(Entry) bool) (nextIndex int) {
	endIndex := startIndex + min(slotCount, len(t.slots)-startIndex)
	for index := startIndex; index < endIndex; index++ {
		for t.slots[index].Document != 0 && shouldRemove(t.slots[index]) {
			t.clearSlot(index)
		}
	}
	if endIndex < len(t.slots) {
		return endIndex
	}
	if len(t.slots) > max(minSlotCount, 16*t.count) {
		t.resize(2 * t.count)
	}
	return 0
}

// clearSlot removes an entry and shifts the rest of its probe sequence back.
func (t *Table) clearSlot(emptyIndex int) {
	mask := len(t.slots) - 1
	for index := (emptyIndex + 1) & mask; t.slots[index].Document != 0; index = (index + 1) & mask {
		if (index-t.getHomeIndex(t.slots[index].Content))&mask >= (index-emptyIndex)&mask {
			t.slots[emptyIndex], emptyIndex = t.slots[index], index
		}
	}
	t.slots[emptyIndex] = Entry{}
	t.count--
}

// AppendEncoding appends the encoding of the table to buffer.
func (t *Table) AppendEncoding(buffer []byte) []byte {
	buffer = append(buffer, make([]byte, 1+t.count*encodedEntryBytes)...)[:len(buffer)]
	buffer = append(buffer, formatVersion)
	for index := range t.slots {
		if entry := &t.slots[index]; entry.Document != 0 {
			buffer = binary.LittleEndian.AppendUint32(append(buffer, entry.Content[:]...), entry.Document)
		}
	}
	return buffer
}

// Decode returns the entries of an encoded table whose document isKept accepts. It allocates slots for at most maxKeptCount of them in advance.
func Decode(encoded []byte, maxKeptCount int, isKept func(document uint32) bool) (*Table, error) {
	if len(encoded)%encodedEntryBytes != 1 || encoded[0] != formatVersion {
		return nil, fmt.Errorf("content table of %d bytes is not in format version %d: %w", len(encoded), formatVersion, codec.ErrMalformed)
	}
	table := &Table{}
	table.resize(min(len(encoded)/encodedEntryBytes, maxKeptCount))
	for encoded = encoded[1:]; len(encoded) > 0; encoded = encoded[encodedEntryBytes:] {
		entry := Entry{Content: ContentID(encoded), Document: binary.LittleEndian.Uint32(encoded[len(ContentID{}):])}
		if entry.Document == 0 || table.FindEntry(entry.Content) != nil {
			return nil, fmt.Errorf("content %x has document 0 or occurs twice: %w", entry.Content, codec.ErrMalformed)
		}
		if isKept(entry.Document) {
			table.InsertEntry(entry)
		}
	}
	return table, nil
}
