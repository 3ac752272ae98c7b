package builder_test

import (
	"fmt"
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestAnswerVersionDoesNotDecreaseAtRebuildSwitch(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8)) // A tenant then has one extraction slot.
	runSerialClusterTest(t, slowSpillOptions, func(f *fixture) {
		const keyCount, revisionCount, rebuildRevision = 4, 60, 18
		var previous quire.Version
		f.waitUntilFollowing(0)
		for revision := range revisionCount {
			if revision == rebuildRevision {
				f.requireNoError(f.client.RebuildIndexes(f.t.Context()))
			}
			f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("acme/", revision%keyCount), buildSlowDocument(revision)) })
			time.Sleep(longTextDuration / 3)
			previous = f.expectAnswerVersionAtLeast(previous)
		}
		if status := f.getStatus()[0]; status.State != "following" {
			f.t.Errorf("status %+v, expected the state following", status)
		}
	})
}

func TestAnswerVersionDoesNotDecreaseAfterASweepDuringAnImport(t *testing.T) {
	if testing.Short() {
		t.Skip("the test extracts over 40 MB of text")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	runSerialClusterTest(t, slowSpillOptions, func(f *fixture) {
		importDocuments := func(firstID, count int) {
			f.commit(func(tx *quire.Tx) {
				tx.Put("acme/note", fmt.Append(nil, "import ", firstID))
				for id := firstID; id < firstID+count; id++ {
					tx.Put(fmt.Sprint("acme/", id), buildSlowDocument(id))
				}
			})
		}
		f.waitUntilFollowing(0)
		importDocuments(0, 1)
		f.commit(func(tx *quire.Tx) {
			for id := range slowDocumentCount {
				tx.Put(fmt.Sprint("acorn/", id), buildSlowDocument(1000+id))
			}
		})
		var previous quire.Version
		// The third import outlasts two sweeps, which remove its note.
		importCounts := []int{1, 27, 3}
		for step := range slowDocumentCount {
			if time.Sleep(time.Second); step < len(importCounts) {
				importDocuments(100*(step+1), importCounts[step])
			}
			time.Sleep(longTextDuration - time.Second)
			previous = f.expectAnswerVersionAtLeast(previous)
		}
	})
}

func TestSplitDuringOverwritesKeepsAnsweringTextSearches(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	synctest.Test(t, func(t *testing.T) {
		const maxObjectCount, keyCount, revisionCount, splitRevision = 200, 6, 40, 18
		options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{MaxIndexPartitionObjects: maxObjectCount}}
		options.ConfigureNode = func(_ int, config *node.Config) { config.FS = slowSpillFS{config.FS} }
		f := &fixture{Cluster: testcluster.Start(t, options), t: t}
		f.client = f.Connect()
		f.expectBudgetCount("acme/", f.commit(func(tx *quire.Tx) { tx.Put("acme/note", []byte("budget")) }), 1)
		for revision := range revisionCount {
			f.commit(func(tx *quire.Tx) {
				tx.Put(fmt.Sprint("acme/", revision%keyCount), buildSlowDocument(revision))
				for index := 0; revision == splitRevision && index < maxObjectCount; index++ {
					tx.Put(fmt.Sprint("zeta/", index), nil)
				}
			})
			time.Sleep(longTextDuration / 3)
			if _, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acme/"), quire.WithMaxWait(time.Second)); err != nil {
				t.Fatalf("the search after revision %d failed: %v", revision, err)
			}
		}
		if partitions := f.getStatus(); len(partitions) < 2 {
			t.Errorf("the partitions are %+v, expected a split", partitions)
		}
	})
}

// Each successor gets the older generation from a node that has not extracted the backlog either.
func TestMovesDuringAnImportKeepTheOlderAnswer(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	runSerialClusterTest(t, slowSpillOptions, func(f *fixture) {
		const documentCount = 12
		noteVersion := f.commit(func(tx *quire.Tx) { tx.Put("acme/note", []byte("budget")) })
		f.expectBudgetCount("acme/", noteVersion, 1)
		importVersion := f.commit(func(tx *quire.Tx) {
			tx.Delete("acme/note")
			for id := range documentCount {
				tx.Put(fmt.Sprint("acme/", id), buildSlowDocument(id))
			}
		})
		time.Sleep(time.Second)
		end := f.getStatus()[1].Start
		predecessor, other := newPartition(1, "", end, 1, 0), newPartition(100, end, keyspace.MaxBound, 1, 0)
		for builder := uint64(2); builder <= 3; builder++ {
			successor := newPartition(100+builder, "", end, builder, 0)
			successor.Predecessors = append(successor.Predecessors, predecessor)
			f.setPartitions(successor, other)
			time.Sleep(longTextDuration)
			predecessor, successor.Predecessors = successor, nil
			f.setPartitions(successor, other)
			time.Sleep(15 * time.Second)
			if lines, version, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acme/")); err != nil || len(lines) != 1 || version != noteVersion {
				f.t.Fatalf("node %d answered %q at version %d with error %v, expected the note at version %d", builder, lines, version, err, noteVersion)
			}
		}
		f.waitUntil("the import is indexed", func() bool {
			lines, version, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acme/"))
			f.requireNoError(err)
			return version == importVersion && len(lines) == documentCount
		})
	})
}

// expectAnswerVersionAtLeast returns the version of a text search in acme/.
func (f *fixture) expectAnswerVersionAtLeast(previous quire.Version) quire.Version {
	f.t.Helper()
	_, version, err := f.searchAll(quire.MatchText("walrus"), quire.InScope("acme/"))
	if f.requireNoError(err); version < previous {
		f.t.Fatalf("the answer has version %d, expected at least %d", version, previous)
	}
	return version
}
