package builder_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssueTenantBeyondTheCheckpointLimitDoesNotAdvance(t *testing.T) {
	knownissue.ExpectFailure(t, "acorn/ did not reach the version of its first document")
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
			versions = append(versions, f.commit(func(tx *quire.Tx) { tx.Put(fmt.Sprint("acorn/", index), buildSlowDocument(index)) }))
			time.Sleep(longTextDuration / 4)
		}
		if _, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acorn/"), quire.WithMinVersion(versions[0]), quire.WithMaxWait(time.Second)); err != nil {
			f.t.Errorf("acorn/ did not reach the version of its first document: %v", err)
		}
	})
}
