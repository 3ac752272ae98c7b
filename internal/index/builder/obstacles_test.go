package builder_test

import (
	"fmt"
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

func configureMemory(memoryBytes ...int64) func(int, *node.Config) {
	return func(nodeIndex int, config *node.Config) { config.MemoryBytes = memoryBytes[nodeIndex] }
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

func TestEvictedPartitionSplitsOverOtherNodes(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		t.Run(fmt.Sprint("restart ", shouldRestart), func(t *testing.T) {
			var isPlanning atomic.Bool
			runClusterTest(t, testcluster.Options{ConfigureNode: func(nodeIndex int, config *node.Config) {
				if config.MemoryBytes = 8 << 20; shouldRestart && !isPlanning.Load() {
					disablePlacement(nodeIndex, config)
				}
			}}, func(f *fixture) {
				f.putLongKeys(14)
				if shouldRestart {
					f.waitForSentence("do not fit in memory", false)
					isPlanning.Store(true)
					f.CutPower(0, 1, 2)
					for nodeIndex := range f.GetNodeCount() {
						f.Restart(nodeIndex)
					}
				}
				f.waitUntil("all keys are searchable", func() bool {
					result, err := f.client.Search(f.t.Context(), quire.MatchPrefix(""), quire.WithPageSize(1))
					return err == nil && result.Total == 14*500
				})
				f.WaitUntilHealthy(waitTimeout)
			})
		})
	}
}

func TestTenantThatFitsNowhereStopsOnlyItsOwnSearches(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: configureMemory(8<<20, 8<<20, 8<<20)}, func(f *fixture) {
		f.putLongKeys(30)
		version := f.commit(func(tx *quire.Tx) {
			tx.Put("aardvark/note", []byte("budget"))
			tx.Put("acorn/note", []byte("budget"))
		})
		time.Sleep(2 * time.Minute)
		partitionCount := len(f.getStatus())
		for range 30 {
			time.Sleep(2 * time.Second)
			for _, scope := range []string{"aardvark/", "acorn/"} {
				_, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope(scope), quire.WithMinVersion(version), quire.WithMaxWait(time.Second))
				f.requireNoError(err)
			}
		}
		f.waitForSentence("do not fit in memory", false)
		if laterCount := len(f.getStatus()); laterCount != partitionCount {
			f.t.Errorf("the partition count changed from %d to %d without a commit", partitionCount, laterCount)
		}
	})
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
