package workload

import (
	"context"
	"testing"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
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
	r := &runner{backend: backend, layout: layout, ledger: newLedger(len(layout.folders))}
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
