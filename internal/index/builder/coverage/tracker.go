package coverage

import (
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/index/builder/contenttable"
	"github.com/palisade-docs/quire/internal/index/paging"
)

// maxCheckpointCount bounds the Sets that are retained while text lags.
const maxCheckpointCount = 5

// Checkpoint is the state at the end of a round.
type Checkpoint struct {
	// Bindings is nil before the first round has ended.
	Bindings *bindings.Set
	// From and Through are the interval of Bindings.
	From, Through uint64
	// SourceNodes maps each shard to the node whose journal the round read.
	SourceNodes map[uint64]uint64
	// Round counts the rounds of the Tracker, from 1.
	Round uint32
	// nextDocument is above every document in Bindings.
	nextDocument uint32
}

// MayBind reports whether document is old enough to be in Bindings.
func (c Checkpoint) MayBind(document uint32) bool { return document < c.nextDocument }

// GetNextDocument returns the lowest document for which MayBind is false.
func (c Checkpoint) GetNextDocument() uint32 { return c.nextDocument }

// Tracker is the text state of one lineage. It is not safe for concurrent use.
type Tracker struct {
	table        *contenttable.Table
	nextDocument uint32
	// live holds the documents of table. unindexed is its queued and missing part.
	live, unindexed, missing *roaring.Bitmap
	// deferred is the part of unindexed that was ever missing, or passed to MarkDeferred.
	deferred *roaring.Bitmap
	// floor is the lowest version for which the segments can still be complete.
	floor  uint64
	newest Checkpoint
	// checkpoints and settling are the candidates for FindCompleteCheckpoint and FindSettledCheckpoint, in ascending order.
	checkpoints, settling []Checkpoint
}

// NewTracker returns a Tracker without documents. cache may be nil.
func NewTracker(cache *paging.Cache) *Tracker {
	return &Tracker{table: contenttable.New(cache), nextDocument: 1, live: roaring.New(), unindexed: roaring.New(), missing: roaring.New(), deferred: roaring.New()}
}

// AppendEncoding appends the content table and the next document id to buffer.
func (t *Tracker) AppendEncoding(buffer []byte) []byte {
	return t.table.AppendEncoding(binary.LittleEndian.AppendUint32(buffer, t.nextDocument))
}

