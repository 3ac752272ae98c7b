package builder_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// waitForSentence waits until a problem, or if isNotice a notice, contains text.
func (f *fixture) waitForSentence(text string, isNotice bool) {
	f.t.Helper()
	f.WaitForStatus(waitTimeout, func(status *quire.ClusterStatus) bool {
		sentences := status.Problems
		if isNotice {
			sentences = status.Notices
		}
		return status.Healthy == isNotice && slices.ContainsFunc(sentences, func(sentence string) bool { return strings.Contains(sentence, text) })
	})
}

// injectIndexFault sets smallMemoryBytes, and calls inject before each creation of an index file.
func injectIndexFault(inject func(nodeIndex int) error) func(int, *node.Config) {
	return func(nodeIndex int, config *node.Config) {
		config.MemoryBytes = smallMemoryBytes
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, indexPath) {
				return inject(nodeIndex)
			}
			return nil
		}))
	}
}

func TestUnwritableBuilderLosesItsPartition(t *testing.T) {
	var failingCount atomic.Int64
	options := testcluster.Options{ConfigureNode: injectIndexFault(func(nodeIndex int) error {
		if int64(nodeIndex) < failingCount.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})}
	runClusterTest(t, options, func(f *fixture) {
		f.populate()
		failingCount.Store(1)
		f.loadNotes()
		f.checkIndexes()
		f.waitForSentence("cannot write index files", true)
		failingCount.Store(3)
		f.putNotes("acme/more/", 2000)
		time.Sleep(time.Second)
		f.putNotes("acme/last/", 1)
		f.waitForSentence("cannot advance until their files are written", false)
		failingCount.Store(0)
		f.checkIndexes()
		f.WaitUntilHealthy(waitTimeout)
	})
}

func TestPanicOfABuilderEndsOnlyItsPartition(t *testing.T) {
	var isDefective atomic.Bool
	options := testcluster.Options{ConfigureNode: func(nodeIndex int, config *node.Config) {
		disablePlacement(nodeIndex, config)
		injectIndexFault(func(int) error {
			if nodeIndex == 0 && isDefective.CompareAndSwap(true, false) {
				panic("injected defect")
			}
			return nil
		})(nodeIndex, config)
	}}
	runClusterTest(t, options, func(f *fixture) {
		f.waitForStandbys(f.populate())
		time.Sleep(journalRetention) // The next index file of the node is one of its builder.
		isDefective.Store(true)
		f.putNotes("acme/later/", 2000)
		f.waitForSentence("failed because of a defect", false)
		if state := f.getStatus()[0].State; state != "failed" {
			f.t.Errorf("the partition is %s, expected failed", state)
		}
		f.client = f.Connect(0)
		f.putNotes("acme/last/", 1)
		f.checkIndexes()
		f.WaitUntilHealthy(waitTimeout)
	})
}

func TestStatusNamesBodiesThatCannotBeExtracted(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: newExtractorRemover(t)}, func(f *fixture) {
		f.commit(func(tx *quire.Tx) { tx.Put("acme/page", []byte("<html>budget")) })
		f.waitForSentence("have bodies that they cannot read or extract", true)
	})
}
