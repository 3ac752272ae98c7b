package blob

import "sync"

// A readerCache retains at most 2 MiB of decompressed batches.
const (
	cachedReaderCount    = 16
	maxCachedReaderBytes = 128 << 10
)

// readerCache retains the last decompressed batches. The records of one batch can be spread over several log entries,
// each of which would otherwise decompress all of it.
type readerCache struct {
	mutex   sync.Mutex
	entries [cachedReaderCount]cachedReader
	// nextIndex is that of the oldest entry.
	nextIndex int
}

type cachedReader struct {
	// encoded is the address of the encoded batch. An id would not do, since it also names partial copies.
	encoded *byte
	reader  batchReader
}

// openBatch is newBatchReader for an immutable batch.
func (c *readerCache) openBatch(batch []byte) (batchReader, error) {
	if byteCount := getDecompressedBytes(batch); byteCount == 0 || byteCount > maxCachedReaderBytes {
		return newBatchReader(batch)
	}
	if reader, isFound := c.findReader(&batch[0]); isFound {
		return reader, nil
	}
	reader, err := newBatchReader(batch)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.entries[c.nextIndex], c.nextIndex = cachedReader{&batch[0], reader}, (c.nextIndex+1)%cachedReaderCount
	}
	return reader, err
}

func (c *readerCache) findReader(encoded *byte) (reader batchReader, isFound bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for index := range c.entries {
		if entry := &c.entries[index]; entry.encoded == encoded {
			return entry.reader, true
		}
	}
	return batchReader{}, false
}
