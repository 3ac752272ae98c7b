package builder_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var longJournalOptions = testcluster.Options{ConfigureNode: disablePlacement, Init: quire.InitOptions{JournalRetention: time.Hour}}

func TestBuilderFarBehindComparesInsteadOfReplaying(t *testing.T) {
	if testing.Short() {
		t.Skip("the test makes 21,000 commits")
	}
	runClusterTest(t, longJournalOptions, func(f *fixture) {
		f.waitForStandbys(f.populate())
		f.CutPower(0)
		f.changeFirstTenant()
		var writers sync.WaitGroup
		for id := range 210 {
			writers.Go(func() {
				for range 100 {
					f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("zeta/", id), nil) })
				}
			})
		}
		writers.Wait()
		f.Restart(0)
		f.expectRecovery(0, "comparison", 2)
	})
}

func TestOverwritesOfFewKeysPersistLaterThanNewBodies(t *testing.T) {
	runClusterTest(t, longJournalOptions, func(f *fixture) {
		populated := f.populate()
		f.waitForStandbys(populated)
		for step := range 35 {
			f.putNotes("acme/a/", 1)
			f.putNotes(fmt.Sprint("mars/", step, "/"), 1)
			time.Sleep(2 * time.Second)
		}
		if status := f.getStatus(); status[0].PersistedVersion != populated || status[1].PersistedVersion == populated {
			f.t.Errorf("the persisted versions are %d and %d, expected only the second to exceed %d", status[0].PersistedVersion, status[1].PersistedVersion, populated)
		}
	})
}
