package pagestore

import (
	"fmt"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/pebblestore"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// newFixedGuard reports availableBytes for ever. Its reserve is 819 MiB, and evictions need 130 MiB.
func newFixedGuard(availableBytes uint64) *disk.Guard {
	fs := &reportedUsageFS{FS: vfs.NewMem()}
	fs.availableBytes.Store(availableBytes)
	guard := disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
	guard.StartMonitoring()
	guard.Stop()
	return guard
}

func bindGuard(options Options, guard *disk.Guard) store.OpenFunc {
	return func(config store.Config) (store.Store, error) {
		config.Disk = guard
		return options.Open(config)
	}
}

func TestConformanceOnAFullDisk(t *testing.T) {
	storetest.Run(t, func(config store.Config) (store.Store, error) {
		opened, err := bindGuard(tinyOptions, newFixedGuard(500<<20))(config)
		if err != nil {
			return nil, err
		}
		return pendingCheckStore{opened.(*Store), t}, nil
	})
}

func TestFullDiskMatchesPebbleStoreThroughPowerLosses(t *testing.T) {
	seedCount := uint64(16)
	if testing.Short() {
		seedCount = 3
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			d := &deferredDifferential{differential: &differential{
				t: t, generator: storetest.NewGenerator(seed), disk: vfs.NewCrashableMem(), applied: keyspace.InitialVersion, guard: newFixedGuard(500 << 20),
			}}
			drawSize := func(low int) int { return low << d.generator.IntN(5) }
			d.options = Options{
				WorkerCount: 2, CacheBytes: int64(drawSize(2 << 10)), HistoryBytes: int64(drawSize(drawSize(1 << 10))), PageBytes: drawSize(128),
				GroupPageCount: drawSize(2), SegmentBytes: drawSize(256), FileBytes: drawSize(512),
			}
			d.reference = openStore(t, pebblestore.Open, vfs.NewMem(), "store")
			d.openSubject()
			defer func() { _, _ = d.subject.Close(), d.reference.Close() }()
			actions := []func(){d.applyCommits, d.applyCommits, d.raiseFloors, d.raiseFloors, d.compareAllReads}
			if seed%4 == 0 {
				actions = append(actions, d.writeCheckpoint, d.writeCheckpoint, d.differential.cutPower, d.reimportRange)
			} else {
				actions = append(actions, d.cutPower, d.advanceNewestCheckpoint, d.advanceNewestCheckpoint, d.advanceNewestCheckpoint, d.finishEarlyCheckpoint, d.finishEarlyCheckpoint)
			}
			for range 150 {
				actions[d.generator.IntN(len(actions))]()
			}
			d.compareAllReads()
		})
	}
}

func TestScatteredWritesOnAFullDiskStayWithinTheMemoryBudgets(t *testing.T) {
	const keyCount, descriptorBytes = 8000, 1000
	for name, replacement := range map[string][]byte{"deletes": nil, "overwrites": []byte("small")} {
		t.Run(name, func(t *testing.T) {
			fs, guard := vfs.NewMem(), newFixedGuard(32<<20)
			subject := openStore(t, smallOptions.Open, fs, "store").(*Store)
			defer func() { requireNoError(t, subject.Close()) }()
			reopenStore := func() {
				writeCheckpoint(t, subject, nil)
				requireNoError(t, subject.Close())
				subject = openStore(t, bindGuard(smallOptions, guard), fs, "store").(*Store)
			}
			applyWrites := func(version keyspace.Version, stride int, descriptor []byte) []object.Entry {
				commit := object.Commit{Version: version}
				for index := 0; index < keyCount; index += stride {
					commit.Mutations = append(commit.Mutations, object.Mutation{Key: fmt.Sprintf("%06d", index), Descriptor: descriptor})
				}
				requireNoError(t, subject.Apply([]object.Commit{commit}))
				return scanRange(t, subject, version, keyspace.FullRange)
			}
			expectedBefore := applyWrites(2, 1, make([]byte, descriptorBytes))
			reopenStore()
			loadedBytes := measureDirectory(t, fs)
			expectedAfter := applyWrites(3, 2, replacement)
			pageBytes, historyBytes := subject.cachedBytes.Load()+subject.patchBytes.Load(), subject.history.memoryBytes.Load()
			if pageBytes > 3*smallOptions.CacheBytes || historyBytes > smallOptions.HistoryBytes {
				t.Errorf("memory has %d bytes of pages and %d of history with the options %+v", pageBytes, historyBytes, smallOptions)
			}
			reopenStore()
			if byteCount := measureDirectory(t, fs); byteCount > loadedBytes*11/10 {
				t.Errorf("the first checkpoint grew the files from %d to %d bytes", loadedBytes, byteCount)
			}
			settleStore(t, subject)
			if !storetest.AreEntriesEqual(scanRange(t, subject, 2, keyspace.FullRange), expectedBefore) {
				t.Error("the entries at version 2 have changed")
			}
			requireNoError(t, subject.RaiseFloors(versionmap.New(3)))
			settleStore(t, subject)
			if byteCount := measureDirectory(t, fs); byteCount > loadedBytes*2/3 {
				t.Errorf("the files have %d of %d bytes after the removal of half of the data", byteCount, loadedBytes)
			}
			if len(expectedAfter) < keyCount/2 || !storetest.AreEntriesEqual(scanRange(t, subject, 3, keyspace.FullRange), expectedAfter) {
				t.Error("the entries at version 3 have changed")
			}
		})
	}
}

