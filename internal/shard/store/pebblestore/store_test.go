package pebblestore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/shard/store"
	"github.com/palisade-docs/quire/internal/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/shard/versionmap"
)

func TestConformance(t *testing.T) { storetest.Run(t, Open) }

const filesPerFolder = 50

// folderWorkload replaces six files and the manifest of a folder in each commit.
type folderWorkload struct {
	store     *Store
	generator storetest.Generator
	folders   [][]string
	version   keyspace.Version
}

func getFolderPrefix(index int) string { return fmt.Sprintf("tenant-17/projects/folder-%06d/", index) }

func newFolderWorkload(t testing.TB, folderCount int) *folderWorkload {
	opened, err := Open(store.Config{FS: vfs.NewMem(), Directory: "store", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = opened.Close() })
	w := &folderWorkload{store: opened.(*Store), generator: storetest.NewGenerator(1), folders: make([][]string, folderCount), version: 1}
	for index := range w.folders {
		w.apply(t, w.replaceFiles(index, 0, filesPerFolder))
	}
	return w
}

func (w *folderWorkload) replaceFiles(folder, removedCount, addedCount int) object.Commit {
	mutations := []object.Mutation{{Key: getFolderPrefix(folder) + "manifest", Descriptor: make([]byte, 550)}}
	for _, key := range w.folders[folder][:removedCount] {
		mutations = append(mutations, object.Mutation{Key: key})
	}
	w.folders[folder] = w.folders[folder][removedCount:]
	for range addedCount {
		key := fmt.Sprintf("%s%016x.txt", getFolderPrefix(folder), w.generator.Uint64())
		w.folders[folder] = append(w.folders[folder], key)
		mutations = append(mutations, object.Mutation{Key: key, Descriptor: make([]byte, 58)})
	}
	slices.SortFunc(mutations, func(a, b object.Mutation) int { return strings.Compare(a.Key, b.Key) })
	w.version++
	return object.Commit{Version: w.version, Mutations: mutations}
}

func (w *folderWorkload) apply(t testing.TB, commits ...object.Commit) {
	if err := w.store.Apply(commits); err != nil {
		t.Fatal(err)
	}
}

func (w *folderWorkload) reclaimThrough(t testing.TB, version keyspace.Version) {
	err := w.store.RaiseFloors(versionmap.New(version))
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = w.store.Reclaim(version)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func (w *folderWorkload) listFolder(t testing.TB, version keyspace.Version, keyRange keyspace.Range) {
	entryCount := 0
	err := w.store.Scan(version, keyRange, func(object.Entry) string { entryCount++; return "" })
	if err != nil || entryCount != filesPerFolder+1 {
		t.Fatalf("listed %d entries, expected %d; error: %v", entryCount, filesPerFolder+1, err)
	}
}

func TestBusyFolderIsServedFromTheSpanCache(t *testing.T) {
	w := newFolderWorkload(t, 3)
	keyRange := keyspace.NewPrefixRange(getFolderPrefix(1))
	for range 200 {
		w.apply(t, w.replaceFiles(1, 6, 6))
		w.listFolder(t, w.version-1, keyRange)
	}
	contents, end := w.store.spans.findSpan(w.version-1, keyRange)
	if contents == nil || end != keyRange.End || len(contents.base)+len(contents.recent) > filesPerFolder+2*maxRecentCount {
		t.Fatalf("span ends at %q with contents %+v, expected the whole folder with a bounded history", end, contents)
	}
	w.listFolder(t, 10, keyRange)
}

func TestSpanCacheStaysWithinItsBudget(t *testing.T) {
	cache := spanCache{appliedVersion: 1}
	descriptor := make([]byte, maxCacheBytes/100)
	for index := range 300 {
		prefix := getFolderPrefix(index)
		loading, _ := cache.beginLoad(keyspace.NewPrefixRange(prefix))
		cache.finishLoad(loading, []object.Entry{{Key: prefix, Version: 1, Descriptor: descriptor}}, true)
	}
	if cache.byteCount > maxCacheBytes || len(cache.spans) < 90 {
		t.Errorf("cache has %d spans of %d bytes, expected it to be just under %d bytes", len(cache.spans), cache.byteCount, maxCacheBytes)
	}
}

// An import may bring versions above the last commit that the store has applied itself.
func TestSpanIncludesImportedVersions(t *testing.T) {
	source, target := newFolderWorkload(t, 2), newFolderWorkload(t, 1)
	for range 100 {
		source.apply(t, source.replaceFiles(1, 6, 6))
	}
	keyRange := keyspace.NewPrefixRange(getFolderPrefix(1))
	entries, _, err := source.store.Export(keyRange, source.version, store.Cursor{}, 1<<30)
	if err := errors.Join(err, target.store.Import(source.version, entries)); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		target.listFolder(t, source.version, keyRange)
	}
}

func BenchmarkListFolder(b *testing.B) {
	for _, commitCount := range []int{0, 1200} {
		for _, isNewest := range []bool{false, true} {
			b.Run(fmt.Sprintf("commits=%d/newest=%t", commitCount, isNewest), func(b *testing.B) {
				w := newFolderWorkload(b, 100)
				for range commitCount {
					w.apply(b, w.replaceFiles(1, 6, 6))
				}
				version, keyRange := w.version, keyspace.NewPrefixRange(getFolderPrefix(1))
				if !isNewest {
					// A span does not serve versions below the one at which it was loaded.
					w.apply(b, w.replaceFiles(2, 6, 6))
				}
				b.ReportAllocs()
				for b.Loop() {
					w.listFolder(b, version, keyRange)
				}
			})
		}
	}
}

func BenchmarkApplyAndReclaim(b *testing.B) {
	for _, isReclaiming := range []bool{false, true} {
		b.Run(fmt.Sprintf("reclaim=%t", isReclaiming), func(b *testing.B) {
			w := newFolderWorkload(b, 4000)
			commits := make([]object.Commit, b.N)
			for index := range commits {
				commits[index] = w.replaceFiles(w.generator.IntN(len(w.folders)), 6, 6)
			}
			w.reclaimThrough(b, commits[0].Version-1)
			b.ResetTimer()
			for batch := range slices.Chunk(commits, 32) {
				w.apply(b, batch...)
			}
			if isReclaiming {
				w.reclaimThrough(b, w.version)
			}
		})
	}
}
