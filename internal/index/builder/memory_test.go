package builder_test

import (
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	// smallMemoryBytes gives the builders of a node 64 KiB for segments, and 512 KiB for pages.
	smallMemoryBytes = 1 << 20
	// maxStalledPartitionBytes adds the bindings and the content table of those segments, and one round.
	maxStalledPartitionBytes = 256 << 10
	loadCommitCount          = 60
)

// stallIndexFiles returns a ConfigureNode that sets smallMemoryBytes, and delays the creation of index
// files while isStalled returns true for the node.
func stallIndexFiles(isStalled func(nodeIndex int) bool) func(int, *node.Config) {
	return func(nodeIndex int, config *node.Config) {
		config.MemoryBytes = smallMemoryBytes
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, indexPath) && isStalled(nodeIndex) {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		}))
	}
}

func (f *fixture) loadNotes() {
	f.t.Helper()
	for number := range loadCommitCount {
		f.putNotes(fmt.Sprintf("acme/%02d/", number), 100)
		time.Sleep(300 * time.Millisecond)
	}
}

func TestStalledDiskBoundsTheMemoryOfAPartition(t *testing.T) {
	var isStalled atomic.Bool
	configureStall := stallIndexFiles(func(int) bool { return isStalled.Load() })
	options := testcluster.Options{ConfigureNode: func(nodeIndex int, config *node.Config) {
		disablePlacement(nodeIndex, config)
		configureStall(nodeIndex, config)
	}}
	runClusterTest(t, options, func(f *fixture) {
		f.populate()
		isStalled.Store(true)
		defer isStalled.Store(false)
		f.loadNotes()
		if status := f.getStatus()[0]; status.MemoryBytes > maxStalledPartitionBytes {
			t.Errorf("the partition has %d bytes for %d objects, expected at most %d", status.MemoryBytes, status.ObjectCount, maxStalledPartitionBytes)
		}
		isStalled.Store(false)
		f.checkIndexes()
	})
}

func TestSplitsFinishAfterAStallAtTheMemoryBudget(t *testing.T) {
	t.Parallel()
	for stalledIndex := range 3 {
		synctest.Test(t, func(t *testing.T) {
			const maxObjectCount = 1000
			var isStalled atomic.Bool
			options := testcluster.Options{
				NodeCount: 3, LogLevel: slog.LevelWarn, Init: quire.InitOptions{MaxIndexPartitionObjects: maxObjectCount},
				ConfigureNode: stallIndexFiles(func(nodeIndex int) bool { return nodeIndex == stalledIndex && isStalled.Load() }),
			}
			f := &fixture{Cluster: testcluster.Start(t, options), t: t, random: rand.New(rand.NewPCG(1, 1))}
			f.client = f.Connect()
			isStalled.Store(true)
			defer isStalled.Store(false)
			f.loadNotes()
			isStalled.Store(false)
			f.checkIndexes()
			f.waitForPartitions("every partition follows and is small", func(status quire.IndexPartitionStatus) bool {
				return status.State == "following" && status.ObjectCount <= maxObjectCount
			})
			f.checkIndexes()
		})
	}
}

// putLongKeys adds about 0.5 MB of bindings with each commit.
func (f *fixture) putLongKeys(commitCount int) {
	for commitIndex := range commitCount {
		f.commit(func(tx *quire.Tx) {
			for index := range 500 {
				tx.Put(fmt.Sprintf("acme/long/%d/%d%s", commitIndex, index, strings.Repeat("k", 900)), nil)
			}
		})
		time.Sleep(300 * time.Millisecond)
	}
}

func configureSmallMemory(nodeIndex int, config *node.Config) {
	disablePlacement(nodeIndex, config)
	config.MemoryBytes = 4 << 20
}

const pageFilePath = indexPath + "/pages"

// checkIndexesWithinLimit also checks that the first partition has pages on disk.
func (f *fixture) checkIndexesWithinLimit() {
	f.t.Helper()
	f.checkIndexes()
	const maxBytes = 5 << 19
	if status := f.getStatus()[0]; status.MemoryBytes > maxBytes {
		f.t.Errorf("the partition has %d bytes in memory, expected at most %d", status.MemoryBytes, maxBytes)
	}
	_, err := f.GetFS(0).Stat(pageFilePath)
	f.requireNoError(err)
}

