package pagestore

import (
	"sync/atomic"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueExportOfAnImportedHotKeyRereadsItsHistory(t *testing.T) {
	knownissue.ExpectFailure(t, "file reads, expected at most")
	const lastVersion, maxReadCount = 20_000, 20_000
	var readCount atomic.Int64
	subject := openStore(t, Options{HistoryBytes: 1, SegmentBytes: 2 << 10}.Open, newReadCountingFS(&readCount), "store")
	defer subject.Close()
	for version := keyspace.Version(lastVersion); version > keyspace.InitialVersion; version-- {
		requireNoError(t, subject.Import(lastVersion, []object.Entry{{Key: "key", Version: version, Descriptor: make([]byte, 100)}}))
	}
	for cursor, isDone := (store.Cursor{}), false; !isDone; {
		entries, isLastPage, err := subject.Export(keyspace.FullRange, lastVersion, cursor, 50_000)
		requireNoError(t, err)
		if isDone = isLastPage; !isDone {
			cursor = store.Cursor{Key: "key", Version: entries[len(entries)-1].Version}
		}
	}
	if count := readCount.Load(); count > maxReadCount {
		t.Errorf("the export took %d file reads, expected at most %d", count, maxReadCount)
	}
}
