package workload

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

// instantBackend commits at once, so a benchmark measures only the generator.
type instantBackend struct {
	Backend
	entries []Entry
}

func (b instantBackend) TransactFolder(_ context.Context, transaction *FolderTransaction) (uint64, error) {
	transaction.Source = ""
	transaction.EntryBuffer = append(transaction.EntryBuffer, b.entries...)
	_, err := transaction.BuildPlan(FolderContents{Entries: transaction.EntryBuffer})
	return 1, err
}

// BenchmarkFolderTransaction draws, plans and settles a transaction on a listing of 50 files.
func BenchmarkFolderTransaction(b *testing.B) {
	layout, backend := newTestLayout(b, 2_000_000), instantBackend{}
	for file := range 50 {
		backend.entries = append(backend.entries, Entry{Key: string(layout.generated.AppendFileName(nil, file))})
	}
	r := &runner{backend: backend, layout: layout, ledger: newLedger(layout)}
	for index, folder := range layout.folders {
		r.ledger.folders[index].expected.fileCount = int(folder.targetSize)
	}
	r.activeFolders = layout.listOwnedFolders(func(folder *folderLayout) bool { return folder.isActive })
	r.getFileCount = r.ledger.getFileCount
	r.balancer = newBalancer(layout, r.activeFolders, r.getFileCount)
	table := newSkewModel(GetDefaultRunOptions().Skew, layout, 1).buildTable(0, 60_000)
	w, sequence := r.newWorker(), distribution.Sequence(1)
	b.ReportAllocs()
	for b.Loop() {
		if err := runFolderTransaction(b.Context(), w, table.DrawIndex(sequence.DrawBits())).err; err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(r.substitutedCount.Load())/float64(b.N), "substituted/op")
}

// BenchmarkPartMemory builds what one of 12 parts of a run keeps for the whole namespace.
func BenchmarkPartMemory(b *testing.B) {
	for _, objectCount := range []int{10_000_000, 100_000_000, 1_000_000_000} {
		b.Run(fmt.Sprint("objects=", objectCount), func(b *testing.B) {
			var before, after runtime.MemStats
			for b.Loop() {
				runtime.GC()
				runtime.ReadMemStats(&before)
				generated, err := namespace.New(namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: objectCount, ObjectBytes: 100, ManifestBytes: 512})
				if err != nil {
					b.Fatal(err)
				}
				layout := newGeneratedLayout(generated, Part{Count: 12})
				ledger, skew := newLedger(layout), newSkewModel(GetDefaultRunOptions().Skew, layout, 1)
				balancer := newBalancer(layout, layout.listOwnedFolders(func(folder *folderLayout) bool { return folder.isActive }), ledger.getFileCount)
				runtime.GC()
				runtime.ReadMemStats(&after)
				b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/1e6, "live-MB")
				startTime := time.Now()
				skew.buildTable(0, 25_000)
				runtime.ReadMemStats(&before)
				b.ReportMetric(float64(before.TotalAlloc-after.TotalAlloc)/1e6, "table-MB")
				b.ReportMetric(time.Since(startTime).Seconds(), "table-s")
				runtime.KeepAlive([]any{ledger, balancer})
			}
		})
	}
}
