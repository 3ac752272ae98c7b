package builder_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// TestRebalancingKeepsAnswering lets the controller split and move a partition that was never
// persisted, while a client moves a key and searches for the result.
func TestRebalancingKeepsAnswering(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 3, LogLevel: slog.LevelWarn, Init: quire.InitOptions{MaxIndexPartitionObjects: 1000}}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t, random: rand.New(rand.NewPCG(1, 1))}
		f.client = f.Connect()
		f.Network.SetDelay(5*time.Millisecond, 5*time.Millisecond)
		const noteCount = 600
		f.putNotes("acme/", noteCount)
		f.checkIndexes()
		f.moveAndSearch(noteCount)
		f.checkIndexes()
		isBuilder := map[uint64]bool{}
		for _, status := range f.getStatus() {
			if status.ObjectCount > 0 {
				isBuilder[status.Builder] = true
			}
			if status.TokenizedCount > 0 {
				t.Errorf("partition %d tokenized %d bodies again", status.ID, status.TokenizedCount)
			}
		}
		if len(isBuilder) != 3 {
			t.Errorf("the notes are indexed by nodes %v, expected all three", isBuilder)
		}
	})
}

// The standby of the drained node has no copy yet, so it loads for a while.
func TestDrainKeepsAnswering(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 4, LogLevel: slog.LevelWarn}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t, random: rand.New(rand.NewPCG(1, 1))}
		f.client = f.Connect()
		f.Network.SetDelay(30*time.Millisecond, 30*time.Millisecond)
		const noteCount = 100
		f.putNotes("acme/", noteCount)
		f.checkIndexes()
		drained := f.getStatus()[0].Builder
		f.requireNoError(f.client.DrainNode(t.Context(), drained))
		f.moveAndSearch(noteCount)
		if status := f.getStatus()[0]; status.Builder == drained || status.TokenizedCount > 0 {
			t.Errorf("node %d builds the partition and tokenized %d bodies, expected another node than %d and none", status.Builder, status.TokenizedCount, drained)
		}
	})
}

// moveAndSearch moves one of the notes under "acme/" for 30 s, and requires prompt answers that
// include each move.
func (f *fixture) moveAndSearch(noteCount int64) {
	f.t.Helper()
	key := "acme/note00000.txt"
	for deadline := time.Now().Add(30 * time.Second); time.Now().Before(deadline); {
		previous := key
		key = fmt.Sprint("acme/note00000.", time.Now().UnixNano())
		version := f.commit(func(tx *quire.Tx) { tx.Move(previous, key) })
		for _, query := range []quire.Query{quire.MatchPrefix("acme/"), quire.MatchText("id*")} {
			result, err := f.client.Search(f.t.Context(), query, quire.WithMinVersion(version), quire.WithMaxWait(200*time.Millisecond))
			if f.requireNoError(err); result.Total != noteCount {
				f.t.Fatalf("the search has %d matches, expected %d", result.Total, noteCount)
			}
		}
	}
}

// coldStartFS delays the first text of over 1 MiB on each node, as the first PDF file waits for the compilation of PDFium.
type coldStartFS struct {
	vfs.FS
	getReadyTime func() time.Time
}

func (fs coldStartFS) MkdirAll(path string, mode os.FileMode) error {
	if strings.HasPrefix(path, indexPath) && strings.Contains(path, "spill") {
		time.Sleep(time.Until(fs.getReadyTime()))
	}
	return fs.FS.MkdirAll(path, mode)
}

func TestDrainKeepsThePredecessorUntilTheSuccessorIndexesDocuments(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 4, LogLevel: slog.LevelWarn, ConfigureNode: func(_ int, config *node.Config) {
			config.FS = coldStartFS{config.FS, sync.OnceValue(func() time.Time { return time.Now().Add(longTextDuration) })}
		}}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t, random: rand.New(rand.NewPCG(1, 1))}
		f.client = f.Connect()
		f.expectBudgetCount("acme/", f.commit(func(tx *quire.Tx) { tx.Put("acme/report", longText) }), 1)
		drained := f.getStatus()[0].Builder
		f.requireNoError(f.client.DrainNode(t.Context(), drained))
		for index := range 20 {
			version := f.commit(func(tx *quire.Tx) { tx.Put("acme/report", fmt.Appendf(nil, "%s%d", longText, index)) })
			_, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acme/"), quire.WithMinVersion(version), quire.WithMaxWait(2*time.Second))
			f.requireNoError(err)
			time.Sleep(time.Second)
		}
		if f.getStatus()[0].Builder == drained {
			t.Errorf("the drained node %d still builds the partition", drained)
		}
	})
}

func TestFastLoadOfOneTenantIsSpreadWhileItsSearchesAnswer(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 5, LogLevel: slog.LevelWarn, Init: quire.InitOptions{MaxIndexPartitionObjects: 12_000}}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t, random: rand.New(rand.NewPCG(1, 1))}
		f.client = f.Connect()
		for number := range 50 {
			version := f.commit(func(tx *quire.Tx) {
				for folder := range 32 {
					tx.Put(fmt.Sprintf("acme/%02d/%d", folder, number), f.generateBody(), quire.WithContentType("text/plain"))
				}
			})
			_, _, err := f.searchAll(quire.MatchText("alpha"), quire.InScope("acme/"), quire.WithMinVersion(version), quire.WithMaxWait(time.Second))
			f.requireNoError(err)
			time.Sleep(200 * time.Millisecond)
		}
		f.checkIndexes()
		storeBuiltCount := 0
		for _, status := range f.getStatus() {
			if status.LastRecovery == "comparison" && status.ObjectCount > 0 {
				storeBuiltCount++
			}
		}
		if storeBuiltCount < 3 {
			t.Errorf("the partitions are %+v, expected at least 3 that were built from the store", f.getStatus())
		}
	})
}
