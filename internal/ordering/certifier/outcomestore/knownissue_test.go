package outcomestore

import (
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueMemoryGrowsWithEveryChosenID(t *testing.T) {
	knownissue.ExpectFailure(t, "flushed chosen ids retain")
	const idsPerFlush, flushCount, maxGrowthBytes = 50_000, 20, 1 << 20
	store, err := Open(vfs.Default, t.TempDir(), nil, Floors{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	random, version := rand.NewChaCha8([32]byte{}), uint64(0)
	var heapBytes []int64
	for range 1 + flushCount {
		for range idsPerFlush {
			var hash [16]byte
			_, _ = random.Read(hash[:])
			version++
			store.Put(NewKey(0, hash), Value{Version: version})
		}
		// The floor of chosen ids never rises.
		floors := Floors{Generated: version}
		if err := store.Flush(t.Context(), store.Freeze(), floors, func([]*certifierpb.OutcomeRun) error { return nil }); err != nil {
			t.Fatal(err)
		}
		store.Advance(floors, version+1)
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		heapBytes = append(heapBytes, int64(statistics.HeapAlloc))
	}
	if growthBytes := heapBytes[flushCount] - heapBytes[0]; growthBytes > maxGrowthBytes {
		t.Errorf("%d flushed chosen ids retain %d heap bytes, expected at most %d", idsPerFlush*flushCount, growthBytes, maxGrowthBytes)
	}
}
