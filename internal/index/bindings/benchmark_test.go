package bindings

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"weak"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

const (
	commitsPerBatch = 2000
	movesPerCommit  = 6
	changesPerBatch = commitsPerBatch * (2*movesPerCommit + 1)
)

// folderLoad generates folder transactions over the benchmark namespace. Folders are drawn
// uniformly, which is the worst case for caches and for copying.
type folderLoad struct {
	names        *namespace.Namespace
	random       *rand.Rand
	prefixes     []string
	files        [][]int32
	version      uint64
	nextDocument uint32
}

func newFolderLoad(b *testing.B, objectCount int) (*folderLoad, *Set) {
	names, err := namespace.New(namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: objectCount, Seed: 1, ObjectBytes: 2048, ManifestBytes: 512})
	if err != nil {
		b.Fatal(err)
	}
	load := &folderLoad{names: names, random: rand.New(rand.NewPCG(1, 1)), version: 1 << 24, nextDocument: uint32(objectCount)}
	var all []Binding
	for folder := range names.GetFolderCount() {
		load.prefixes, load.files = append(load.prefixes, names.GetFolderPrefix(folder)), append(load.files, nil)
		for file, end := names.GetLoadedFiles(folder); file < end; file++ {
			load.files[folder] = append(load.files[folder], int32(file))
			all = append(all, load.newFileBinding(folder, int32(file)))
		}
		all = append(all, load.newManifestBinding(folder))
	}
	slices.SortFunc(all, func(a, b Binding) int { return strings.Compare(a.Key, b.Key) })
	loader := NewLoader(nil, load.version)
	for _, binding := range all {
		loader.Add(binding)
	}
	return load, loader.Finish()
}

func (l *folderLoad) newFileBinding(folder int, file int32) Binding {
	return Binding{Key: string(l.names.AppendFileName([]byte(l.prefixes[folder]), int(file))), Version: l.version, Size: 2048, Document: uint32(file) + 1}
}

func (l *folderLoad) newManifestBinding(folder int) Binding {
	l.nextDocument++
	return Binding{Key: l.prefixes[folder] + "manifest", Version: l.version, Size: 512, Document: l.nextDocument}
}

// generateBatch returns commitsPerBatch commits, each in key order.
func (l *folderLoad) generateBatch() []Change {
	changes := make([]Change, 0, changesPerBatch)
	for len(changes) < changesPerBatch {
		source, destination := l.random.IntN(len(l.files)), l.random.IntN(len(l.files))
		if len(l.files[source]) < movesPerCommit || source == destination {
			continue
		}
		l.version++
		start := len(changes)
		for range movesPerCommit {
			index := l.random.IntN(len(l.files[source]))
			file := l.files[source][index]
			l.files[source], l.files[destination] = slices.Delete(l.files[source], index, index+1), append(l.files[destination], file)
			changes = append(changes, Change{Binding: l.newFileBinding(source, file), IsDelete: true}, Change{Binding: l.newFileBinding(destination, file)})
		}
		changes = append(changes, Change{Binding: l.newManifestBinding(source)})
		slices.SortFunc(changes[start:], func(a, b Change) int { return strings.Compare(a.Key, b.Key) })
	}
	return changes
}

// churnSet moves every object twice on average, so that the pages are in their steady state.
func (l *folderLoad) churnSet(set *Set) *Set {
	for range 2 * int(set.GetCount()) / (commitsPerBatch * movesPerCommit) {
		set = set.Apply(l.generateBatch(), l.version)
	}
	return set.Apply(nil, l.version)
}

func measureHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

func BenchmarkApply(b *testing.B) {
	for _, objectCount := range []int{200_000, 2_000_000} {
		b.Run(fmt.Sprint("objects=", objectCount), func(b *testing.B) {
			load, set := newFolderLoad(b, objectCount)
			count, loadedBytes := float64(set.GetCount()), float64(set.GetMemoryBytes())
			set = load.churnSet(set)
			b.ReportAllocs()
			for b.Loop() {
				b.StopTimer()
				changes := load.generateBatch()
				b.StartTimer()
				set = set.Apply(changes, load.version)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*changesPerBatch), "ns/change")
			set = set.Apply(nil, load.version)
			b.ReportMetric(loadedBytes/count, "loaded-B/object")
			b.ReportMetric(float64(set.GetMemoryBytes())/count, "estimated-B/object")
			heapBytes := measureHeapBytes()
			runtime.KeepAlive(set)
			set = nil
			b.ReportMetric((heapBytes-measureHeapBytes())/count, "heap-B/object")
			runtime.KeepAlive(load)
		})
	}
}

func BenchmarkQuery(b *testing.B) {
	load, set := newFolderLoad(b, 1_000_000)
	set = load.churnSet(set).Apply(load.generateBatch(), load.version)
	firstFolder, _ := load.names.GetTenantFolders(40)
	tenant, _, _ := strings.Cut(load.prefixes[firstFolder], "/")
	for _, scope := range []string{tenant + "/", ""} {
		keyRange := keyspace.NewPrefixRange(scope)
		runQuery := func(name string, version uint64, query func(*View)) {
			b.Run(fmt.Sprintf("objects=%d/%s", set.GetView(load.version, keyRange).GetTotals().Count, name), func(b *testing.B) {
				for b.Loop() {
					set.cachedView = weak.Pointer[View]{}
					query(set.GetView(version, keyRange))
				}
			})
		}
		runQuery("totals", load.version, func(*View) {})
		runQuery("replay", load.version-commitsPerBatch/2, func(*View) {})
		runQuery("documents", load.version, func(view *View) { view.GetDocuments() })
		runQuery("entries", load.version, func(view *View) { view.VisitEntries("", func(Entry) bool { return true }) })
		for _, text := range []string{"**/budget*.xlsx", "**/*.pdf", "**/*report*", "**/b*.md", "**/*.md", "**/*[0-9]?"} {
			pattern, _ := glob.Compile(text)
			runQuery(text, load.version, func(view *View) {
				_ = view.VisitMatches(context.Background(), "", pattern, func(Entry) bool { return true })
			})
		}
	}
}
