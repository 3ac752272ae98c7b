package builder_test

import (
	"bytes"
	"errors"
	"reflect"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// A later page must equal the one that was read while its generation still existed, scores included.
func TestLaterPageOutlivesItsGeneration(t *testing.T) {
	// A lease ends within the read window only if that exceeds maxLeaseDuration of package generation.
	const maxLeaseDuration = 10 * time.Minute
	for name, test := range map[string]struct {
		readWindow     time.Duration
		loseGeneration func(f *fixture)
	}{
		"a minute passes":  {2 * time.Minute, func(*fixture) { time.Sleep(generation.LeaseDuration + 15*time.Second) }},
		"lease ends":       {maxLeaseDuration + time.Minute, func(*fixture) { time.Sleep(maxLeaseDuration + 15*time.Second) }},
		"builder restarts": {2 * time.Minute, func(f *fixture) { f.Restart(0) }},
		"drop":             {2 * time.Minute, func(f *fixture) { f.requireNoError(f.client.DropIndexes(f.t.Context())) }},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && test.readWindow > maxLeaseDuration {
				t.Skip("simulates over 30 minutes")
			}
			runClusterTest(t, testcluster.Options{Init: quire.InitOptions{ReadWindow: test.readWindow}}, func(f *fixture) {
				f.populate()
				f.commit(func(tx *quire.Tx) { tx.CopyPrefix("acme/b/", "acme/copy/") })
				f.checkIndexes()
				var readSecondPages []func() (*quire.SearchResult, error)
				var expectedPages []*quire.SearchResult
				for _, query := range []quire.Query{quire.MatchPrefix(""), quire.MatchPath("*/*/note*1.txt"), quire.MatchText("alpha OR beta")} {
					first, err := f.client.Search(f.t.Context(), query, quire.WithPageSize(2))
					f.requireNoError(err)
					readSecondPage := func() (*quire.SearchResult, error) {
						return f.client.Search(f.t.Context(), query, quire.WithPageToken(first.NextPageToken), quire.WithPageSize(quire.MaxPageSize))
					}
					expected, err := readSecondPage()
					f.requireNoError(err)
					readSecondPages, expectedPages = append(readSecondPages, readSecondPage), append(expectedPages, expected)
				}
				f.changeFirstTenant()
				f.putNotes("acme/b/", 10)
				// The current generation covers the version before its round, so this needs a second round.
				f.checkIndexes()
				f.commit(func(tx *quire.Tx) { tx.DeletePrefix("acme/copy/") })
				f.checkIndexes()
				test.loseGeneration(f)
				f.checkIndexes()
				for index, readSecondPage := range readSecondPages {
					actual, err := readSecondPage()
					if f.requireNoError(err); !reflect.DeepEqual(actual, expectedPages[index]) {
						f.t.Errorf("query %d returned page %+v, expected %+v", index, actual, expectedPages[index])
					}
				}
				time.Sleep(2 * test.readWindow)
				if _, err := readSecondPages[0](); !errors.Is(err, quire.ErrSnapshotTooOld) {
					f.t.Errorf("a page past its lease and the read window returned error %v, expected ErrSnapshotTooOld", err)
				}
			})
		})
	}
}

func TestLaterPageWaitsForDocumentsThatAreIndexedAgain(t *testing.T) {
	if testing.Short() {
		t.Skip("the test commits 65 MiB")
	}
	options := testcluster.Options{Init: quire.InitOptions{ReadWindow: 2 * time.Minute}, ConfigureNode: func(_ int, config *node.Config) { config.FS = slowSpillFS{config.FS} }}
	runClusterTest(t, options, func(f *fixture) {
		f.expectBudgetCount("acme/", f.commit(func(tx *quire.Tx) {
			tx.Put("acme/first", longText)
			tx.Put("acme/second", bytes.Repeat(longText, 64)) // It exceeds the limit of a restore.
		}), 2)
		first, err := f.client.Search(f.t.Context(), quire.MatchText("budget"), quire.InScope("acme/"), quire.WithPageSize(1))
		f.requireNoError(err)
		f.requireNoError(f.client.DropIndexes(f.t.Context()))
		time.Sleep(time.Second)
		f.waitUntil("the second page is no longer unavailable", func() bool {
			_, err = f.client.Search(f.t.Context(), quire.MatchText("budget"), quire.InScope("acme/"), quire.WithPageToken(first.NextPageToken))
			return !errors.Is(err, quire.ErrIndexUnavailable)
		})
		f.requireNoError(err)
	})
}

func TestLaterPageOfALargeDeletedScopeWorksForTheReadWindow(t *testing.T) {
	options := testcluster.Options{Init: quire.InitOptions{ReadWindow: 2 * time.Minute}, ConfigureNode: configureSmallMemory}
	runClusterTest(t, options, func(f *fixture) {
		f.putLongKeys(3) // They exceed the limit of a restore.
		f.checkIndexes()
		first, err := f.client.Search(f.t.Context(), quire.MatchPrefix("acme/"), quire.WithPageSize(1))
		f.requireNoError(err)
		for range 2 {
			f.commit(func(tx *quire.Tx) { tx.Put("acme/other", nil) })
			f.checkIndexes()
		}
		time.Sleep(100 * time.Second)
		_, err = f.client.Search(f.t.Context(), quire.MatchPrefix("acme/"), quire.WithPageToken(first.NextPageToken))
		f.requireNoError(err)
	})
}

// The restart stands for any early end of a lease, as by the memory bound of the catalog.
func TestKnownIssueLaterPageOfALargeScopeFailsWithoutItsLease(t *testing.T) {
	knownissue.ExpectFailure(t, "snapshot_too_old")
	options := testcluster.Options{Init: quire.InitOptions{ReadWindow: 2 * time.Minute}, ConfigureNode: configureSmallMemory}
	runSerialClusterTest(t, options, func(f *fixture) {
		f.putLongKeys(6)
		f.checkIndexes()
		first, err := f.client.Search(f.t.Context(), quire.MatchPrefix("acme/"), quire.WithPageSize(1))
		f.requireNoError(err)
		f.commit(func(tx *quire.Tx) { tx.Put("acme/other", nil) })
		f.checkIndexes()
		f.Stop(0)
		f.Restart(0)
		f.checkIndexes()
		_, err = f.client.Search(f.t.Context(), quire.MatchPrefix("acme/"), quire.WithPageToken(first.NextPageToken))
		f.requireNoError(err)
	})
}
