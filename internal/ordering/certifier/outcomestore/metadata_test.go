package outcomestore

import (
	"errors"
	"math/rand/v2"
	"os"
	"runtime"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

func TestFlushedChosenIDsLeaveMemory(t *testing.T) {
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

func TestPagedMetadataFindsEveryIDAndDetectsDamage(t *testing.T) {
	store, err := Open(vfs.Default, t.TempDir(), nil, Floors{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	random, keys := rand.New(rand.NewPCG(1, 1)), make([]Key, 150_000)
	for index := range keys {
		keys[index] = Key{high: random.Uint64(), low: random.Uint64()}
		store.Put(keys[index], Value{Version: uint64(index + 1)})
	}
	if err := store.Flush(t.Context(), store.Freeze(), Floors{}, func([]*certifierpb.OutcomeRun) error { return nil }); err != nil {
		t.Fatal(err)
	}
	r, itemCount, startsBlock := store.runs[0], 0, true
	for cursor := r.seekBlock(Key{}); cursor.advance(); itemCount++ {
		key, endsBlock := cursor.item.key, len(cursor.reader.GetRemaining()) == 0
		if isPossible, err := r.mayContain(key); !isPossible {
			t.Fatalf("the filter excludes key %v: %v", key, err)
		}
		if startsBlock || endsBlock {
			if value, isFound, err := store.Get(key); !isFound || keys[value.Version-1] != key {
				t.Fatalf("Get(%v) = %v, %t, %v; expected its decision", key, value, isFound, err)
			}
		}
		startsBlock = endsBlock
	}
	if itemCount != len(keys) {
		t.Fatalf("the run has %d items, expected %d", itemCount, len(keys))
	}
	// Zeros in a filter would mean that no id is decided.
	if err := errors.Join(os.Truncate(r.path, int64(r.filterPages[0].offset)), os.Truncate(r.path, int64(r.info.FileBytes))); err != nil {
		t.Fatal(err)
	}
	clear(store.pages[:])
	if _, _, err := store.Get(keys[0]); !errors.Is(err, durable.ErrCorrupt) {
		t.Errorf("Get with a zeroed filter returned %v, expected %v", err, durable.ErrCorrupt)
	}
}
