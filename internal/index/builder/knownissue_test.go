package builder_test

import (
	"fmt"
	"testing"
	"testing/synctest"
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

func TestKnownIssueSplitEvictsTheServingPartition(t *testing.T) {
	knownissue.ExpectFailure(t, "a search during the split failed")
	synctest.Test(t, func(t *testing.T) {
		options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{MaxIndexPartitionObjects: 2800}, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = 8 << 20 }}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t}
		f.client = f.Connect()
		f.putLongKeys(6)
		for range 300 {
			time.Sleep(100 * time.Millisecond)
			if _, _, err := f.searchAll(quire.MatchPrefix("acorn/"), quire.WithMaxWait(10*time.Millisecond)); err != nil {
				t.Fatalf("a search during the split failed: %v", err)
			}
		}
	})
}
