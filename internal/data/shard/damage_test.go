package shard

import (
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/testing/faultfs"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// readErrorCluster is a cluster whose replicas all fail their reads at the same time.
type readErrorCluster struct {
	*testCluster
	ids     []topology.NodeID
	devices []faultfs.Device
}

// runReadErrorCluster starts test with uncached pages, and with a feed that no longer has their commits.
func runReadErrorCluster(t *testing.T, test func(c *readErrorCluster)) {
	for _, ids := range [][]topology.NodeID{{1}, {1, 2, 3}} {
		t.Run(fmt.Sprintf("nodes=%d", len(ids)), func(t *testing.T) {
			runCluster(t, len(ids), []shardSpec{newShard("", ids...)}, func(_ *testing.T, cluster *testCluster) {
				c := &readErrorCluster{testCluster: cluster, ids: ids, devices: make([]faultfs.Device, len(ids))}
				c.fillAndTruncate(100)
				c.restartNodes(true)
				test(c)
				c.waitUntilConverged()
				for _, id := range ids {
					c.checkReplica(id, 50, keyspace.FullRange)
					c.checkReplica(id, c.log.getVersion(), keyspace.FullRange)
					c.waitUntil("the changes are readable", func() bool { return c.tryChanges(id, keyspace.InitialVersion) == nil })
					c.checkChanges(id, keyspace.InitialVersion)
				}
			})
		})
	}
}

func (c *readErrorCluster) restartNodes(isGraceful bool) {
	disks := make([]vfs.FS, len(c.ids))
	for index, id := range c.ids {
		if disks[index] = c.cutPower(id); isGraceful {
			disks[index] = vfs.Root(c.Environments[id].FS)
		}
	}
	for index, id := range c.ids {
		c.startNode(id, c.devices[index].Mount(disks[index]))
	}
	time.Sleep(time.Second)
}

// failReads fails the reads of the files whose path contains text, during trigger and two checkpoint intervals.
func (c *readErrorCluster) failReads(text string, trigger func()) {
	for index := range c.devices {
		c.devices[index].FailReads(func(path string, _ int64) bool { return strings.Contains(path, text) })
		defer c.devices[index].FailReads(nil)
	}
	trigger()
	time.Sleep(2 * checkpointInterval)
}

func TestCommitsIntoUnreadablePagesLoseNoKey(t *testing.T) {
	for _, isRestarted := range []bool{false, true} {
		runReadErrorCluster(t, func(c *readErrorCluster) {
			c.failReads(".data", func() {
				version := c.commitRandomly(20)
				time.Sleep(2 * checkpointInterval)
				if c.truncateFeed(version); isRestarted {
					c.restartNodes(true)
				}
			})
			if isRestarted {
				c.restartNodes(true)
			}
		})
	}
}

func TestReadsRecoverFromTransientReadErrors(t *testing.T) {
	runReadErrorCluster(t, func(c *readErrorCluster) {
		c.failReads("", func() {
			for _, id := range c.ids {
				_, err := c.replicas[id].listEntries(c.log.getVersion(), HistoryScope{}, ListOptions{Range: keyspace.FullRange, Limit: 1 << 30, MaxBytes: 1 << 30})
				if err == nil || c.tryChanges(id, keyspace.InitialVersion) == nil {
					c.t.Fatalf("a read on node %d succeeded, expected errors", id)
				}
			}
		})
	})
}

func TestReadErrorsDuringAStartLoseNoCommit(t *testing.T) {
	for _, text := range []string{"/store", "/journal", "/"} {
		for _, isGraceful := range []bool{false, true} {
			t.Run(fmt.Sprintf("text=%s,isGraceful=%v", text[1:], isGraceful), func(t *testing.T) {
				runReadErrorCluster(t, func(c *readErrorCluster) {
					c.fillAndTruncate(20)
					c.failReads(text, func() {
						c.restartNodes(isGraceful)
						c.restartNodes(isGraceful)
					})
					c.restartNodes(isGraceful)
				})
			})
		}
	}
}

// The checkpoint precedes the last commits, which only the journal has.
func TestQuarantinedStoreOfAResumedHistoryIsRestoredOnlyWithProvenCommits(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, cluster *testCluster) {
		c := &readErrorCluster{testCluster: cluster, ids: []topology.NodeID{1}, devices: make([]faultfs.Device, 1)}
		checkpointVersion := c.fillAndTruncate(100)
		c.restartNodes(true)
		// The journal alone then cannot rebuild the store.
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = checkpointVersion })
		time.Sleep(2 * checkpointInterval)
		c.deferEveryCheckpoint(time.Hour)
		version := c.fillAndTruncate(20)
		c.requireCheckpointVersion(checkpointVersion)
		c.failReads("/store", func() { c.restartNodes(false) })
		c.options.HistoryID, c.options.EarlierHistories = 1, []EarlierHistory{{LastProvenVersion: version - 1}}
		c.restartNodes(true)
		time.Sleep(2 * checkpointInterval)
		if replica := c.replicas[1]; replica.GetAppliedVersion() == version || !replica.hasQuarantinedStore() {
			t.Fatalf("the replica has restored or removed a store with the unproven version %d", version)
		}
		c.options.EarlierHistories = []EarlierHistory{{LastProvenVersion: version}}
		c.restartNodes(true)
		c.checkReplica(1, version, keyspace.FullRange)
	})
}