func TestFullDiskExhaustsTheMemoryUntilDataIsRemoved(t *testing.T) {
	subject := openStore(t, bindGuard(smallOptions, newFixedGuard(32<<20)), vfs.NewMem(), "store").(*Store)
	defer subject.Close()
	requireExhaustion := func(expectedForPuts, expectedForDeletes bool) {
		t.Helper()
		if forPuts, forDeletes := subject.IsMemoryExhausted(); forPuts != expectedForPuts || forDeletes != expectedForDeletes {
			t.Fatalf("IsMemoryExhausted returned %v and %v, expected %v and %v", forPuts, forDeletes, expectedForPuts, expectedForDeletes)
		}
	}
	for index, descriptor := range [][]byte{make([]byte, 1000), nil} {
		commit := object.Commit{Version: uint64(2 + index)}
		for keyIndex := range 2000 {
			commit.Mutations = append(commit.Mutations, object.Mutation{Key: fmt.Sprintf("%06d", keyIndex), Descriptor: descriptor})
		}
		requireNoError(t, subject.Apply([]object.Commit{commit}))
		requireExhaustion(true, descriptor == nil)
	}
	requireNoError(t, subject.RaiseFloors(versionmap.New(3)))
	reclaimAll(t, subject, 3)
	requireExhaustion(false, false)
}

func TestHistoryExpiresWhileACheckpointLacksSpace(t *testing.T) {
	for _, isStateWritten := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			const keyCount, lastVersion = 50, 4
			var isFull atomic.Bool
			fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if isFull.Load() && (operation.Kind == errorfs.OpFileWriteAt || operation.Kind == errorfs.OpCreate) {
					return syscall.ENOSPC
				}
				return nil
			}))
			guard := disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
			open := bindGuard(smallOptions, newFixedGuard(500<<20))
			subject := openStore(t, open, guard, "store").(*Store)
			for version := keyspace.Version(2); version <= lastVersion; version++ {
				commit := object.Commit{Version: version}
				for index := range keyCount {
					commit.Mutations = append(commit.Mutations, object.Mutation{Key: fmt.Sprintf("%06d", index), Descriptor: fmt.Appendf(nil, "%01000d", version)})
				}
				requireNoError(t, subject.Apply([]object.Commit{commit}))
			}
			expected, checkpoint := scanRange(t, subject, lastVersion, keyspace.FullRange), subject.OpenCheckpoint(nil)
			if isStateWritten {
				_, err := checkpoint.WriteState(t.Context(), 1)
				requireNoError(t, err)
			}
			if subject.GetUnwrittenBytes() == 0 {
				t.Error("the store has no unwritten history")
			}
			isFull.Store(true)
			results := make(chan error, 2)
			go func() { results <- checkpoint.Finish(t.Context()) }()
			time.Sleep(noSpaceRetryDelay * 5 / 2)
			requireNoError(t, subject.RaiseFloors(versionmap.New(lastVersion)))
			go func() {
				_, err := subject.Reclaim(lastVersion)
				results <- err
			}()
			synctest.Wait()
			if segmentCount := len(subject.history.listSegments(0, subject.history.sealedNumber.Load())); segmentCount > 0 {
				t.Errorf("%d expired segments remain with isStateWritten %v, expected 0", segmentCount, isStateWritten)
			}
			isFull.Store(false)
			requireNoError(t, <-results)
			requireNoError(t, <-results)
			requireNoError(t, subject.Close())
			subject = openStore(t, open, guard, "store").(*Store)
			defer subject.Close()
			if !storetest.AreEntriesEqual(scanRange(t, subject, lastVersion, keyspace.FullRange), expected) {
				t.Error("the checkpoint differs from the state at its start")
			}
		})
	}
}
