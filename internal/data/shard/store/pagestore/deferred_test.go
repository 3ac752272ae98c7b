package pagestore

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/pebblestore"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// deferredDifferential keeps several checkpoints of the subject open.
type deferredDifferential struct {
	*differential
	checkpoints []store.Checkpoint
	isWriting   bool
}

func (d *deferredDifferential) advanceNewestCheckpoint() {
	if !d.isWriting {
		d.checkpoints = append(d.checkpoints, d.subject.(*Store).OpenCheckpoint(strconv.AppendUint(nil, d.applied, 10)))
	}
	// The stores of this test are smaller than one step of WriteState.
	newest := d.checkpoints[len(d.checkpoints)-1].(*checkpointWriter)
	for count := d.generator.IntN(2*len(newest.groups) + 1); count > 0 && len(newest.groups) > 0; count-- {
		requireNoError(d.t, newest.runStep(d.t.Context(), newest.writeNextGroup))
	}
	d.isWriting = len(newest.groups) > 0
}

func (d *deferredDifferential) cancelCheckpoints(count int) {
	for _, open := range d.checkpoints[:count] {
		open.Cancel()
	}
	d.checkpoints = d.checkpoints[count:]
	d.isWriting = d.isWriting && len(d.checkpoints) > 0
}

func (d *deferredDifferential) finishEarlyCheckpoint() {
	if len(d.checkpoints) > 0 {
		d.cancelCheckpoints(d.generator.IntN(min(2, len(d.checkpoints))))
		requireNoError(d.t, d.checkpoints[0].Finish(d.t.Context()))
		d.cancelCheckpoints(1)
	}
}

// cutPower recovers from a clone of the disk, and compares reads both before and after the replay.
func (d *deferredDifferential) cutPower() {
	recovered := *d.differential
	recovered.disk = d.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * d.generator.IntN(3), RNG: rand.New(rand.NewPCG(d.generator.Uint64(), 0))})
	recovered.openSubject()
	metadata, err := recovered.subject.ReadMetadata()
	requireNoError(d.t, err)
	version, _ := strconv.ParseUint(string(metadata), 10, 64)
	recovered.applied = max(version, keyspace.InitialVersion)
	if floor := recovered.subject.GetFloors().GetMax(keyspace.FullRange); floor > recovered.applied {
		d.t.Fatalf("floor %d is above checkpoint version %d", floor, recovered.applied)
	}
	recovered.compareAllReads()
	requireNoError(d.t, recovered.subject.Apply(d.commits[recovered.applied-keyspace.InitialVersion:]))
	recovered.applied = d.applied
	recovered.compareAllReads()
	if d.generator.IntN(8) == 0 {
		*d.differential, recovered = recovered, *d.differential
		d.checkpoints, d.isWriting = nil, false
	}
	requireNoError(d.t, recovered.subject.Close())
}

func (d *differential) compareAllReads() {
	for _, keyRange := range []keyspace.Range{keyspace.FullRange, d.generator.DrawRange(), d.pinnedRange} {
		if !keyRange.IsEmpty() {
			d.compareReads(keyRange)
		}
	}
}

func TestOpenCheckpointsMatchPebbleStoreThroughPowerLosses(t *testing.T) {
	for seed := range uint64(16) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			d := &deferredDifferential{differential: &differential{
				t: t, generator: storetest.NewGenerator(seed), disk: vfs.NewCrashableMem(), applied: keyspace.InitialVersion,
			}}
			drawSize := func(low int) int { return low << d.generator.IntN(5) }
			d.options = Options{
				WorkerCount: 2, CacheBytes: int64(drawSize(2 << 10)), HistoryBytes: int64(drawSize(drawSize(1 << 10))), PageBytes: drawSize(64),
				GroupPageCount: drawSize(2), SegmentBytes: drawSize(256), FileBytes: drawSize(256),
			}
			d.reference = openStore(t, pebblestore.Open, vfs.NewMem(), "store")
			d.openSubject()
			defer func() { _, _ = d.subject.Close(), d.reference.Close() }()
			actions := []func(){
				d.applyCommits, d.applyCommits, d.raiseFloors, d.raiseFloors, d.cutPower,
				d.advanceNewestCheckpoint, d.advanceNewestCheckpoint, d.advanceNewestCheckpoint, d.finishEarlyCheckpoint,
			}
			for range 200 {
				actions[d.generator.IntN(len(actions))]()
			}
			d.compareAllReads()
		})
	}
}

