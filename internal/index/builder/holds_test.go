package builder_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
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

// expectAnswerVersionAtLeast returns the version of a text search in acme/.
func (f *fixture) expectAnswerVersionAtLeast(previous quire.Version) quire.Version {
	f.t.Helper()
	_, version, err := f.searchAll(quire.MatchText("walrus"), quire.InScope("acme/"))
	if f.requireNoError(err); version < previous {
		f.t.Fatalf("the answer has version %d, expected at least %d", version, previous)
	}
	return version
}
