package pagestore

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func measureLiveBytes() int64 {
	var statistics runtime.MemStats
	// The second collection empties the pools.
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The bounds are those of the section Sizing in docs/operations.md.
func TestDirectoryMemoryMatchesTheManual(t *testing.T) {
	const batchSize = 100
	for _, c := range []struct{ objectCount, keyBytes, descriptorBytes, maxBytesPerObject int }{
		{100_000, 60, 100, 10}, {10_000, 60, 2100, 150}, {3000, 1000, 8000, 1500},
	} {
		subject := openStore(t, Options{CacheBytes: 1, SegmentBytes: 512}.Open, vfs.Default, t.TempDir())
		padding := strings.Repeat("p", c.keyBytes-8)
		var initialBytes int64
		// The first tenth allocates the buffers of the store.
		for start := 0; start < c.objectCount*11/10; start += batchSize {
			if start == c.objectCount/10 {
				initialBytes = measureLiveBytes()
			}
			commit := object.Commit{Version: keyspace.Version(2 + start)}
			for index := range batchSize {
				commit.Mutations = append(commit.Mutations, object.Mutation{Key: fmt.Sprintf("%s%08d", padding, start+index), Descriptor: make([]byte, c.descriptorBytes)})
			}
			requireNoError(t, subject.Apply([]object.Commit{commit}))
		}
		bytesPerObject := float64(measureLiveBytes()-initialBytes) / float64(c.objectCount)
		t.Logf("%+v: %.1f bytes for each object", c, bytesPerObject)
		if bytesPerObject > float64(c.maxBytesPerObject) {
			t.Errorf("bytesPerObject is %.1f, expected at most %d", bytesPerObject, c.maxBytesPerObject)
		}
		requireNoError(t, subject.Close())
	}
}
