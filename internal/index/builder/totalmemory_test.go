package builder_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/index/bindings"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// measurePageBytes collects repeatedly while the result is above maxBytes, since cleanups run after their collection.
func measurePageBytes(maxBytes int64) int64 {
	for count := 0; count < 100 && bindings.GetAllocatedBytes() > maxBytes; count++ {
		runtime.GC()
	}
	return bindings.GetAllocatedBytes()
}

// The nodes start under the machine's limit, so only the measured heap bounds the pages.
func TestCurrentAndReplacedPagesTakeAtMostHalfOfAFullHeap(t *testing.T) {
	const memoryBytes, commitCount, keysPerCommit = 16 << 20, 30, 300
	defer heapsize.SetMemoryLimit(heapsize.GetMemoryLimit())
	maxBytes := measurePageBytes(0) + memoryBytes/2
	runSerialClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement}, func(f *fixture) {
		f.populate()
		heapsize.SetMemoryLimit(memoryBytes)
		var peakBytes int64
		for range commitCount {
			f.commit(func(tx *quire.Tx) {
				for range keysPerCommit {
					tx.Put(fmt.Sprintf("acme/%016x%0940d", f.random.Uint64(), 0), nil)
				}
			})
			time.Sleep(300 * time.Millisecond)
			synctest.Wait()
			if peakBytes = max(peakBytes, measurePageBytes(maxBytes)); peakBytes > maxBytes {
				f.t.Fatalf("the pages take %d bytes, expected at most %d", peakBytes, maxBytes)
			}
		}
		if peakBytes < memoryBytes/8 {
			f.t.Errorf("the pages took at most %d bytes, expected at least %d", peakBytes, memoryBytes/8)
		}
	})
}
