package blob

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
)

// A member replaces its replica of a coded chunk with a stub: a small item with the same id. Comparisons, handoffs, audits, sweeps and the
// check for an empty group treat it as that chunk, so the stubs are a catalog with the durability of the replicas. The fragment holders
// repair themselves against it. Once the coding of its generation has ended, a stub counts as absent. See journal/erasure-coding.md.

// stubBytes holds the generation and the erasure.Header.
const stubBytes = 4 + erasure.HeaderBytes

// stubSummary is what the index knows of a stub. A generation is at least 1.
type stubSummary struct{ generation, chunkBytes uint32 }

func newStub(id itemID, generation uint32, header erasure.Header) *blobpb.Item {
	stub := newItem(id, append(binary.LittleEndian.AppendUint32(nil, generation), header[:]...))
	stub.IsStub = true
	return stub
}

// summarizeStub returns the zero value unless item is a stub.
func summarizeStub(item *blobpb.Item) stubSummary {
	if !item.IsStub {
		return stubSummary{}
	}
	return stubSummary{binary.LittleEndian.Uint32(item.Data), (*erasure.Header)(item.Data[4:]).GetChunkBytes()}
}

func (e chunkEntry) isCodable() bool {
	return e.position.Length >= recordHeaderBytes+erasure.MinChunkBytes
}

// stubListing is the stubs of a chunkStore. Its digests have the sizes of their chunks.
type stubListing struct{ store *chunkStore }

func (l stubListing) getDigests(groupID uint64) ([]*blobpb.Digest, error) {
	return l.store.selectDigests(groupID, func(bucket chunkBucket) (digest, uint64) { return bucket.stubs, bucket.codedBytes })
}

func (l stubListing) listItems(groupID uint64, start itemID) ([]itemID, error) {
	entries, err := l.store.selectEntries(groupID, start, chunkEntry.isStub)
	return listEntryIDs(entries), err
}

// replaceItems stores each of items in place of the row with its index, unless that row has changed, as by a sweep or a compaction.
func (s *chunkStore) replaceItems(entries []chunkEntry, items []*blobpb.Item) (replacedCount int, err error) {
	defer s.mayHaveGarbage.Store(true)
	err = s.writeChunks(func(index int) uint64 { return entries[index].groupID }, items, func(replacements []chunkEntry) (err error) {
		defer s.invalidateDigests(entries)
		replacedCount, err = s.index.replaceEntries(entries, func(index int) (chunkEntry, bool) {
			s.garbage.addDeadEntry(entries[index])
			return replacements[index], true
		})
		return err
	})
	return replacedCount, err
}

// isCurrentEntry reports whether the index still has the row entry. It is false after an error.
func (s *chunkStore) isCurrentEntry(entry chunkEntry) bool {
	current, err := s.index.findEntry(entry.groupID, entry.id)
	return err == nil && current == entry
}

// refreshBucket updates the sizes of a bucket, if it exists.
func (s *chunkStore) refreshBucket(groupID, number uint64) (err error) {
	s.mutex.Lock()
	bucket := s.buckets[groupID][number]
	s.mutex.Unlock()
	if bucket != nil {
		_, err = s.computeBucket(groupID, number, bucket, func(chunkEntry) {})
	}
	return err
}
