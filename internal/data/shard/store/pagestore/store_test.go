package pagestore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

var (
	// tinyOptions make every few commits split pages and groups, evict, seal segments and fill files.
	tinyOptions = Options{WorkerCount: 3, CacheBytes: 1 << 10, HistoryBytes: 1 << 10, PageBytes: 128, GroupPageCount: 4, SegmentBytes: 512, FileBytes: 2 << 10}
	// smallOptions hold about a quarter of 10,000 objects in memory.
	smallOptions = Options{WorkerCount: 3, GroupPageCount: 16, CacheBytes: 384 << 10, HistoryBytes: 256 << 10, SegmentBytes: 64 << 10, FileBytes: 256 << 10}
)

func TestConformance(t *testing.T) {
	t.Run("default", func(t *testing.T) { storetest.Run(t, Open) })
	t.Run("tiny", func(t *testing.T) { storetest.Run(t, tinyOptions.Open) })
}

func measureDirectory(t *testing.T, fs vfs.FS) (byteCount int64) {
	names, err := fs.List("store")
	requireNoError(t, err)
	for _, name := range names {
		info, err := fs.Stat(fs.PathJoin("store", name))
		requireNoError(t, err)
		byteCount += info.Size()
	}
	return byteCount
}

// settleStore does the maintenance of an idle replica until the store asks for no more.
func settleStore(t *testing.T, subject store.Store) {
	for range 12 {
		writeCheckpoint(t, subject, nil)
		if reclaimAll(t, subject, 0); subject.GetCheckpointNeed() == store.CheckpointUnneeded {
			return
		}
	}
	t.Fatal("an idle store keeps asking for checkpoints")
}

func countPages(subject store.Store) (count int) {
	for _, next := range subject.(*Store).directory.listGroups() {
		count += len(next.pages)
	}
	return count
}

func TestPinRetainsOnlyItsRangeAndSpaceIsReclaimed(t *testing.T) {
	fs := vfs.NewMem()
	subject := openStore(t, smallOptions.Open, fs, "store")
	defer subject.Close()
	w := newFolderWorkload(t, 10_000, subject.Apply)
	settleStore(t, subject)
	loadedBytes, pinnedVersion, pinnedRange := measureDirectory(t, fs), w.version, keyspace.NewPrefixRange(w.folders[0].prefix)
	expected := scanRange(t, subject, pinnedVersion, pinnedRange)
	for range 20 {
		requireNoError(t, subject.Apply(w.drawMoves(500)))
		requireNoError(t, subject.RaiseFloors(versionmap.New(w.version-500).Set(pinnedRange, pinnedVersion)))
		reclaimAll(t, subject, w.version)
		writeCheckpoint(t, subject, nil)
		inner := subject.(*Store)
		if pageBytes, historyBytes := inner.cachedBytes.Load(), inner.history.memoryBytes.Load(); pageBytes > 2*smallOptions.CacheBytes || historyBytes > 2*smallOptions.HistoryBytes {
			t.Fatalf("%d bytes of pages and %d of history are in memory", pageBytes, historyBytes)
		}
	}
	requireNoError(t, subject.RaiseFloors(versionmap.New(w.version).Set(pinnedRange, pinnedVersion)))
	settleStore(t, subject)
	if !storetest.AreEntriesEqual(scanRange(t, subject, pinnedVersion, pinnedRange), expected) {
		t.Error("the pinned snapshot has changed")
	}
	// The whole history is ten times the loaded size.
	if byteCount := measureDirectory(t, fs); byteCount > 5*loadedBytes {
		t.Errorf("the files have %d bytes, and had %d after the load", byteCount, loadedBytes)
	}

	var deletes []object.Mutation
	for _, live := range scanRange(t, subject, w.version, keyspace.FullRange) {
		deletes = append(deletes, object.Mutation{Key: live.Key})
	}
	requireNoError(t, subject.Apply([]object.Commit{w.newCommit(deletes)}))
	requireNoError(t, subject.RaiseFloors(versionmap.New(w.version)))
	settleStore(t, subject)
	if byteCount := measureDirectory(t, fs); byteCount > 4*int64(smallOptions.FileBytes) || countPages(subject) > 1 {
		t.Errorf("an empty store has %d bytes in its files and %d pages", byteCount, countPages(subject))
	}
}

func TestCheckpointWritesOnlyChanges(t *testing.T) {
	fs := vfs.NewMem()
	subject := openStore(t, Open, fs, "store")
	defer subject.Close()
	w := newFolderWorkload(t, 50_000, subject.Apply)
	writeCheckpoint(t, subject, nil)
	loadedBytes := measureDirectory(t, fs)
	requireNoError(t, subject.Apply(w.drawMoves(1)))
	writeCheckpoint(t, subject, nil)
	if addedBytes := measureDirectory(t, fs) - loadedBytes; addedBytes > loadedBytes/40 {
		t.Errorf("a checkpoint of one commit added %d bytes to %d", addedBytes, loadedBytes)
	}
}

