package blob

import (
	"bytes"
	"testing"
)

func TestReaderCacheDecompressesARecentBatchOnce(t *testing.T) {
	var cache readerCache
	buildBatch := func(value byte, byteCount int) []byte {
		return compressBatch(encodeBatch([][]byte{bytes.Repeat([]byte{value}, byteCount), {value}}))
	}
	readFirstBundle := func(batch []byte, expected byte) *byte {
		t.Helper()
		reader, err := cache.openBatch(batch)
		first, second := reader.findBundle(0), reader.findBundle(1)
		if err != nil || len(first) == 0 || first[0] != expected || !bytes.Equal(second, []byte{expected}) {
			t.Fatalf("openBatch returned bundles of %d bytes and %v with error %v, expected the value %d", len(first), second, err, expected)
		}
		return &first[0]
	}
	oldest := buildBatch(0, 4096)
	address := readFirstBundle(oldest, 0)
	for count := byte(1); count <= cachedReaderCount; count++ {
		readFirstBundle(buildBatch(count, 4096), count)
		if isCached := readFirstBundle(oldest, 0) == address; isCached != (count < cachedReaderCount) {
			t.Fatalf("isCached is %t after %d other batches", isCached, count)
		}
	}
	large := buildBatch(1, maxCachedReaderBytes)
	if address = readFirstBundle(large, 1); readFirstBundle(large, 1) == address {
		t.Error("the cache retained a batch above maxCachedReaderBytes")
	}
}