// DecodeTracker restores a Tracker whose segments hold indexed and whose keys name bound.
func DecodeTracker(cache *paging.Cache, encoded []byte, indexed, bound *roaring.Bitmap) (*Tracker, error) {
	reader := codec.NewReader(encoded)
	t := &Tracker{nextDocument: reader.ReadUint32(), live: roaring.New()}
	kept := roaring.Or(indexed, bound)
	var documents []uint32
	var err error
	t.table, err = contenttable.Decode(cache, reader.GetRemaining(), int(kept.GetCardinality()), func(document uint32) bool {
		isKept := kept.Contains(document)
		if isKept {
			documents = append(documents, document)
		}
		return isKept
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(documents)
	t.live.AddMany(documents)
	if !roaring.AndNot(bound, t.live).IsEmpty() || t.nextDocument == 0 || !kept.IsEmpty() && kept.Maximum() >= t.nextDocument {
		return nil, fmt.Errorf("content table with next document %d does not match the bindings and segments: %w", t.nextDocument, codec.ErrMalformed)
	}
	t.unindexed = roaring.AndNot(t.live, indexed)
	t.missing, t.deferred = t.unindexed.Clone(), t.unindexed.Clone()
	return t, nil
}

// GetNextDocument returns the id of the next new document.
func (t *Tracker) GetNextDocument() uint32 { return t.nextDocument }

// GetRemainingIDCount returns how many more documents BindContent may create.
func (t *Tracker) GetRemainingIDCount() uint32 { return math.MaxUint32 - t.nextDocument }

// GetMemoryBytes returns the size of the content table.
func (t *Tracker) GetMemoryBytes() int64 { return t.table.GetMemoryBytes() }

// GetLiveCount returns the number of documents that have not been removed.
func (t *Tracker) GetLiveCount() uint64 { return uint64(t.table.GetCount()) }

// CountLiveDocuments is GetLiveCount for the documents from start to before end.
func (t *Tracker) CountLiveDocuments(start, end uint32) uint64 {
	if end <= start {
		return 0
	}
	return t.live.Rank(end-1) - t.live.Rank(max(start, 1)-1)
}

// GetUnindexedCount returns the number of queued and missing documents.
func (t *Tracker) GetUnindexedCount() uint64 { return t.unindexed.GetCardinality() }

// GetMissingCount returns the number of missing documents.
func (t *Tracker) GetMissingCount() uint64 { return t.missing.GetCardinality() }

// SelectLiveDocuments returns the part of documents that a merge must keep.
func (t *Tracker) SelectLiveDocuments(documents *roaring.Bitmap) *roaring.Bitmap {
	return roaring.And(t.live, documents)
}

// GetLiveDocuments returns the documents in the table. The result is read-only, and valid until the tracker changes.
func (t *Tracker) GetLiveDocuments() *roaring.Bitmap { return t.live }

// ListRemovedDocuments returns the documents that have left the table.
func (t *Tracker) ListRemovedDocuments() *roaring.Bitmap {
	return roaring.Flip(t.live, 1, uint64(t.nextDocument))
}

// CopyMissingDocuments returns the documents that a backfill must find.
func (t *Tracker) CopyMissingDocuments() *roaring.Bitmap { return t.missing.Clone() }

// PrefetchContents makes the following BindContent calls for contents cheaper.
func (t *Tracker) PrefetchContents(contents []contenttable.ContentID) {
	t.table.PrefetchEntries(contents)
}

// FindDocument returns the document of content, or 0 if content is unknown.
func (t *Tracker) FindDocument(content contenttable.ContentID) uint32 {
	return t.table.FindEntry(content).Document
}

// BindContent records that the current round binds content to a key. A new document is queued.
func (t *Tracker) BindContent(content contenttable.ContentID) (document uint32, isNew bool) {
	round := t.newest.Round + 1
	if entry := t.table.FindEntry(content); entry.Document != 0 {
		entry.Round = round
		t.table.PutEntry(entry)
		return entry.Document, false
	}
	document = t.nextDocument
	t.nextDocument++
	t.table.PutEntry(contenttable.Entry{Content: content, Document: document, Round: round})
	t.live.Add(document)
	t.unindexed.Add(document)
	return document, true
}

// FinishRound ends the current round. Every document that set binds and the previous Set did not
// has passed through BindContent in this round.
func (t *Tracker) FinishRound(set *bindings.Set, sourceNodes map[uint64]uint64) {
	from, through := set.GetInterval()
	t.newest = Checkpoint{Bindings: set, From: from, Through: through, SourceNodes: sourceNodes, Round: t.newest.Round + 1, nextDocument: t.nextDocument}
	// The oldest candidates stay, so that coverage advances even if tokenizing never catches up.
	t.checkpoints = append(t.checkpoints[:min(len(t.checkpoints), maxCheckpointCount-1)], t.newest)
	t.settling = append(t.settling[:min(len(t.settling), maxCheckpointCount-1)], t.newest)
}

// GetNewestCheckpoint returns the result of the last round.
func (t *Tracker) GetNewestCheckpoint() Checkpoint { return t.newest }

// GetFloor returns the lowest version for which the segments can still be complete.
func (t *Tracker) GetFloor() uint64 { return t.floor }

// MarkMissing records that queued documents were not tokenized.
func (t *Tracker) MarkMissing(documents ...uint32) {
	t.missing.AddMany(documents)
	t.deferred.AddMany(documents)
}

// MarkDeferred records that a queued document may take many rounds.
func (t *Tracker) MarkDeferred(document uint32) { t.deferred.Add(document) }

// MarkQueued records that a tokenizer has the descriptors of missing documents.
func (t *Tracker) MarkQueued(documents *roaring.Bitmap) { t.missing.AndNot(documents) }

// MarkIndexed records that a segment holds queued documents.
func (t *Tracker) MarkIndexed(documents *roaring.Bitmap) {
	t.unindexed.AndNot(documents)
	t.deferred.AndNot(documents)
}

// MarkLost records that the segment which held documents is gone.
func (t *Tracker) MarkLost(documents *roaring.Bitmap) {
	lost := roaring.And(documents, t.live)
	t.unindexed.Or(lost)
	t.missing.Or(lost)
	t.deferred.Or(lost)
}

func (t *Tracker) isComplete(checkpoint Checkpoint) bool {
	return t.unindexed.IsEmpty() || !checkpoint.MayBind(t.unindexed.Minimum())
}

// HasAllDocuments reports whether every document that checkpoint binds at its last version is indexed
// and has not been removed.
func (t *Tracker) HasAllDocuments(checkpoint Checkpoint) bool {
	return checkpoint.Through >= t.floor && t.isComplete(checkpoint)
}

// HasDocumentsBelow reports whether every queued or missing document below nextDocument is in ignored.
func (t *Tracker) HasDocumentsBelow(nextDocument uint32, ignored *roaring.Bitmap) bool {
	required := roaring.AndNot(t.unindexed, ignored)
	return required.IsEmpty() || required.Minimum() >= nextDocument
}

// FindCompleteCheckpoint returns the newest checkpoint whose documents are all indexed, with From
// raised to the floor, and forgets the older ones.
func (t *Tracker) FindCompleteCheckpoint() (checkpoint Checkpoint, isFound bool) {
	return t.findCheckpoint(&t.checkpoints, t.isComplete)
}

// FindSettledCheckpoint is FindCompleteCheckpoint for a checkpoint that may lack deferred documents.
func (t *Tracker) FindSettledCheckpoint() (checkpoint Checkpoint, isFound bool) {
	return t.findCheckpoint(&t.settling, func(candidate Checkpoint) bool { return t.LacksOnlyDocuments(candidate, t.deferred) })
}

func (t *Tracker) findCheckpoint(candidates *[]Checkpoint, isAccepted func(Checkpoint) bool) (checkpoint Checkpoint, isFound bool) {
	for index, candidate := range slices.Backward(*candidates) {
		if isAccepted(candidate) {
			*candidates = slices.Delete(*candidates, 0, index)
			candidate.From = max(candidate.From, t.floor)
			return candidate, true
		}
	}
	return Checkpoint{}, false
}

// LacksOnlyDocuments reports whether documents, a subset of the queued and missing ones, has all that checkpoint may lack.
func (t *Tracker) LacksOnlyDocuments(checkpoint Checkpoint, documents *roaring.Bitmap) bool {
	return documents.Rank(checkpoint.nextDocument-1) == t.unindexed.Rank(checkpoint.nextDocument-1)
}

// FindPartialCheckpoint returns the newest checkpoint, with From raised to the floor, and a copy of the queued
// and missing documents. pending is nil if there is no checkpoint or it is complete.
func (t *Tracker) FindPartialCheckpoint() (checkpoint Checkpoint, pending *roaring.Bitmap) {
	if checkpoint = t.newest; checkpoint.Bindings == nil || t.isComplete(checkpoint) {
		return checkpoint, nil
	}
	checkpoint.From = max(checkpoint.From, t.floor)
	return checkpoint, t.unindexed.Clone()
}

// IsAwaitingCheckpointBefore reports whether a text generation may still come from a round before
// that of base. BeginSweep would give it up.
func (t *Tracker) IsAwaitingCheckpointBefore(base Checkpoint) bool {
	return slices.ContainsFunc(t.checkpoints, func(candidate Checkpoint) bool {
		return candidate.Round < base.Round && !t.isComplete(candidate)
	})
}

func (t *Tracker) raiseFloor(version uint64) {
	t.floor = max(t.floor, version)
	isBelowFloor := func(candidate Checkpoint) bool { return candidate.Through < t.floor }
	t.checkpoints, t.settling = slices.DeleteFunc(t.checkpoints, isBelowFloor), slices.DeleteFunc(t.settling, isBelowFloor)
}

// AbandonDocuments removes the missing documents among unseen, unless they were bound after start.
// unseen holds documents that a pass over all keys, which began at start, found under no key.
func (t *Tracker) AbandonDocuments(start Checkpoint, unseen *roaring.Bitmap) {
	if unseen = roaring.And(unseen, t.missing); unseen.IsEmpty() {
		return
	}
	t.raiseFloor(t.newest.Through)
	t.removeUnindexedDocuments(start, unseen)
}

// DetachDocuments gives the results of DeriveLostID to the missing documents among lost that were not bound after start, and returns them.
// A later key with the real content then gets a new document. It raises the floor, since earlier versions may have other keys for them.
func (t *Tracker) DetachDocuments(start Checkpoint, lost *roaring.Bitmap) *roaring.Bitmap {
	if lost = roaring.And(lost, t.missing); lost.IsEmpty() {
		return lost
	}
	t.raiseFloor(start.Through)
	var entries []contenttable.Entry
	t.table.RemoveEntries(0, math.MaxInt, func(entry contenttable.Entry) bool {
		isDetached := entry.Round <= start.Round && lost.Contains(entry.Document)
		if isDetached {
			entries = append(entries, contenttable.Entry{Content: entry.Content.DeriveLostID(), Document: entry.Document, Round: start.Round})
		}
		return isDetached
	})
	detached := roaring.New()
	for _, entry := range entries {
		detached.Add(entry.Document)
		if earlier := t.table.FindEntry(entry.Content); earlier.Document != 0 {
			// The earlier document has no key left. It waits for a sweep under a random id.
			_, _ = rand.Read(earlier.Content[:]) // It never fails.
			t.table.PutEntry(earlier)
		}
		t.table.PutEntry(entry)
	}
	return detached
}

// RemoveCanceledDocuments removes and returns the documents of canceled that have not been bound since base.Through.
// canceled holds queued documents that no tokenizer will index, and that base does not bind at that version.
func (t *Tracker) RemoveCanceledDocuments(base Checkpoint, canceled *roaring.Bitmap) *roaring.Bitmap {
	if canceled.IsEmpty() || !base.MayBind(canceled.Minimum()) {
		return roaring.New()
	}
	t.raiseFloor(base.Through)
	return t.removeUnindexedDocuments(base, canceled)
}

func (t *Tracker) removeUnindexedDocuments(base Checkpoint, unbound *roaring.Bitmap) *roaring.Bitmap {
	removed := t.removeDocuments(&Sweep{round: base.Round, unbound: unbound}, math.MaxInt)
	t.unindexed.AndNot(removed)
	t.missing.AndNot(removed)
	t.deferred.AndNot(removed)
	return removed
}

// Sweep is the removal of unbound documents, in progress.
type Sweep struct {
	round     uint32
	unbound   *roaring.Bitmap
	nextIndex int
}

// BeginSweep prepares to remove the indexed documents that have not been bound since base.Through.
// bound holds the documents that base binds at that version. It returns nil if there are none.
func (t *Tracker) BeginSweep(base Checkpoint, bound *roaring.Bitmap) *Sweep {
	unbound := roaring.AndNot(t.live, bound)
	unbound.AndNot(t.unindexed)
	if unbound.RemoveRange(uint64(base.nextDocument), math.MaxUint32); unbound.IsEmpty() {
		return nil
	}
	t.raiseFloor(base.Through)
	return &Sweep{round: base.Round, unbound: unbound}
}

// ContinueSweep examines slotCount slots of the content table, and reports whether more remain.
// Any other method may be called between two steps.
func (t *Tracker) ContinueSweep(sweep *Sweep, slotCount int) (hasMore bool) {
	sweep.unbound.AndNot(t.unindexed)
	t.removeDocuments(sweep, slotCount)
	return sweep.nextIndex != 0
}

func (t *Tracker) removeDocuments(sweep *Sweep, slotCount int) *roaring.Bitmap {
	var documents []uint32
	sweep.nextIndex = t.table.RemoveEntries(sweep.nextIndex, slotCount, func(entry contenttable.Entry) bool {
		isUnbound := entry.Round <= sweep.round && sweep.unbound.Contains(entry.Document)
		if isUnbound {
			documents = append(documents, entry.Document)
		}
		return isUnbound
	})
	slices.Sort(documents)
	removed := roaring.BitmapOf(documents...)
	t.live.AndNot(removed)
	return removed
}
