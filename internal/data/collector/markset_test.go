package collector

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

func newTestMarkSet(fileSystem vfs.FS, maxBufferedCount int) *markSet {
	return newMarkSet(spillConfig{fileSystem, "marks.tmp", maxBufferedCount, slog.New(slog.DiscardHandler)})
}

// fillMarkSet adds idCount random ids, many of them repeated, and returns the distinct ones of each group.
func fillMarkSet(marks *markSet, idCount int) map[uint64][]object.ChunkID {
	random, expected := rand.New(rand.NewPCG(1, 2)), map[uint64][]object.ChunkID{}
	for range idCount {
		groupID, id := random.Uint64N(3)*2, object.ChunkID{LeaseEpoch: random.Uint64N(4), Sequence: random.Uint64N(uint64(idCount / 8))}
		marks.addID(groupID, id)
		expected[groupID] = append(expected[groupID], id)
	}
	marks.finishWriting()
	for groupID, ids := range expected {
		slices.SortFunc(ids, blob.CompareChunkIDs)
		expected[groupID] = slices.Compact(ids)
	}
	return expected
}

func collectIDs(marks *markSet, groupID uint64) (ids []object.ChunkID, err error) {
	for id, err := range marks.mergeIDs(groupID) {
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}

// copyMarks fetches the groups from store into target, as a sweeper does.
func copyMarks(t testing.TB, store *markStore, target *markSet, groupIDs []uint64) error {
	request := &collectorpb.FetchRequest{CycleId: 1, TaskIndex: 2, GroupIds: groupIDs}
	for isLast := false; !isLast; {
		response, err := store.handleFetch(t.Context(), request)
		if err != nil {
			return err
		}
		for _, group := range response.Groups {
			ids, err := object.DecodeChunkIDs(group.Ids)
			if err != nil {
				return err
			}
			for _, id := range ids {
				target.addID(group.GroupId, id)
			}
			request.Offset += uint64(len(ids))
		}
		isLast = response.IsLast
	}
	target.finishWriting()
	return nil
}

func TestSweeperGetsEveryMarkWhetherOrNotItIsSpilled(t *testing.T) {
	for _, test := range []struct {
		name                            string
		maxBufferedCount, maxWriteCount int
		hasFile                         bool
	}{{"resident", 1 << 20, 0, false}, {"spilled", 5000, 1 << 20, true}, {"disk fills", 5000, 20, true}} {
		t.Run(test.name, func(t *testing.T) {
			memory, writeCount := vfs.NewMem(), 0
			fileSystem := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileWrite {
					if writeCount++; writeCount > test.maxWriteCount {
						return syscall.ENOSPC
					}
				}
				return nil
			}))
			marks, fetched := newTestMarkSet(fileSystem, test.maxBufferedCount), newTestMarkSet(fileSystem, test.maxBufferedCount)
			expected := fillMarkSet(marks, 2*idsPerPage)
			var store markStore
			store.saveResult(taskKey{1, 2}, marks)
			marks.releaseReference()
			if err := copyMarks(t, &store, fetched, []uint64{0, 1, 2, 4}); err != nil {
				t.Fatal(err)
			}
			for groupID := range uint64(5) {
				if ids, err := collectIDs(fetched, groupID); err != nil || !slices.Equal(ids, expected[groupID]) {
					t.Errorf("group %d has %d ids and error %v, expected %d ids", groupID, len(ids), err, len(expected[groupID]))
				}
			}
			if names, _ := memory.List(""); len(names) > 0 || (marks.fileBytes > 0) != test.hasFile {
				t.Errorf("the spill file has %d bytes, and the directory has %v", marks.fileBytes, names)
			}
			store.saveResult(taskKey{9, 2}, fetched)
			if err := copyMarks(t, &store, fetched, []uint64{0}); err == nil || marks.referenceCount.Load() != 0 {
				t.Errorf("the marks of a replaced cycle have %d references, and their fetch has error %v", marks.referenceCount.Load(), err)
			}
		})
	}
}

func TestDamagedSpillFileFailsFetchAndMerge(t *testing.T) {
	marks := newTestMarkSet(vfs.NewMem(), 5000)
	fillMarkSet(marks, 20_000)
	// The last byte is the difference of two sequences, so the block stays decodable.
	block := marks.runs[2][1][1]
	if _, err := marks.file.WriteAt([]byte{0x7f}, block.offset+int64(block.length)-1); err != nil {
		t.Fatal(err)
	}
	var store markStore
	store.saveResult(taskKey{1, 2}, marks)
	_, mergeErr := collectIDs(marks, 2)
	if fetchErr := copyMarks(t, &store, newTestMarkSet(vfs.NewMem(), 5000), []uint64{2}); mergeErr == nil || fetchErr == nil {
		t.Errorf("damaged marks were served: the errors are %v and %v", mergeErr, fetchErr)
	}
}

// BenchmarkMarks marks, fetches and merges ids in 64 groups with the buffer of a node that has 512 MiB.
func BenchmarkMarks(b *testing.B) {
	for _, idCount := range []int{1e6, 1e7, 1e8} {
		b.Run(fmt.Sprint(idCount), func(b *testing.B) {
			config := spillConfig{vfs.Default, filepath.Join(b.TempDir(), "marks.tmp"), 512 << 20 / markMemoryDivisor / markBytes, slog.Default()}
			var maxHeapBytes uint64
			measureHeap := func() {
				var statistics runtime.MemStats
				runtime.GC()
				runtime.ReadMemStats(&statistics)
				maxHeapBytes = max(maxHeapBytes, statistics.HeapAlloc)
			}
			for b.Loop() {
				marks, fetched, random := newMarkSet(config), newMarkSet(config), rand.New(rand.NewPCG(1, 2))
				for range idCount {
					// 8 gateways have written for a year.
					marks.addID(random.Uint64N(64), object.ChunkID{LeaseEpoch: random.Uint64N(30e6), Sequence: random.Uint64N(8)<<59 + random.Uint64N(1e8)})
				}
				measureHeap()
				marks.finishWriting()
				var store markStore
				store.saveResult(taskKey{1, 2}, marks)
				groupIDs, mergedCount := make([]uint64, 64), 0
				for index := range groupIDs {
					groupIDs[index] = uint64(index)
				}
				if err := copyMarks(b, &store, fetched, groupIDs); err != nil {
					b.Fatal(err)
				}
				for _, groupID := range groupIDs {
					for _, err := range fetched.mergeIDs(groupID) {
						if err != nil {
							b.Fatal(err)
						}
						if mergedCount++; mergedCount == idCount/2 {
							measureHeap()
						}
					}
				}
				if mergedCount != idCount {
					b.Fatalf("%d ids were merged, expected %d", mergedCount, idCount)
				}
				b.ReportMetric(float64(marks.fileBytes)/float64(idCount), "file-bytes/id")
				store.releaseCycle(1)
				marks.releaseReference()
				fetched.releaseReference()
			}
			b.ReportMetric(float64(maxHeapBytes)/1e6, "heap-MB")
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*idCount), "ns/id")
		})
	}
}