func TestPartitionThatExceedsTheMemoryAnswersExactly(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: configureSmallMemory}, func(f *fixture) {
		f.populate()
		f.putLongKeys(12)
		f.putNotes("acme/notes/", 1000)
		f.checkIndexesWithinLimit()
		f.commit(func(tx *quire.Tx) { tx.MovePrefix("acme/long/3/", "acme/moved/") })
		f.commit(func(tx *quire.Tx) { tx.DeletePrefix("acme/long/5/") })
		f.Restart(0)
		f.checkIndexesWithinLimit()
	})
}

func TestRebuildWithoutMemoryForTwoLineagesFinishes(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: configureSmallMemory}, func(f *fixture) {
		f.putLongKeys(6)
		f.populate()
		f.requireNoError(f.client.RebuildIndexes(f.t.Context()))
		f.waitUntil("the rebuild has finished", func() bool {
			_, _, err := f.searchAll(quire.MatchText("alpha"), quire.InScope("acme/"), quire.WithMaxWait(time.Second))
			f.requireNoError(err)
			return f.getStatus()[0].State == "following"
		})
		f.checkIndexesWithinLimit()
	})
}

func TestDamagedPagesReloadThePartitionFromItsFiles(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: configureSmallMemory}, func(f *fixture) {
		f.putLongKeys(6)
		f.waitForStandbys(f.populate())
		tokenizedCount := f.getStatus()[0].TokenizedCount
		file, err := f.GetFS(0).OpenReadWrite(pageFilePath, vfs.WriteCategoryUnspecified)
		f.requireNoError(err)
		info, err := file.Stat()
		f.requireNoError(err)
		_, err = file.WriteAt(make([]byte, info.Size()), 0)
		f.requireNoError(errors.Join(err, file.Close()))
		// The first attempt fails, and the client's retry gets an exact answer.
		f.checkIndexes()
		f.expectRecovery(0, "journal", tokenizedCount)
	})
}

func TestUnwritablePagesStopOnlyTheGrowthOfAPartition(t *testing.T) {
	var isFailing atomic.Bool
	options := testcluster.Options{ConfigureNode: func(nodeIndex int, config *node.Config) {
		configureSmallMemory(nodeIndex, config)
		config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Path == pageFilePath && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && isFailing.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))
	}}
	runClusterTest(t, options, func(f *fixture) {
		f.populate()
		isFailing.Store(true)
		f.putLongKeys(12)
		f.waitForSentence("cannot advance until their files are written", false)
		if count := f.getStatus()[0].ObjectCount; count > 6*500 {
			f.t.Errorf("the partition has %d objects, expected at most half of them", count)
		}
		_, _, err := f.searchAll(quire.MatchText("alpha"), quire.InScope("acme/"))
		f.requireNoError(err)
		isFailing.Store(false)
		f.checkIndexesWithinLimit()
	})
}

func TestRebuildSplitsABatchOfLargeDescriptors(t *testing.T) {
	if testing.Short() {
		t.Skip("the test commits 16 MB")
	}
	runClusterTest(t, testcluster.Options{ConfigureNode: disablePlacement}, func(f *fixture) {
		const objectCount = 2000
		metadata := quire.WithMetadata(map[string]string{"padding": strings.Repeat("x", 8000)})
		version := f.commit(func(tx *quire.Tx) {
			for index := range objectCount {
				tx.Put(fmt.Sprint("acme/", index), fmt.Append(nil, "budget ", index), metadata)
			}
		})
		f.requireNoError(f.client.DropIndexes(f.t.Context()))
		f.expectBudgetCount("acme/", version, objectCount)
	})
}

func TestFolderMovesOfPagedKeysKeepThePartitionFollowing(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: configureSmallMemory}, func(f *fixture) {
		f.putLongKeys(5)
		f.commit(func(tx *quire.Tx) { tx.Put("acorn/note", []byte("budget")) })
		for _, folders := range [][2]string{{"acme/long/", "acme/moved/"}, {"acme/moved/", "acme/long/"}} {
			version := f.commit(func(tx *quire.Tx) { tx.MovePrefix(folders[0], folders[1]) })
			time.Sleep(5 * time.Second)
			if state := f.getStatus()[0].State; state != "following" {
				f.t.Fatalf("the partition is %s after the move to %s, expected following", state, folders[1])
			}
			f.expectBudgetCount("acorn/", version, 1)
		}
	})
}