func TestDeferredCheckpointWritesNoHistory(t *testing.T) {
	fs := vfs.NewMem()
	subject := openStore(t, Open, fs, "store").(*Store)
	defer subject.Close()
	w := newFolderWorkload(t, 2000, subject.Apply)
	requireNoError(t, subject.Apply(w.drawMoves(10_000)))
	checkpoint := subject.OpenCheckpoint(nil)
	historyBytes := checkpoint.GetUnwrittenBytes()
	requireNoError(t, subject.RaiseFloors(versionmap.New(w.version)))
	requireNoError(t, subject.Apply(w.drawMoves(2000)))
	reclaimAll(t, subject, w.version)
	if byteCount := checkpoint.GetUnwrittenBytes(); byteCount > 0 {
		t.Errorf("the checkpoint needs %d bytes of history below its floors", byteCount)
	}
	requireNoError(t, checkpoint.Finish(t.Context()))
	if byteCount := measureDirectory(t, fs); byteCount > historyBytes/20 {
		t.Errorf("the files have %d bytes after %d bytes of history", byteCount, historyBytes)
	}
}

func TestOpenCheckpointKeepsTheFloorsOfADroppedRange(t *testing.T) {
	fs := vfs.NewCrashableMem()
	subject := openStore(t, Open, fs, "store").(*Store)
	defer subject.Close()
	w := newFolderWorkload(t, 2000, subject.Apply)
	requireNoError(t, subject.Apply(w.drawMoves(100)))
	checkpoint := subject.OpenCheckpoint(nil)
	requireNoError(t, subject.RaiseFloors(versionmap.New(w.version)))
	reclaimAll(t, subject, w.version)
	requireNoError(t, subject.DropRange(keyspace.FullRange))
	requireNoError(t, checkpoint.Finish(t.Context()))
	recovered := openStore(t, Open, fs.CrashClone(vfs.CrashCloneCfg{}), "store")
	defer recovered.Close()
	if floor := recovered.GetFloors().GetMin(keyspace.FullRange); floor != w.version {
		t.Errorf("the recovered floor is %d, expected %d", floor, w.version)
	}
}

// reportedUsageFS reports availableBytes of a disk of 8 GiB.
type reportedUsageFS struct {
	vfs.FS
	availableBytes atomic.Uint64
}

func (f *reportedUsageFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: f.availableBytes.Load()}, nil
}

func TestHistoryIsWrittenBeforeItWouldNeedTheDiskReserve(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &reportedUsageFS{FS: vfs.NewMem()}
		fs.availableBytes.Store(4 << 30)
		guard := disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
		guard.StartMonitoring()
		defer guard.Stop()
		subject := openStore(t, func(config store.Config) (store.Store, error) {
			config.Disk = guard
			return Open(config)
		}, guard, "store").(*Store)
		defer subject.Close()
		requireNoError(t, subject.Apply(newFolderWorkload(t, 2000, subject.Apply).drawMoves(10_000)))
		checkpoint := subject.OpenCheckpoint(nil)
		historyBytes := uint64(checkpoint.GetUnwrittenBytes())
		for _, unreservedBytes := range []uint64{2 * historyBytes, historyBytes - 1} {
			fs.availableBytes.Store(disk.GetReservedBytes(guard.GetUsage()) + unreservedBytes)
			time.Sleep(time.Second)
			reclaimAll(t, subject, 0)
			synctest.Wait()
			if byteCount := checkpoint.GetUnwrittenBytes(); (byteCount == 0) != (unreservedBytes < historyBytes) {
				t.Errorf("%d of %d bytes of history are unwritten with %d bytes free above the reserve", byteCount, historyBytes, unreservedBytes)
			}
		}
	})
}

func TestRetainedHistoryIsWrittenAfterHistoryDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		subject := openStore(t, Options{HistoryDelay: time.Minute}.Open, vfs.NewMem(), "store").(*Store)
		defer subject.Close()
		requireNoError(t, subject.Apply(newFolderWorkload(t, 2000, subject.Apply).drawMoves(3000)))
		checkpoint := subject.OpenCheckpoint(nil)
		for _, isOverdue := range []bool{false, true} {
			time.Sleep(40 * time.Second)
			reclaimAll(t, subject, 0)
			synctest.Wait()
			if byteCount := checkpoint.GetUnwrittenBytes(); (byteCount == 0) != isOverdue {
				t.Errorf("%d bytes are unwritten with isOverdue=%v", byteCount, isOverdue)
			}
		}
	})
}

func TestFullDiskKeepsNoSpareFiles(t *testing.T) {
	for _, isReopened := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			fs := &reportedUsageFS{FS: vfs.NewMem()}
			fs.availableBytes.Store(4 << 30)
			guard := disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
			guard.StartMonitoring()
			defer guard.Stop()
			openGuardedStore := func(config store.Config) (store.Store, error) {
				config.Disk = guard
				return Options{FileBytes: 16 << 10}.Open(config)
			}
			subject := openStore(t, openGuardedStore, guard, "store").(*Store)
			defer func() { requireNoError(t, subject.Close()) }()
			workload := newFolderWorkload(t, 200, subject.Apply)
			for range 2 {
				requireNoError(t, subject.Apply(workload.drawMoves(2000)))
				writeCheckpoint(t, subject, nil)
			}
			expectedEntries := scanRange(t, subject, workload.version-1000, keyspace.FullRange)
			fileCount, spareCount := len(subject.files.files), subject.files.getSpareCount()
			if isReopened {
				requireNoError(t, subject.Close())
				subject = openStore(t, openGuardedStore, guard, "store").(*Store)
			}
			fs.availableBytes.Store(1 << 20)
			time.Sleep(time.Second)
			reclaimAll(t, subject, 0)
			names, err := fs.List("store")
			if remainingCount := len(names) - 1; err != nil || spareCount == 0 || remainingCount != fileCount-spareCount {
				t.Errorf("isReopened %v: %d of %d data files remain with error %v, expected the removal of %d spares", isReopened, remainingCount, fileCount, err, spareCount)
			}
			if !storetest.AreEntriesEqual(scanRange(t, subject, workload.version-1000, keyspace.FullRange), expectedEntries) {
				t.Errorf("isReopened %v: the entries have changed", isReopened)
			}
		})
	}
}

