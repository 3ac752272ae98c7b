package builder_test

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// spillBlockingFS blocks the tokenization of each large body until released is closed.
type spillBlockingFS struct {
	vfs.FS
	released <-chan struct{}
}

func (fs spillBlockingFS) MkdirAll(path string, mode os.FileMode) error {
	if strings.HasPrefix(path, indexPath) && strings.Contains(path, "spill") {
		<-fs.released
	}
	return fs.FS.MkdirAll(path, mode)
}

func TestSlowBodiesDelayOnlySearchesOverTheirKeys(t *testing.T) {
	// The channel must be created inside the synctest bubble.
	getReleased := sync.OnceValue(func() chan struct{} { return make(chan struct{}) })
	options := testcluster.Options{ConfigureNode: func(_ int, config *node.Config) { config.FS = spillBlockingFS{config.FS, getReleased()} }}
	runClusterTest(t, options, func(f *fixture) {
		releaseBodies := sync.OnceFunc(func() { close(getReleased()) })
		defer releaseBodies()
		expectTotal := func(scope string, minVersion quire.Version, expectedCount int) {
			f.t.Helper()
			if lines, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope(scope), quire.WithMinVersion(minVersion), quire.WithMaxWait(time.Second)); err != nil || len(lines) != expectedCount {
				f.t.Fatalf("scope %q has the hits %q and error %v, expected %d hits", scope, lines, err, expectedCount)
			}
		}
		expectTotal("acme/", f.commit(func(tx *quire.Tx) { tx.Put("acme/note", []byte("budget")) }), 1)
		const largeCount = 9 // More than the slots of any machine.
		f.commit(func(tx *quire.Tx) {
			for index := range largeCount {
				tx.Put(fmt.Sprint("acme/large", index), append(bytes.Repeat([]byte(" "), 1<<20+index), "budget"...))
			}
		})
		time.Sleep(time.Second)
		version := f.commit(func(tx *quire.Tx) {
			tx.Put("acorn/note", []byte("a budget"))
			tx.Put("acorn/plan", extractiontest.BuildDocx("budget"))
			tx.Copy("acme/large0", "actor/copy")
		})
		// The second delay outlasts the history of the catalog and the wait of a sweep.
		for _, delay := range []time.Duration{0, 3 * time.Minute} {
			time.Sleep(delay)
			expectTotal("acorn/", version, 2)
			expectTotal("acme/", 0, 1)
			for _, scope := range []string{"acme/", "actor/", ""} {
				if _, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope(scope), quire.WithMinVersion(version), quire.WithMaxWait(time.Second)); !errors.Is(err, quire.ErrIndexUnavailable) {
					f.t.Fatalf("scope %q with pending bodies: error %v, expected ErrIndexUnavailable", scope, err)
				}
			}
		}
		releaseBodies()
		expectTotal("", f.commit(func(tx *quire.Tx) { tx.Move("acorn/plan", "acorn/moved") }), largeCount+4)
		if count := f.getStatus()[0].TokenizedCount; count != largeCount+3 {
			f.t.Errorf("%d bodies were tokenized, expected %d: none for a move or a copy", count, largeCount+3)
		}
	})
}

func TestDocumentsInOverflowQueuesAreIndexed(t *testing.T) {
	runClusterTest(t, testcluster.Options{}, func(f *fixture) {
		const tenantCount = 600
		f.expectBudgetCount("", f.commit(func(tx *quire.Tx) {
			for index := range tenantCount {
				tx.Put(fmt.Sprint("acme", index, "/mail"), fmt.Appendf(nil, "From: %d\nTo: budget\n\n", index))
			}
		}), tenantCount)
	})
}

func TestMailWithUnknownLeadingFieldsUsesTheQueueOfItsTenant(t *testing.T) {
	runClusterTest(t, slowSpillOptions, func(f *fixture) {
		const mailCount = 10 // More than the shared workers of any machine.
		header := "Custom: " + strings.Repeat("a", 600) + "\nFrom: a\nContent-Transfer-Encoding: base64\n\n"
		for index := range mailCount {
			f.commit(func(tx *quire.Tx) {
				tx.Put(fmt.Sprint("acme/", index), base64.StdEncoding.AppendEncode([]byte(header), buildSlowDocument(index)))
			})
			time.Sleep(100 * time.Millisecond)
		}
		version := f.commit(func(tx *quire.Tx) {
			tx.Put("acme/streamed", base64.StdEncoding.AppendEncode([]byte(header), longText))
			tx.Put("acorn/note", []byte("budget"))
		})
		_, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acorn/"), quire.WithMinVersion(version), quire.WithMaxWait(longTextDuration/2))
		f.requireNoError(err)
		time.Sleep((mailCount + 1) * longTextDuration)
		f.expectBudgetCount("acme/", version, mailCount+1)
	})
}
