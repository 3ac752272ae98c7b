package blob

import (
	"bytes"
	"strconv"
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

func FuzzDecompressStoredBatch(f *testing.F) {
	var text []byte
	for index := range uint64(3000) {
		text = strconv.AppendUint(text, index*index%100*0x9e3779b97f4a7c15, 10)
	}
	plain := encodeBatch([][]byte{text})
	stored := compressBatch(plain)
	if actual, err := decompressBatch(stored); err != nil || stored[1] != compressionS2 || !bytes.Equal(actual, plain) {
		f.Fatalf("a batch with compression %d has %d bytes and error %v, expected %d bytes", stored[1], len(actual), err, len(plain))
	}
	f.Add(stored)
	f.Add(stored[:len(stored)/2])
	f.Fuzz(func(t *testing.T, batch []byte) {
		if actual, err := decompressBatch(batch); err == nil && batch[1] != compressionNone && len(actual) != batchHeaderBytes+int(getDecompressedBytes(batch)) {
			t.Fatalf("the batch has %d bytes, but states %d", len(actual), getDecompressedBytes(batch))
		}
	})
}

func TestIndexedBatchHasOnlyItsBundles(t *testing.T) {
	batch := appendBundle(appendBundle(newBatchBuffer(0), 2, []byte("two")), 300, []byte("last"))
	cache, unindexed := newBatchCache(), batchReader{body: batch[batchHeaderBytes:]}
	cache.insertIndexedBatch(1, batch, unindexed.listPositions())
	reader, err := cache.openBatch(1, batch)
	if err != nil || len(reader.positions) != 2 {
		t.Fatalf("the reader has positions %v and error %v, expected 2 positions", reader.positions, err)
	}
	for index, expected := range map[uint32]string{0: "", 2: "two", 3: "", 300: "last", 301: ""} {
		if actual := reader.findBundle(index); string(actual) != expected {
			t.Errorf("bundle %d is %q, expected %q", index, actual, expected)
		}
	}
}
