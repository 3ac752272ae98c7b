package blob

import (
	"bytes"
	"testing"
)

func TestCachedBatchIsDecompressedOnceAndCountedInFull(t *testing.T) {
	cache := newBatchCache()
	for batchID := range uint64(20) {
		expected := bytes.Repeat([]byte{byte(batchID)}, 1<<20)
		cache.insertBatch(batchID, compressBatch(encodeBatch([][]byte{expected})))
		readBundle := func() []byte {
			batch, _ := cache.findBatch(batchID)
			reader, err := cache.openBatch(batchID, batch)
			requireNoError(t, err)
			return reader.findBundle(0)
		}
		if first, second := readBundle(), readBundle(); !bytes.Equal(first, expected) || &first[0] != &second[0] {
			t.Fatalf("batch %d has the wrong content, or was decompressed twice", batchID)
		}
	}
	if count := len(cache.batches); count >= batchCacheBytes>>20 {
		t.Errorf("the cache has %d batches of 1 MiB, expected less than %d bytes", count, batchCacheBytes)
	}
}