func TestRewindOfAQuarantinedStoreOmitsDroppedCommits(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, cluster *testCluster) {
			c := &readErrorCluster{testCluster: cluster, ids: []topology.NodeID{1}, devices: make([]faultfs.Device, 1)}
			checkpointVersion := c.fillAndTruncate(100)
			c.restartNodes(true)
			c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = checkpointVersion })
			time.Sleep(2 * checkpointInterval)
			if !isCheckpointed {
				c.deferEveryCheckpoint(time.Hour)
			}
			provenVersion := c.fillAndTruncate(20) - 10
			c.failReads("/store", func() { c.restartNodes(isCheckpointed) })
			c.log.update(func() {
				c.log.model.Commits, c.log.floor = c.log.model.Commits[:provenVersion-keyspace.InitialVersion], provenVersion
			})
			c.options.HistoryID, c.options.EarlierHistories = 1, []EarlierHistory{{LastProvenVersion: provenVersion}}
			env := c.RestartNode(1, c.cutPower(1))
			if err := RewindQuarantinedStore(t.Context(), env, replicaDirectory, c.options, "preserved"); err != nil {
				t.Fatal(err)
			}
			if _, err := env.FS.Stat("preserved/store.damaged"); err != nil {
				t.Errorf("the original store is not preserved: %v", err)
			}
			// A crash between the two renames leaves this state.
			if err := env.FS.Rename(replicaDirectory, replicaDirectory+rewoundSuffix); err != nil {
				t.Fatal(err)
			}
			if err := RewindQuarantinedStore(t.Context(), env, replicaDirectory, c.options, "unused"); err != nil {
				t.Fatal(err)
			}
			c.openReplica(1)
			c.checkReplica(1, provenVersion, keyspace.FullRange)
			version := c.commitRandomly(15)
			c.waitUntilConverged()
			c.checkReplica(1, version, keyspace.FullRange)
		})
	}
}

// Each start during the read errors leaves an empty store in quarantine.
func TestReplicaIsRewoundOnceItsQuarantinedStoreIsReadable(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, cluster *testCluster) {
		c := &readErrorCluster{testCluster: cluster, ids: []topology.NodeID{1}, devices: make([]faultfs.Device, 1)}
		version := c.fillAndTruncate(100)
		c.restartNodes(true)
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = version })
		time.Sleep(2 * checkpointInterval)
		c.failReads("/store", func() {
			c.restartNodes(true)
			c.restartNodes(true)
		})
		c.log.update(func() {
			c.log.model.Commits, c.log.floor = c.log.model.Commits[:version-10-keyspace.InitialVersion], version-10
		})
		env := c.RestartNode(1, c.devices[0].Mount(c.cutPower(1)))
		for _, isFailing := range []bool{true, false} {
			c.devices[0].FailReads(func(path string, _ int64) bool { return isFailing && strings.Contains(path, "/store.damaged/") })
			if err := RewindReplica(t.Context(), env, replicaDirectory, c.options, version-10, "preserved"); err != nil != isFailing {
				t.Fatalf("RewindReplica returned %v with isFailing %t", err, isFailing)
			}
		}
		c.openReplica(1)
		c.checkReplica(1, version-10, keyspace.FullRange)
	})
}