func TestHistoryIsNotWrittenToADiskThatFilledSinceTheLastPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &reportedUsageFS{FS: vfs.NewMem()}
		fs.availableBytes.Store(4 << 30)
		guard := disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
		guard.StartMonitoring()
		guard.Stop()
		fs.availableBytes.Store(1 << 20)
		subject := openStore(t, func(config store.Config) (store.Store, error) {
			config.Disk, config.MinDeferredBytes = guard, 1<<30
			return Options{SegmentBytes: 16 << 10}.Open(config)
		}, guard, "store")
		defer subject.Close()
		requireNoError(t, subject.Apply(newFolderWorkload(t, 200, subject.Apply).drawMoves(2000)))
		synctest.Wait()
		if names, err := fs.List("store"); err != nil || len(names) > 0 {
			t.Errorf("the store has the files %v with error %v, expected none", names, err)
		}
	})
}

func TestEvictionWritesNothingUntilAFullDiskHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := &reportedUsageFS{FS: vfs.NewMem()}
		fs.availableBytes.Store(32 << 20)
		guard := disk.NewGuard(disk.Config{FS: fs, Logger: slog.New(slog.DiscardHandler)})
		guard.StartMonitoring()
		defer guard.Stop()
		options := Options{CacheBytes: 32 << 10, HistoryBytes: 64 << 10, SegmentBytes: 16 << 10}
		subject := openStore(t, func(config store.Config) (store.Store, error) {
			config.Disk = guard
			return options.Open(config)
		}, guard, "store").(*Store)
		defer subject.Close()
		workload := newFolderWorkload(t, 2000, subject.Apply)
		requireNoError(t, subject.Apply(workload.drawMoves(2000)))
		synctest.Wait()
		if byteCount := measureDirectory(t, fs); byteCount > 0 {
			t.Errorf("the store wrote %d bytes to a full disk, expected none", byteCount)
		}
		version := workload.version
		expectedEntries := scanRange(t, subject, version, keyspace.FullRange)
		fs.availableBytes.Store(4 << 30)
		requireNoError(t, subject.Apply(workload.drawMoves(1)))
		synctest.Wait()
		if cachedBytes, historyBytes := subject.cachedBytes.Load(), subject.history.memoryBytes.Load(); cachedBytes > 2*options.CacheBytes || historyBytes > 2*options.HistoryBytes {
			t.Errorf("memory has %d bytes of pages and %d of history with free disk space and the options %+v", cachedBytes, historyBytes, options)
		}
		if !storetest.AreEntriesEqual(scanRange(t, subject, version, keyspace.FullRange), expectedEntries) {
			t.Errorf("the eviction changed the entries at version %d", version)
		}
	})
}

func TestOnlyHistoryThatGrowsQuicklyStaysUnwritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const minDeferredBytes = 256 << 10
		subject := openStore(t, func(config store.Config) (store.Store, error) {
			config.MinDeferredBytes = minDeferredBytes
			return Options{SegmentBytes: 16 << 10, HistoryDelay: time.Hour}.Open(config)
		}, vfs.NewMem(), "store").(*Store)
		defer subject.Close()
		workload := newFolderWorkload(t, 200, subject.Apply)
		applyMoves := func(batchCount int, interval time.Duration) (unwrittenBytes int64) {
			for range batchCount {
				requireNoError(t, subject.Apply(workload.drawMoves(4)))
				time.Sleep(interval)
			}
			return subject.GetUnwrittenBytes()
		}
		fastBytes := applyMoves(400, time.Millisecond)
		if fastBytes < 2*minDeferredBytes {
			t.Errorf("%d bytes are unwritten after fast growth, expected at least %d", fastBytes, 2*minDeferredBytes)
		}
		if byteCount := applyMoves(20, time.Second); byteCount < fastBytes/2 {
			t.Errorf("%d of %d bytes are unwritten after 20 slow batches, expected no burst of writes", byteCount, fastBytes)
		}
		if byteCount := applyMoves(600, time.Second); byteCount != 0 {
			t.Errorf("%d bytes are unwritten after lasting slow growth, expected 0", byteCount)
		}
	})
}