func TestLargeCommitsAndDescriptors(t *testing.T) {
	fs := vfs.NewCrashableMem()
	subject := openStore(t, Options{HistoryBytes: 2 << 20}.Open, fs, "store")
	defer subject.Close()
	var commits []object.Commit
	for version := range keyspace.Version(3) {
		commit := object.Commit{Version: 2 + version, Mutations: make([]object.Mutation, keyspace.MaxWriteCount)}
		for index := range commit.Mutations {
			repeatCount := 8
			if index%20_000 == 7 {
				repeatCount = 50_000
			} else if version == 2 && index%2 == 0 {
				repeatCount = 0
			}
			commit.Mutations[index] = object.Mutation{Key: fmt.Sprintf("folder/%06d", index), Descriptor: bytes.Repeat(fmt.Appendf(nil, "%06d@%d", index, version), repeatCount)}
		}
		commits = append(commits, commit)
	}
	requireNoError(t, subject.Apply(commits))
	writeCheckpoint(t, subject, nil)
	recovered := openStore(t, smallOptions.Open, fs.CrashClone(vfs.CrashCloneCfg{}), "store")
	defer recovered.Close()
	for _, commit := range commits {
		expected := (&storetest.Model{Commits: []object.Commit{commit}}).List(commit.Version, keyspace.FullRange)
		for _, source := range []store.Store{subject, recovered} {
			if !storetest.AreEntriesEqual(scanRange(t, source, commit.Version, keyspace.FullRange), expected) {
				t.Errorf("the scan at version %d differs from its commit", commit.Version)
			}
		}
	}
}

// A folder that grows while one key is overwritten gives all its pages a common chain.
func TestScanFollowsASharedChainOnce(t *testing.T) {
	const commitCount = 3000
	var readCount atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	subject := openStore(t, Options{PageBytes: 1 << 10, HistoryBytes: 1, SegmentBytes: 1 << 10}.Open, fs, "store")
	defer subject.Close()
	for version := keyspace.Version(2); version < commitCount; version++ {
		mutations := []object.Mutation{{Key: fmt.Sprintf("log/%06d", version), Descriptor: make([]byte, 60)}, {Key: "log/~head", Descriptor: make([]byte, 60)}}
		requireNoError(t, subject.Apply([]object.Commit{{Version: version, Mutations: mutations}}))
	}
	if entries := scanRange(t, subject, 10, keyspace.FullRange); len(entries) != 10 || readCount.Load() > commitCount {
		t.Errorf("the scan returned %d entries after %d reads", len(entries), readCount.Load())
	}
}

// Every snapshot of the workload has the same number of keys, so readers need no model.
func TestReadsDuringCheckpointsEvictionAndReclamation(t *testing.T) {
	subject := openStore(t, smallOptions.Open, vfs.NewMem(), "store")
	defer subject.Close()
	w := newFolderWorkload(t, 5000, subject.Apply)
	keyCount := len(scanRange(t, subject, w.version, keyspace.FullRange))
	var applied, floor atomic.Uint64
	var isFinished atomic.Bool
	applied.Store(w.version)
	floor.Store(w.version)
	var tasks errgroup.Group
	repeat := func(action func() error) {
		tasks.Go(func() (err error) {
			for err == nil && !isFinished.Load() {
				err = action()
			}
			return err
		})
	}
	repeat(func() error {
		wait, err := subject.BeginCheckpoint(nil)
		err = errors.Join(err, wait(t.Context()))
		for hasMore := true; hasMore && err == nil; {
			hasMore, err = subject.Reclaim(0)
		}
		return err
	})
	repeat(func() error {
		version, count := (floor.Load()+applied.Load())/2, 0
		err := subject.Scan(version, keyspace.FullRange, func(object.Entry) string { count++; return "" })
		if err == nil && count != keyCount && version >= floor.Load() {
			err = fmt.Errorf("version %d has %d keys, expected %d", version, count, keyCount)
		}
		return err
	})
	for index := range 200 {
		requireNoError(t, subject.Apply(w.drawMoves(1+index%80)))
		applied.Store(w.version)
		floor.Store(max(floor.Load()+1500, w.version) - 1500)
		requireNoError(t, subject.RaiseFloors(versionmap.New(floor.Load())))
	}
	isFinished.Store(true)
	requireNoError(t, tasks.Wait())
}

func flipByte(t *testing.T, fs vfs.FS, path string, offset int) {
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	content, err := io.ReadAll(file)
	requireNoError(t, err)
	_, err = file.WriteAt([]byte{^content[offset]}, int64(offset))
	requireNoError(t, errors.Join(err, file.Sync(), file.Close()))
}