// The store in use has every assigned range at the version of the rewind, so no quarantined one can add to the result.
func TestCompleteReplicaIsRewoundBesideAnUnreadableQuarantinedStore(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, cluster *testCluster) {
		c := &readErrorCluster{testCluster: cluster, ids: []topology.NodeID{1}, devices: make([]faultfs.Device, 1)}
		version := c.fillAndTruncate(100)
		c.restartNodes(true)
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = version })
		time.Sleep(2 * checkpointInterval)
		c.failReads("/store", func() {
			c.restartNodes(true)
			c.restartNodes(true)
		})
		c.log.update(func() {
			c.log.model.Commits, c.log.floor = c.log.model.Commits[:version-10-keyspace.InitialVersion], version-10
		})
		env := c.RestartNode(1, c.devices[0].Mount(c.cutPower(1)))
		c.devices[0].FailReads(func(path string, _ int64) bool { return strings.Contains(path, "/store.damaged.") })
		if err := RewindReplica(t.Context(), env, replicaDirectory, c.options, version+1, "preserved"); err == nil {
			t.Fatalf("RewindReplica accepted version %d, which only the unreadable store may have", version+1)
		}
		if err := RewindReplica(t.Context(), env, replicaDirectory, c.options, version-10, "preserved"); err != nil {
			t.Fatal(err)
		}
		if _, err := env.FS.Stat("preserved/store.damaged.1"); err != nil {
			t.Errorf("the unreadable store is not preserved: %v", err)
		}
		c.openReplica(1)
		c.checkReplica(1, version-10, keyspace.FullRange)
	})
}

func TestStartRemovesTheCopyOfARewindThatWasInterruptedBeforeItsRenames(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.fillAndTruncate(10)
		env := c.RestartNode(1, c.stopNode(1))
		if err := env.FS.MkdirAll(replicaDirectory+rewoundSuffix, 0o700); err != nil {
			t.Fatal(err)
		}
		if err := RewindQuarantinedStore(t.Context(), env, replicaDirectory, c.options, "unused"); err != nil {
			t.Fatal(err)
		}
		if _, err := env.FS.Stat(replicaDirectory + rewoundSuffix); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("Stat of the copy returned %v, expected ErrNotExist", err)
		}
		c.openReplica(1)
		c.checkReplica(1, version, keyspace.FullRange)
	})
}

// The dropped history has lasted for over a read window, so the store has reclaimed the state at the proven version.
func TestKnownIssueQuarantinedStoreAboveItsReadFloorIsNotRewound(t *testing.T) {
	knownissue.ExpectFailure(t, "the store is still quarantined")
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, cluster *testCluster) {
		c := &readErrorCluster{testCluster: cluster, ids: []topology.NodeID{1}, devices: make([]faultfs.Device, 1)}
		version := c.fillAndTruncate(100)
		c.restartNodes(true)
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) {
			watermarks.JournalFloor, watermarks.ReadFloor = version, version
		})
		time.Sleep(2 * checkpointInterval)
		c.fillAndTruncate(1)
		c.failReads("/store", func() { c.restartNodes(true) })
		c.options.HistoryID, c.options.EarlierHistories = 1, []EarlierHistory{{LastProvenVersion: version - 10}}
		env := c.RestartNode(1, c.cutPower(1))
		if err := RewindQuarantinedStore(t.Context(), env, replicaDirectory, c.options, "preserved"); err != nil {
			t.Fatal(err)
		}
		if c.openReplica(1); c.replicas[1].hasQuarantinedStore() {
			t.Errorf("the store is still quarantined, expected its state at version %d", version-10)
		}
	})
}

// The store in use has the only copy, and becomes unreadable before the removal of an earlier quarantined one.
func TestUnreadableReplacementOfAQuarantinedStoreIsKept(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, cluster *testCluster) {
		c := &readErrorCluster{testCluster: cluster, ids: []topology.NodeID{1}, devices: make([]faultfs.Device, 1)}
		version := c.fillAndTruncate(100)
		c.restartNodes(true)
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = version })
		time.Sleep(2 * checkpointInterval)
		if err := c.Environments[1].FS.MkdirAll(c.replicas[1].getQuarantine().GetPath(), 0o700); err != nil {
			t.Fatal(err)
		}
		c.failReads("/store/", func() { c.restartNodes(true) })
		c.restartNodes(true)
		c.checkReplica(1, version, keyspace.FullRange)
	})
}

