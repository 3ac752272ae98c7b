package builder_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// slowDocumentCount exceeds four rounds of one tenant's slots on any machine.
const slowDocumentCount = 32

var slowSpillOptions = testcluster.Options{ConfigureNode: func(index int, config *node.Config) {
	disablePlacement(index, config)
	config.FS = slowSpillFS{config.FS}
}}

// buildSlowDocument returns a document whose extraction slowSpillFS suspends after the first MiB of text.
func buildSlowDocument(id int) []byte {
	return extractiontest.BuildDocx(fmt.Sprint("budget ", id, strings.Repeat(strings.Repeat(" ", 64<<10)+"</w:t><w:t>", 20)))
}

func (f *fixture) putSlowDocuments(count int) {
	f.commit(func(tx *quire.Tx) {
		for index := range count {
			tx.Put(fmt.Sprint("acme/", index), buildSlowDocument(index))
		}
	})
	time.Sleep(time.Second)
}

func (f *fixture) deleteSlowDocuments(count int) quire.Version {
	return f.commit(func(tx *quire.Tx) {
		for index := range count {
			tx.Delete(fmt.Sprint("acme/", index))
		}
	})
}

func TestDeletingTheLastKeyCancelsRunningAndQueuedExtractions(t *testing.T) {
	runClusterTest(t, slowSpillOptions, func(f *fixture) {
		f.putSlowDocuments(slowDocumentCount)
		f.commit(func(tx *quire.Tx) { tx.Copy("acme/9", "acorn/copy") })
		version := f.deleteSlowDocuments(slowDocumentCount)
		time.Sleep((slowDocumentCount + 1) * longTextDuration)
		f.expectBudgetCount("", version, 1)
		if status := f.getStatus()[0]; status.TokenizedCount != 1 || status.Text.Through < version {
			f.t.Errorf("status %+v, expected 1 tokenized body and a complete text generation through version %d", status, version)
		}
	})
}

func TestCanceledDocumentIsIndexedWhenAKeyBindsItAgain(t *testing.T) {
	// The delays end before the cancellation, before the canceled batch returns, while acorn/ has a queue, and after that.
	for _, delay := range []time.Duration{time.Second, 8 * time.Second, 11 * time.Second, time.Minute} {
		t.Run(delay.String(), func(t *testing.T) {
			runClusterTest(t, slowSpillOptions, func(f *fixture) {
				f.putSlowDocuments(1)
				f.deleteSlowDocuments(1)
				time.Sleep(delay / 2)
				f.commit(func(tx *quire.Tx) { tx.Put("acorn/long", longText) })
				time.Sleep(delay / 2)
				version := f.commit(func(tx *quire.Tx) { tx.Put("acme/restored", buildSlowDocument(0)) })
				time.Sleep(2 * longTextDuration)
				f.expectBudgetCount("", version, 2)
			})
		})
	}
}

func TestScopeAdvancesWhileOverwritesOutpaceExtraction(t *testing.T) {
	runClusterTest(t, slowSpillOptions, func(f *fixture) {
		var versions []quire.Version
		for index := range 20 {
			versions = append(versions, f.commit(func(tx *quire.Tx) { tx.Put("acme/plan", buildSlowDocument(index)) }))
			time.Sleep(longTextDuration / 5)
		}
		_, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acme/"), quire.WithMinVersion(versions[0]), quire.WithMaxWait(time.Second))
		f.requireNoError(err)
	})
}

func TestPostponedCancellationExtractsNoNewerDeletedDocuments(t *testing.T) {
	if testing.Short() {
		t.Skip("the test extracts over 40 MB of text")
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16)) // A tenant then has two extraction slots.
	runSerialClusterTest(t, slowSpillOptions, func(f *fixture) {
		const initialCount = slowDocumentCount
		f.putSlowDocuments(initialCount)
		f.commit(func(tx *quire.Tx) { tx.Delete("acme/17") })
		time.Sleep(longTextDuration + 2*time.Second)
		f.commit(func(tx *quire.Tx) {
			for index := range slowDocumentCount {
				tx.Put(fmt.Sprint("acme/deleted/", index), buildSlowDocument(initialCount+index))
			}
		})
		time.Sleep(time.Second)
		_, err := f.client.DeletePrefix(f.t.Context(), "acme/deleted/")
		f.requireNoError(err)
		version := f.commit(func(tx *quire.Tx) { tx.Put("acme/last", buildSlowDocument(-1)) })
		time.Sleep((initialCount + slowDocumentCount + 1) * longTextDuration)
		f.expectBudgetCount("", version, initialCount)
		if count := f.getStatus()[0].TokenizedCount; count >= initialCount+slowDocumentCount*3/4 {
			f.t.Errorf("%d bodies were tokenized for %d objects, expected the cancellation of deleted ones", count, initialCount)
		}
	})
}
