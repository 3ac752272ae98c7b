package pintable

import (
	"cmp"
	"iter"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const treeDegree = 32

// Pin is immutable once a Table holds it.
type Pin struct {
	ID string
	// Owner is the principal that created the pin, or empty for a pin of the system.
	Owner       string
	Version     keyspace.Version
	Range       keyspace.Range
	ExpiresAtMs uint64
	// EpochBound is positive for a hold, which keeps the chunks below that lease epoch, and has no extent.
	EpochBound uint64
}

// IsHold reports whether p keeps chunks instead of versions.
func (p *Pin) IsHold() bool { return p.EpochBound > 0 }

// Extent is what a pin keeps readable: the versions from Version onward in Range.
type Extent struct {
	Range   keyspace.Range
	Version keyspace.Version
}

// GetExtent returns what p keeps readable.
func (p *Pin) GetExtent() Extent { return Extent{Range: p.Range, Version: p.Version} }

func compareExtents(a, b Extent) int {
	if order := strings.Compare(a.Range.Start, b.Range.Start); order != 0 {
		return order
	}
	return cmp.Or(strings.Compare(a.Range.End, b.Range.End), cmp.Compare(a.Version, b.Version))
}

func compareExpiries(a, b *Pin) int {
	return cmp.Or(cmp.Compare(a.ExpiresAtMs, b.ExpiresAtMs), strings.Compare(a.ID, b.ID))
}

// Table is a set of pins with distinct ids. It is not safe for concurrent use.
type Table struct {
	byID     *btreemap.BTreeMap[string, *Pin]
	byExpiry *btreemap.BTreeMap[*Pin, struct{}]
	// countByExtent and countByOwner hold only positive counts.
	countByExtent *btreemap.BTreeMap[Extent, int]
	countByOwner  map[string]int
}

// New returns an empty Table.
func New() *Table {
	return &Table{
		byID:          btreemap.New[string, *Pin](treeDegree, strings.Compare),
		byExpiry:      btreemap.New[*Pin, struct{}](treeDegree, compareExpiries),
		countByExtent: btreemap.New[Extent, int](treeDegree, compareExtents),
		countByOwner:  map[string]int{},
	}
}

// GetCount returns the number of pins.
func (t *Table) GetCount() int { return t.byID.Len() }

// GetOwnerCount returns the number of pins of owner.
func (t *Table) GetOwnerCount(owner string) int { return t.countByOwner[owner] }

// HasPin reports whether a pin has id.
func (t *Table) HasPin(id string) bool { return t.byID.Has(id) }

// FindPin returns the pin with id, or nil.
func (t *Table) FindPin(id string) *Pin {
	_, pin, _ := t.byID.Get(id)
	return pin
}

// ListPins returns the pins whose ids start with prefix, in id order.
func (t *Table) ListPins(prefix string) iter.Seq2[string, *Pin] {
	idRange := keyspace.NewPrefixRange(prefix)
	return t.byID.Ascend(btreemap.GE(idRange.Start), btreemap.LT(idRange.End))
}

// SetPin adds pin, or replaces the one with the same id.
func (t *Table) SetPin(pin *Pin) {
	t.adjustCounts(pin, 1)
	if _, previous, isRenewal := t.byID.ReplaceOrInsert(pin.ID, pin); isRenewal {
		t.byExpiry.Delete(previous)
		t.adjustCounts(previous, -1)
	}
	t.byExpiry.ReplaceOrInsert(pin, struct{}{})
}

// RemovePin removes the pin with id, if there is one.
func (t *Table) RemovePin(id string) {
	if _, pin, isFound := t.byID.Delete(id); isFound {
		t.byExpiry.Delete(pin)
		t.adjustCounts(pin, -1)
	}
}

// RemoveExpiredPins removes and returns up to maxCount pins that expire at or before nowMs, earliest first.
func (t *Table) RemoveExpiredPins(nowMs uint64, maxCount int) (removed []*Pin) {
	for range maxCount {
		pin, _, isFound := t.byExpiry.Min()
		if !isFound || pin.ExpiresAtMs > nowMs {
			break
		}
		t.RemovePin(pin.ID)
		removed = append(removed, pin)
	}
	return removed
}

func (t *Table) adjustCounts(pin *Pin, delta int) {
	if t.countByOwner[pin.Owner] += delta; t.countByOwner[pin.Owner] == 0 {
		delete(t.countByOwner, pin.Owner)
	}
	if pin.IsHold() {
		return
	}
	extent := pin.GetExtent()
	_, count, _ := t.countByExtent.Get(extent)
	if count+delta == 0 {
		t.countByExtent.Delete(extent)
	} else {
		t.countByExtent.ReplaceOrInsert(extent, count+delta)
	}
}

// IsCovered reports whether the table already keeps the extent of pin readable: through the pin with
// the same id, one with the same range, or one on a prefix that includes the range.
func (t *Table) IsCovered(pin *Pin) bool {
	if _, previous, isFound := t.byID.Get(pin.ID); isFound && !previous.IsHold() && previous.Version <= pin.Version && previous.Range.Covers(pin.Range) {
		return true
	}
	for length := range len(pin.Range.Start) + 1 {
		if enclosing := keyspace.NewPrefixRange(pin.Range.Start[:length]); enclosing.Covers(pin.Range) && t.isRangePinned(enclosing, pin.Version) {
			return true
		}
	}
	return t.isRangePinned(pin.Range, pin.Version) || t.isRangePinned(keyspace.FullRange, pin.Version)
}

// maxScannedExtentCount bounds the time of MayCoverSubrange, which runs during certification.
const maxScannedExtentCount = 256

// MayCoverSubrange returns false only if no extent that starts in pin.Range includes pin.Version.
func (t *Table) MayCoverSubrange(pin *Pin) bool {
	scannedCount := 0
	for extent := range t.ListExtents(Extent{Range: keyspace.Range{Start: pin.Range.Start}}) {
		if !pin.Range.Contains(extent.Range.Start) {
			break
		}
		if scannedCount++; extent.Version <= pin.Version || scannedCount > maxScannedExtentCount {
			return true
		}
	}
	return false
}

// isRangePinned reports whether a pin at or below version has exactly keyRange.
func (t *Table) isRangePinned(keyRange keyspace.Range, version keyspace.Version) bool {
	for range t.countByExtent.Ascend(btreemap.GE(Extent{Range: keyRange}), btreemap.LE(Extent{Range: keyRange, Version: version})) {
		return true
	}
	return false
}

// ListExtents returns the distinct extents from first onward, ordered by range and then by version,
// each with its number of pins.
func (t *Table) ListExtents(first Extent) iter.Seq2[Extent, int] {
	return t.countByExtent.Ascend(btreemap.GE(first), btreemap.Max[Extent]())
}

// CapturePins returns the current pins in id order, in constant time. Later changes do not affect the
// sequence, which any goroutine may read.
func (t *Table) CapturePins() iter.Seq2[string, *Pin] {
	return t.byID.Clone().Ascend(btreemap.Min[string](), btreemap.Max[string]())
}
