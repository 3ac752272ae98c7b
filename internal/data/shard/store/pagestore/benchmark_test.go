package pagestore

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// BenchmarkFolderWorkload uses real files and 2 million objects. Run it with -benchtime 50000x.
func BenchmarkFolderWorkload(b *testing.B) {
	subject := openStore(b, Options{WorkerCount: 4, CacheBytes: 1 << 30, HistoryBytes: 256 << 20}.Open, vfs.Default, b.TempDir()).(*Store)
	defer subject.Close()
	w := newFolderWorkload(b, 2_000_000, subject.Apply)
	for range 250 {
		requireNoError(b, subject.Apply(w.drawMoves(1000)))
	}
	writeCheckpoint(b, subject, nil)
	for _, batchSize := range []int{1, 16, 128} {
		b.Run(fmt.Sprintf("apply/batch=%d", batchSize), func(b *testing.B) {
			timeMoves(b, w, func(commits []object.Commit) (err error) {
				for batch := range slices.Chunk(commits, batchSize) {
					if err == nil {
						err = subject.Apply(batch)
					}
				}
				return err
			}, nil)
		})
	}
	b.Run("list", func(b *testing.B) { benchmarkList(b, subject, w, w.version-300) })
	b.Run("get12", func(b *testing.B) {
		timeMoves(b, w, func(commits []object.Commit) error { return getMovedKeys(subject, commits) }, subject.Apply)
	})
	b.Run("oldlist/history=memory", func(b *testing.B) { benchmarkList(b, subject, w, w.version-150_000) })
	b.Run("oldlist/history=disk", func(b *testing.B) { benchmarkList(b, subject, w, w.version-250_000) })
}

// timeMoves reports the time of measured per commit. Unlike b.StopTimer, it does not stop the world.
func timeMoves(b *testing.B, w *folderWorkload, measured, unmeasured func([]object.Commit) error) {
	var duration time.Duration
	for remaining := b.N; remaining > 0; remaining -= 128 {
		commits := w.drawMoves(min(remaining, 128))
		startTime := time.Now()
		requireNoError(b, measured(commits))
		if duration += time.Since(startTime); unmeasured != nil {
			requireNoError(b, unmeasured(commits))
		}
	}
	b.ReportMetric(float64(duration)/float64(b.N), "ns/op")
}

func benchmarkList(b *testing.B, subject *Store, w *folderWorkload, version keyspace.Version) {
	ranges := make([]keyspace.Range, min(b.N, 1<<17))
	for index := range ranges {
		ranges[index] = keyspace.NewPrefixRange(strings.Clone(w.drawFolder().prefix))
	}
	entryCount := 0
	b.ReportAllocs()
	b.ResetTimer()
	for index := range b.N {
		if err := subject.Scan(version, ranges[index%len(ranges)], func(object.Entry) string { entryCount++; return "" }); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(entryCount)/float64(b.N), "entries/op")
}

// getMovedKeys reads the 12 keys of each move. Unlike in a transaction, no listing has brought the
// pages of the source into the CPU cache.
func getMovedKeys(subject *Store, commits []object.Commit) error {
	var entries []object.Entry
	for _, commit := range commits {
		entries = entries[:0]
		for _, mutation := range commit.Mutations {
			if len(mutation.Descriptor) < 100 {
				entries = append(entries, object.Entry{Key: mutation.Key})
			}
		}
		if err := subject.Get(commits[0].Version-1, entries); err != nil {
			return err
		}
	}
	return nil
}
