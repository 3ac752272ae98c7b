package builder_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// searchBetweenBacklogs searches acorn/ at a version after a pending body of acme/ and before one of its own.
// searchDelay is the time from the indexing of that version's body to the search.
func searchBetweenBacklogs(t *testing.T, searchDelay time.Duration) {
	getReleased := sync.OnceValue(func() chan struct{} { return make(chan struct{}) })
	removeExtractor := newExtractorRemover(t)
	options := testcluster.Options{ConfigureNode: func(index int, config *node.Config) {
		removeExtractor(index, config)
		config.FS = spillBlockingFS{config.FS, getReleased()}
	}}
	runClusterTest(t, options, func(f *fixture) {
		defer close(getReleased())
		f.expectBudgetCount("", f.commit(func(tx *quire.Tx) { tx.Put("acme/note", []byte("budget")) }), 1)
		f.commit(func(tx *quire.Tx) { tx.Put("acme/page", []byte("<html>budget")) })
		time.Sleep(time.Second)
		version := f.commit(func(tx *quire.Tx) { tx.Put("acorn/first", longText) })
		time.Sleep(time.Second)
		f.commit(func(tx *quire.Tx) { tx.Put("acorn/later", fmt.Appendf(nil, "%s later", longText)) })
		time.Sleep(time.Second)
		getReleased() <- struct{}{} // The first body has waited longest.
		time.Sleep(searchDelay)
		f.expectBudgetCount("acorn/", version, 1)
	})
}

func TestTenantAdvancesBehindAnOlderBacklog(t *testing.T) {
	searchBetweenBacklogs(t, 30*time.Second)
}

func TestTenantCheckpointLastsAsLongAsItsBacklog(t *testing.T) {
	searchBetweenBacklogs(t, 2*time.Minute)
}

func TestVersionBeforeTheFirstPendingBodyOfATenantStaysSearchable(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: func(index int, config *node.Config) {
		newExtractorRemover(t)(index, config)
		config.FS = slowSpillFS{config.FS}
	}}, func(f *fixture) {
		f.commit(func(tx *quire.Tx) { tx.Put("acme/page", []byte("<html>budget")) })
		version := f.commit(func(tx *quire.Tx) { tx.Put("acorn/note", []byte("budget")) })
		f.expectBudgetCount("acorn/", version, 1)
		f.commit(func(tx *quire.Tx) {
			for index := range runtime.GOMAXPROCS(0)/4 + 3 { // Over two rounds of the slots.
				tx.Put(fmt.Sprint("acorn/long", index), fmt.Appendf(nil, "%s%d", longText, index))
			}
		})
		for range 3 {
			time.Sleep(time.Second)
			f.commit(func(tx *quire.Tx) { tx.Put("acme/other", nil) })
		}
		time.Sleep(longTextDuration * 3 / 2)
		f.expectBudgetCount("acorn/", version, 1)
	})
}

func expectProgressBeyondTheCheckpointLimit(t *testing.T, scope string) {
	if testing.Short() {
		t.Skip("the test extracts over 40 MB of text")
	}
	options := testcluster.Options{ConfigureNode: func(index int, config *node.Config) {
		configureSmallMemory(index, config)
		config.FS = slowSpillFS{config.FS}
	}}
	runClusterTest(t, options, func(f *fixture) {
		f.putLongKeys(1)
		const backlogCount = 40
		for tenantIndex := range 4 { // Each backlog retains another checkpoint.
			f.commit(func(tx *quire.Tx) {
				for index := range backlogCount {
					tx.Put(fmt.Sprint("bulk", tenantIndex, "/", index), buildSlowDocument((tenantIndex+1)*1000+index))
				}
			})
			time.Sleep(time.Second)
		}
		var versions []quire.Version
		for index := range 40 {
			versions = append(versions, f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint(scope, index), buildSlowDocument(index)) }))
			time.Sleep(longTextDuration / 4)
		}
		if _, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope(scope), quire.WithMinVersion(versions[0]), quire.WithMaxWait(time.Second)); err != nil {
			f.t.Errorf("%s did not reach the version of its first document: %v", scope, err)
		}
	})
}

func TestTenantBeyondTheCheckpointLimitAdvances(t *testing.T) {
	expectProgressBeyondTheCheckpointLimit(t, "acorn/")
}

func TestTopLevelKeysBeyondTheCheckpointLimitAdvance(t *testing.T) {
	expectProgressBeyondTheCheckpointLimit(t, "acorn")
}

func TestTenantReachesACheckpointThatIsOlderThanASweep(t *testing.T) {
	getReleased := sync.OnceValue(func() chan struct{} { return make(chan struct{}) })
	options := testcluster.Options{ConfigureNode: func(_ int, config *node.Config) { config.FS = spillBlockingFS{config.FS, getReleased()} }}
	runClusterTest(t, options, func(f *fixture) {
		defer close(getReleased())
		f.expectBudgetCount("", f.commit(func(tx *quire.Tx) { tx.Put("acme/note", []byte("budget")) }), 1)
		version := f.commit(func(tx *quire.Tx) { tx.Put("acorn/first", longText) })
		time.Sleep(time.Second)
		f.commit(func(tx *quire.Tx) {
			tx.Put("acorn/later", fmt.Appendf(nil, "%s later", longText))
			tx.Delete("acme/note")
		})
		time.Sleep(5 * time.Minute) // A sweep removes the document of acme/note.
		getReleased() <- struct{}{}
		f.expectBudgetCount("acorn/", version, 1)
	})
}