func TestFailedJournalWriteKeepsTheSyncedEntries(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.fillAndTruncate(20)
		disk := c.stopNode(1)
		var isFailing atomic.Bool
		env := c.RestartNode(1, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFailing.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.Contains(operation.Path, journalDirectory) {
				return syscall.EIO
			}
			return nil
		})))
		env.OnFatal = func(error) {}
		replica, err := RecoverReplica(env, replicaDirectory, c.options)
		if err != nil {
			t.Fatal(err)
		}
		replica.Start(c.log, c.log)
		isFailing.Store(true)
		c.commitRandomly(1)
		time.Sleep(time.Second)
		if err := replica.Close(); !errors.Is(err, syscall.EIO) {
			t.Errorf("Close returned error %v, expected EIO", err)
		}
		c.StopNode(1)
		c.startNode(1, disk)
		c.waitUntilConverged()
		c.checkChanges(1, keyspace.InitialVersion)
	})
}

// A write that waits for space must not keep Trim from freeing some.
func TestJournalIsTrimmedWhileAWriteWaits(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(_ *testing.T, c *testCluster) {
		version := c.fillAndTruncate(100)
		var isFull atomic.Bool
		spaceFreed := make(chan struct{})
		defer close(spaceFreed)
		c.startNode(1, errorfs.Wrap(c.stopNode(1), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
				<-spaceFreed
			}
			return nil
		})))
		isFull.Store(true)
		c.commitRandomly(1)
		time.Sleep(2 * checkpointInterval)
		byteCount := c.replicas[1].journal.GetDiskBytes()
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = version })
		c.waitUntil("the journal has shrunk", func() bool { return c.replicas[1].journal.GetDiskBytes() < byteCount })
	})
}

func TestStartOutlastsAShortReadError(t *testing.T) {
	runReadErrorCluster(t, func(c *readErrorCluster) {
		c.fillAndTruncate(20)
		for index := range c.devices {
			var firstReadTime time.Time
			c.devices[index].FailReads(func(string, int64) bool {
				if firstReadTime.IsZero() {
					firstReadTime = time.Now()
				}
				return time.Since(firstReadTime) < time.Second
			})
		}
		c.restartNodes(false)
	})
}

// The replica takes the commits after its checkpoint from the feed, and appends blocks that overlap the unreadable ones.
func TestJournalReadErrorAfterACrashKeepsItsHistory(t *testing.T) {
	for _, startCount := range []int{1, 2} {
		for _, laterRestart := range []string{"none", "graceful", "crash"} {
			t.Run(fmt.Sprintf("startCount=%d,laterRestart=%s", startCount, laterRestart), func(t *testing.T) {
				runReadErrorCluster(t, func(c *readErrorCluster) {
					c.commitRandomly(5)
					c.waitUntilConverged()
					c.failReads("/journal", func() {
						for range startCount {
							c.restartNodes(false)
							c.commitRandomly(3)
							c.waitUntilConverged()
						}
					})
					if laterRestart != "none" {
						c.restartNodes(laterRestart == "graceful")
					}
				})
			})
		}
	}
}

func TestJournalReadErrorWithoutLaterCommitsKeepsItsHistory(t *testing.T) {
	runReadErrorCluster(t, func(c *readErrorCluster) {
		c.commitRandomly(5)
		c.waitUntilConverged()
		c.failReads("/journal", func() { c.restartNodes(false) })
		c.restartNodes(true)
	})
}

// ErrJournalGap bounds the wait of an index builder if the read error lasts.
func TestUnreadableJournalIsUnavailableAndNotTruncated(t *testing.T) {
	for _, shouldRestart := range []bool{false, true} {
		t.Run(fmt.Sprintf("shouldRestart=%t", shouldRestart), func(t *testing.T) {
			runReadErrorCluster(t, func(c *readErrorCluster) {
				c.commitRandomly(5)
				c.waitUntilConverged()
				c.failReads("/journal", func() {
					if shouldRestart {
						c.restartNodes(false)
						c.waitUntilConverged()
					}
					for range 20 {
						if err := c.tryChanges(1, keyspace.InitialVersion); errcode.From(err).Code != errcode.Unavailable || !errors.Is(err, ErrJournalGap) {
							c.t.Fatalf("a read of the unreadable changes returned error %v, expected Unavailable and ErrJournalGap", err)
						}
						time.Sleep(time.Second)
					}
				})
			})
		})
	}
}
