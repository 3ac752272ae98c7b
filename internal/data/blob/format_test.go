package blob

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/storage/wal"
)

func TestBatchReaderFindsBundlesInAnyOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bundles := rapid.SliceOf(rapid.Custom(func(t *rapid.T) []byte {
			return bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "pattern"), rapid.IntRange(0, 500).Draw(t, "count"))
		})).Draw(t, "bundles")
		reader, err := newBatchReader(compressBatch(encodeBatch(bundles)))
		if err != nil {
			t.Fatal(err)
		}
		for _, index := range rapid.SliceOf(rapid.IntRange(0, len(bundles))).Draw(t, "indexes") {
			bundle := reader.findBundle(uint32(index))
			if (bundle == nil) != (index == len(bundles)) || (bundle != nil && !bytes.Equal(bundle, bundles[index])) {
				t.Fatalf("bundle %d of %d is %x", index, len(bundles), bundle)
			}
		}
	})
}

func TestBatchCacheEvictsOldestBatches(t *testing.T) {
	cache, batch := newBatchCache(), make([]byte, 1<<20)
	for id := range uint64(100) {
		cache.insertBatch(id, batch)
	}
	oldest, _ := cache.findBatch(0)
	newest, _ := cache.findBatch(99)
	if oldest != nil || newest == nil || cache.byteCount > batchCacheBytes {
		t.Fatalf("cache has %d bytes in batches %v", cache.byteCount, cache.insertionOrder)
	}
}

func FuzzBatchReader(f *testing.F) {
	f.Add(encodeBatch([][]byte{[]byte("first"), []byte("second")}), uint32(1))
	f.Add(compressBatch(encodeBatch([][]byte{make([]byte, 5000)})), uint32(0))
	f.Fuzz(func(_ *testing.T, batch []byte, index uint32) {
		if reader, err := newBatchReader(batch); err == nil {
			reader.findBundle(index)
			reader.findBundle(0)
		}
	})
}

func FuzzStoredFormats(f *testing.F) {
	f.Add(appendChunkKey(nil, 1, itemID{2, 3}), chunkEntry{position: wal.Position{Segment: 1, Offset: 32, Length: 40}}.appendValue(nil))
	f.Fuzz(func(t *testing.T, key, value []byte) {
		_, _, _ = decodeRecord(value)
		_, _ = decodeItemIDs(value)
		if entry, err := decodeChunkEntry(key, value); err == nil {
			if decoded, err := decodeChunkEntry(key, entry.appendValue(nil)); err != nil || decoded != entry {
				t.Fatalf("entry %+v was decoded as %+v with error %v", entry, decoded, err)
			}
		}
	})
}