func TestEveryStoredByteHasAChecksum(t *testing.T) {
	fs := vfs.NewCrashableMem()
	options := Options{PageBytes: 128, GroupPageCount: 4, SegmentBytes: 512}
	subject := openStore(t, options.Open, fs, "store")
	generator := storetest.NewGenerator(1)
	for version := range keyspace.Version(20) {
		requireNoError(t, subject.Apply([]object.Commit{generator.DrawCommit(2 + version)}))
	}
	writeCheckpoint(t, subject, []byte("metadata"))
	requireNoError(t, subject.Close())
	names, err := fs.List("store")
	requireNoError(t, err)
	for _, name := range names {
		info, err := fs.Stat("store/" + name)
		requireNoError(t, err)
		for offset := range int(info.Size()) {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			flipByte(t, damaged, "store/"+name, offset)
			opened, err := options.Open(store.Config{FS: damaged, Directory: "store"})
			if err == nil {
				_, _, err = opened.Export(keyspace.FullRange, 100, store.Cursor{}, math.MaxInt)
				requireNoError(t, opened.Close())
			}
			if !errors.Is(err, store.ErrCorrupt) {
				t.Fatalf("damage at offset %d of %s gave error %v, expected ErrCorrupt", offset, name, err)
			}
		}
	}
}

func TestScrubFindsDamageAndWritesSkipTheDamagedPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		subject := openStore(t, tinyOptions.Open, fs, "store")
		put := func(version keyspace.Version) {
			descriptor := bytes.Repeat([]byte{byte(version)}, 100)
			requireNoError(t, subject.Apply([]object.Commit{{Version: version, Mutations: []object.Mutation{{Key: "a", Descriptor: descriptor}, {Key: "z", Descriptor: descriptor}}}}))
		}
		reopen := func() {
			writeCheckpoint(t, subject, nil)
			requireNoError(t, subject.Close())
			subject = openStore(t, tinyOptions.Open, fs, "store")
		}
		put(2)
		reopen()
		flipByte(t, fs, "store/00000001.data", 50)
		reclaimAll(t, subject, 2)
		time.Sleep(scrubInterval)
		if _, err := subject.Reclaim(2); !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("Reclaim returned error %v, expected ErrCorrupt", err)
		}
		put(3)
		// The page is intact again, but it has missed a write.
		flipByte(t, fs, "store/00000001.data", 50)
		reopen()
		defer subject.Close()
		if err := subject.Get(3, []object.Entry{{Key: "a"}}); !errors.Is(err, store.ErrCorrupt) {
			t.Errorf("Get of the damaged key returned error %v, expected ErrCorrupt", err)
		}
		if entries := scanRange(t, subject, 3, keyspace.NewPrefixRange("z")); len(entries) != 1 || entries[0].Version != 3 {
			t.Errorf("the intact page has %+v, expected version 3", entries)
		}
	})
}

func TestCheckpointWaitsForSpaceButNeverRetriesASync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var failingWriteCount, failingSyncCount atomic.Int64
		disk := vfs.NewCrashableMem()
		subject := openStore(t, Open, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isFailing := operation.Kind == errorfs.OpFileWriteAt && failingWriteCount.Add(-1) >= 0 ||
				operation.Kind == errorfs.OpFileSyncData && failingSyncCount.Add(-1) >= 0
			if isFailing {
				return syscall.ENOSPC
			}
			return nil
		})), "store")
		defer subject.Close()
		w := newFolderWorkload(t, 1000, subject.Apply)
		failingWriteCount.Store(5)
		writeCheckpoint(t, subject, nil)
		recovered := openStore(t, Open, disk.CrashClone(vfs.CrashCloneCfg{}), "store")
		defer recovered.Close()
		if !storetest.AreEntriesEqual(scanRange(t, recovered, w.version, keyspace.FullRange), scanRange(t, subject, w.version, keyspace.FullRange)) {
			t.Error("the checkpoint differs from the store")
		}
		failingSyncCount.Store(1)
		requireNoError(t, subject.Apply(w.drawMoves(1)))
		for range 2 {
			if wait, err := subject.BeginCheckpoint(nil); errors.Join(err, wait(t.Context())) == nil {
				t.Error("a checkpoint succeeded after a failed sync")
			}
		}
	})
}

func FuzzDecoders(f *testing.F) {
	root := &page{keyRange: keyspace.FullRange}
	var records recordBuilder
	records.beginRecord(root, 5)
	records.addValue(oldValue{key: "key", start: 2, end: 5, descriptor: []byte("descriptor")})
	f.Add(records.finishRecord())
	f.Add(encodeGroup([]*page{root}, []pageImage{{}}))
	f.Add(manifest{metadata: []byte("metadata"), groups: []location{{}}, segments: []segmentSummary{{}}}.encode())
	f.Add(append(appendEntryHeader(nil, 0, 1, 1, 2), "kd"...))
	f.Fuzz(func(_ *testing.T, input []byte) {
		_, _ = decodeManifest(input)
		_, _ = decodeGroup(input, "")
		_, _ = new(chainReader).visitValues(input, func(oldValue) {})
		if isValidPage(input) {
			visitEntries(input, func(_ int, key []byte, _ entry) { (&cursor{data: input}).seek(string(key)) })
		}
	})
}
