package pagestore

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

func TestOldReadSkipsLaterRewrites(t *testing.T) {
	const lastVersion, maxReadCount = 20_000, 400
	var readCount atomic.Int64
	fs := newReadCountingFS(&readCount)
	open := Options{HistoryBytes: 1, SegmentBytes: 2 << 10, PageBytes: 512}.Open
	subject := openStore(t, open, fs, "store")
	defer func() { requireNoError(t, subject.Close()) }()
	var model storetest.Model
	random := rand.New(rand.NewPCG(1, 2))
	for version := keyspace.Version(2); version <= lastVersion; version++ {
		mutation := object.Mutation{Key: fmt.Sprint(random.IntN(2)), Descriptor: fmt.Appendf(nil, "%0100d", version)}
		// Rare keys split the page, and have long intervals.
		if random.IntN(500) == 0 {
			mutation.Key = fmt.Sprint(random.IntN(12))
		}
		if random.IntN(10) == 0 {
			mutation.Descriptor = nil
		}
		model.Commits = append(model.Commits, object.Commit{Version: version, Mutations: []object.Mutation{mutation}})
	}
	requireNoError(t, subject.Apply(model.Commits))
	countFileReads := func(version keyspace.Version) int64 {
		readCount.Store(0)
		entries := []object.Entry{{Key: "0"}}
		requireNoError(t, subject.Get(version, entries))
		if !storetest.AreEntriesEqual(append(entries, scanRange(t, subject, version, keyspace.FullRange)...),
			append([]object.Entry{model.Get(version, "0")}, model.List(version, keyspace.FullRange)...)) {
			t.Fatalf("the reads at version %d differ from the model", version)
		}
		return readCount.Load()
	}
	for _, isReopened := range []bool{false, true} {
		if isReopened {
			writeCheckpoint(t, subject, nil)
			requireNoError(t, subject.Close())
			subject = openStore(t, open, fs, "store")
			countFileReads(10)
		}
		if count := countFileReads(10); count > maxReadCount {
			t.Errorf("isReopened %v: version 10 took %d file reads, expected at most %d", isReopened, count, maxReadCount)
		}
		for range 30 {
			countFileReads(1 + random.Uint64N(lastVersion))
		}
	}
}

func newReadCountingFS(readCount *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
}

func TestExportOfAHotKeyDoesNotRereadItsHistory(t *testing.T) {
	checkHotKeyExport(t, keyspace.InitialVersion, false)
}

func TestExportOfAnImportedHotKeyDoesNotRereadItsHistory(t *testing.T) {
	checkHotKeyExport(t, 20_000, false)
	checkHotKeyExport(t, 12_345, false)
	checkHotKeyExport(t, 12_345, true)
}

// checkHotKeyExport imports the versions through importedVersion, and applies the later ones.
func checkHotKeyExport(t *testing.T, importedVersion keyspace.Version, isReopened bool) {
	const lastVersion, maxReadCount = 20_000, 20_000
	var readCount atomic.Int64
	open, fs := Options{HistoryBytes: 1, SegmentBytes: 2 << 10}.Open, newReadCountingFS(&readCount)
	subject := openStore(t, open, fs, "store")
	defer func() { requireNoError(t, subject.Close()) }()
	for version := importedVersion; version > keyspace.InitialVersion; version-- {
		requireNoError(t, subject.Import(importedVersion, []object.Entry{{Key: "key", Version: version, Descriptor: make([]byte, 100)}}))
	}
	for version := importedVersion + 1; version <= lastVersion; version++ {
		requireNoError(t, subject.Apply([]object.Commit{{Version: version, Mutations: []object.Mutation{{Key: "key", Descriptor: make([]byte, 100)}}}}))
	}
	if isReopened {
		writeCheckpoint(t, subject, nil)
		requireNoError(t, subject.Close())
		subject = openStore(t, open, fs, "store")
	}
	expectedVersion := keyspace.Version(lastVersion)
	for cursor, isDone := (store.Cursor{}), false; !isDone; {
		entries, isLastPage, err := subject.Export(keyspace.FullRange, lastVersion, cursor, 50_000)
		requireNoError(t, err)
		for _, entry := range entries {
			if entry.Version != expectedVersion || !entry.Exists() {
				t.Fatalf("exported %+v, expected the put of version %d", entry, expectedVersion)
			}
			cursor, expectedVersion = store.Cursor{Key: entry.Key, Version: entry.Version}, expectedVersion-1
		}
		isDone = isLastPage
	}
	if count := readCount.Load(); count > maxReadCount || expectedVersion != 1 {
		t.Errorf("the export ended above version %d after %d file reads, expected 1 and at most %d", expectedVersion, count, maxReadCount)
	}
}

func TestSingleWritesBesideAHotKeyKeepItsShortcuts(t *testing.T) {
	const fileCount, hotWriteCount, maxReadCount = 49, 250, 2000
	var readCount atomic.Int64
	open, fs := Options{HistoryBytes: 1, SegmentBytes: 128}.Open, newReadCountingFS(&readCount)
	subject := openStore(t, open, fs, "store")
	defer func() { requireNoError(t, subject.Close()) }()
	version := keyspace.InitialVersion
	putKey := func(key string) {
		version++
		requireNoError(t, subject.Apply([]object.Commit{{Version: version, Mutations: []object.Mutation{{Key: key, Descriptor: make([]byte, 60)}}}}))
	}
	expectedEntries := map[keyspace.Version][]object.Entry{}
	for index := range 2 * fileCount {
		putKey(string(rune('0' + index%fileCount)))
		for range hotWriteCount * (index / fileCount) {
			putKey("manifest")
		}
		if index%12 == 0 {
			expectedEntries[version] = scanRange(t, subject, version, keyspace.FullRange)
		}
	}
	for _, isReopened := range []bool{false, true} {
		if isReopened {
			writeCheckpoint(t, subject, nil)
			requireNoError(t, subject.Close())
			subject = openStore(t, open, fs, "store")
			scanRange(t, subject, keyspace.InitialVersion, keyspace.FullRange)
		}
		for pinnedVersion, expected := range expectedEntries {
			readCount.Store(0)
			isEqual := storetest.AreEntriesEqual(scanRange(t, subject, pinnedVersion, keyspace.FullRange), expected)
			if count := readCount.Load(); !isEqual || count > maxReadCount {
				t.Errorf("isReopened %v: the scan at version %d has isEqual %v after %d file reads, expected at most %d", isReopened, pinnedVersion, isEqual, count, maxReadCount)
			}
		}
	}
}
