package builder_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	// smallMemoryBytes gives the builders of a node a budget of 64 KiB.
	smallMemoryBytes = 1 << 20
	// maxStalledPartitionBytes adds one round, and the doubling of the content table, to that budget.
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

// A predecessor that has reached the budget never persists again, so its successors must replace it.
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
	config.MemoryBytes = 8 << 20
}

func TestPartitionAboveTheStateLimitIsEvictedUntilKeysAreDeleted(t *testing.T) {
	runClusterTest(t, testcluster.Options{ConfigureNode: configureSmallMemory}, func(f *fixture) {
		f.populate()
		f.putLongKeys(16)
		for range 2 {
			time.Sleep(30 * time.Second)
			if status := f.getStatus()[0]; status.State != "out_of_memory" {
				f.t.Fatalf("the partition is %s with %d bytes, expected out_of_memory", status.State, status.MemoryBytes)
			}
			f.expectPendingScopes(0, "acme/")
			f.Restart(0)
		}
		for commitIndex := range 16 {
			f.commit(func(tx *quire.Tx) { tx.DeletePrefix(fmt.Sprintf("acme/long/%d/", commitIndex)) })
		}
		f.waitForPartitions("every partition follows", func(status quire.IndexPartitionStatus) bool {
			return status.State == "following" && status.ObjectCount < 500
		})
		f.checkIndexes()
	})
}

func TestRebuildWithoutMemoryForTwoLineagesKeepsAnswering(t *testing.T) {
	for name, releaseMemory := range map[string]func(*fixture){
		"drop": func(f *fixture) { f.requireNoError(f.client.DropIndexes(f.t.Context())) },
		"deletes": func(f *fixture) {
			for commitIndex := range 6 {
				f.commit(func(tx *quire.Tx) { tx.DeletePrefix(fmt.Sprintf("acme/long/%d/", commitIndex)) })
				time.Sleep(5 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, testcluster.Options{ConfigureNode: configureSmallMemory}, func(f *fixture) {
				f.putLongKeys(6)
				f.populate()
				f.commit(func(tx *quire.Tx) { tx.Put("acorn/note", []byte("budget")) })
				f.checkIndexes()
				f.requireNoError(f.client.RebuildIndexes(f.t.Context()))
				for range 100 {
					time.Sleep(300 * time.Millisecond)
					_, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acorn/"), quire.WithMaxWait(time.Second))
					f.requireNoError(err)
				}
				for range 2 {
					f.waitUntil("the rebuild is suspended", func() bool { return f.getStatus()[0].State == "waiting_for_memory" })
					f.Restart(0)
				}
				releaseMemory(f)
				f.waitForPartitions("every partition follows", func(status quire.IndexPartitionStatus) bool { return status.State == "following" })
				f.checkIndexes()
			})
		})
	}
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

func TestFolderMovesEvictNoPartitionWhoseKeysFit(t *testing.T) {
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
