package shard

import (
	"context"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// blockedFeed never answers.
type blockedFeed struct{}

func (blockedFeed) ReadPage(ctx context.Context, _ feed.Request) (feed.Page, error) {
	<-ctx.Done()
	return feed.Page{}, ctx.Err()
}

func TestEmptyClusterServesTheInitialVersion(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1), newShard("b", 2)}, func(_ *testing.T, c *testCluster) { c.checkAllRouters() })
}

func TestWaitingReadsShareOneUrgentPoll(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1), newShard("m")}, func(t *testing.T, c *testCluster) {
		version := c.put("z", "elsewhere")
		synctest.Wait()
		startTime, fetchCount := time.Now(), c.log.fetchCount
		var reads sync.WaitGroup
		for range 100 {
			reads.Go(func() {
				if _, err := c.routers[1].Get(t.Context(), version, []string{"a"}); err != nil {
					t.Error(err)
				}
			})
		}
		reads.Wait()
		synctest.Wait()
		if elapsed, added := time.Since(startTime), c.log.fetchCount-fetchCount; elapsed > 0 || added > 2 {
			t.Errorf("reads took %v and %d polls, expected no wait, one urgent poll and one idle poll", elapsed, added)
		}
	})
}

func TestMissingBundleIsNeverSkipped(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.log.update(func() { c.log.missingVersion = 2 })
		version := c.commitRandomly(3)
		if _, err := c.routers[1].Get(t.Context(), version, []string{"a"}); !errcode.Has(err, errcode.Unavailable) {
			t.Fatalf("Get returned error %v, expected Unavailable", err)
		}
		if _, err := c.routers[1].ReadChanges(t.Context(), keyspace.FullRange, 1, ChangeOptions{}); !errcode.Has(err, errcode.Unavailable) {
			t.Fatalf("ReadChanges returned error %v, expected Unavailable", err)
		}
		c.log.update(func() { c.log.missingVersion = 0 })
		c.checkAllRouters()
	})
}

func TestFailedJournalSyncIsFatalAndNeverReportedAsDurable(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		var isFailing atomic.Bool
		env := c.RestartNode(1, errorfs.Wrap(c.cutPower(1), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
			if isSync && strings.Contains(operation.Path, journalDirectory) && isFailing.CompareAndSwap(true, false) {
				return errorfs.ErrInjected
			}
			return nil
		})))
		failures := make(chan error, 10)
		env.OnFatal = func(err error) { failures <- err }
		replica, err := RecoverReplica(env, replicaDirectory, Options{})
		if err != nil {
			t.Fatal(err)
		}
		replica.Start(c.log, c.log)
		defer replica.Close()
		isFailing.Store(true)
		version := c.put("a", "1")
		time.Sleep(2 * checkpointInterval)
		if _, _, durable := replica.getDurableState(); len(failures) == 0 || durable >= version {
			t.Errorf("the replica reported %d failures and durable version %d, expected a failure and a version below %d", len(failures), durable, version)
		}
	})
}

func (c *testCluster) scanDescriptors(id topology.NodeID, version keyspace.Version) (descriptors []string) {
	err := c.replicas[id].ScanDescriptors(c.t.Context(), keyspace.FullRange, version, func(descriptor []byte) error {
		descriptors = append(descriptors, string(descriptor))
		return nil
	}, func(object.Entry) {})
	if err != nil {
		c.t.Fatal(err)
	}
	return descriptors
}

func TestPinRetainsOnlyItsRange(t *testing.T) {
	runCluster(t, 1, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		c.put("a", "a1")
		pinnedVersion := c.put("b", "b1")
		c.put("a", "a2")
		version := c.commit(object.Mutation{Key: "b"})
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) {
			watermarks.ReadFloor = version
			watermarks.Pins = []*topologypb.Pin{{Version: pinnedVersion, Range: topology.EncodeRange(keyspace.NewPrefixRange("b"))}}
		})
		_, err := c.routers[1].Get(t.Context(), pinnedVersion, []string{"b", "a"})
		if !errcode.Has(err, errcode.SnapshotTooOld) || errcode.From(err).OldestVersion != version {
			t.Fatalf("Get below the floor returned error %v, expected SnapshotTooOld with version %d", err, version)
		}
		c.waitUntil("only a1 is reclaimed", func() bool { return slices.Equal(c.scanDescriptors(1, version), []string{"a2", "b1"}) })
		c.checkReplica(1, pinnedVersion, keyspace.NewPrefixRange("b"))
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.Pins = nil })
		c.waitUntil("b1 is reclaimed", func() bool { return slices.Equal(c.scanDescriptors(1, version), []string{"a2"}) })

		// The floor survives a restart without watermarks.
		if err := c.replicas[1].writeCheckpoint(t.Context()); err != nil {
			t.Fatal(err)
		}
		disk := c.cutPower(1)
		env := c.Environments[1]
		env.View = topology.NewView(env.View.GetState().Map)
		c.Environments[1] = env
		c.startNode(1, disk)
		if _, err := c.routers[1].List(t.Context(), pinnedVersion, ListOptions{Range: keyspace.FullRange}); !errcode.Has(err, errcode.SnapshotTooOld) {
			t.Fatalf("List below the floor returned error %v, expected SnapshotTooOld", err)
		}
	})
}

func TestReadIsRefusedIfItsRangeChangesMeanwhile(t *testing.T) {
	for expected, change := range map[errcode.Code]func(c *testCluster){
		errcode.SnapshotTooOld: func(c *testCluster) {
			c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.ReadFloor = c.log.getVersion() })
		},
		errcode.Unavailable: func(c *testCluster) { c.setShards(newShard("", 2)) },
	} {
		runCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
			c.commitRandomly(5)
			c.waitUntilConverged()
			replica := c.replicas[1]
			err := replica.readStore(
				func(state *rangeState) error { return replica.checkRange(state, keyspace.FullRange, 2) },
				func() error { change(c); time.Sleep(time.Minute); return nil })
			if !errcode.Has(err, expected) {
				t.Errorf("read returned error %v, expected %s", err, expected)
			}
		})
	}
}

func TestReadsFailOverFromAPartitionedReplica(t *testing.T) {
	runCluster(t, 4, []shardSpec{newShard("", 1, 2), newShard("b", 2, 3)}, func(t *testing.T, c *testCluster) {
		version := c.commitRandomly(50)
		c.checkAllRouters()
		for id := range uint64(3) {
			c.Network.SetBlocked(environmenttest.GetAddress(id+1), environmenttest.GetAddress(4), true)
			startTime := time.Now()
			page, err := c.routers[4].List(t.Context(), version, ListOptions{Range: keyspace.FullRange})
			if err != nil || time.Since(startTime) > 60*time.Millisecond || !storetest.AreEntriesEqual(page.Entries, c.log.model.List(version, keyspace.FullRange)) {
				t.Errorf("List without node %d took %v and returned %d entries; error: %v", id+1, time.Since(startTime), len(page.Entries), err)
			}
			c.Network.SetBlocked(environmenttest.GetAddress(id+1), environmenttest.GetAddress(4), false)
		}
	})
}

func TestIdleShardDoesNotDelayChanges(t *testing.T) {
	runCluster(t, 3, []shardSpec{newShard("", 1), newShard("m", 2)}, func(t *testing.T, c *testCluster) {
		const commitDelay = 100 * time.Millisecond
		startTime := time.Now()
		time.AfterFunc(commitDelay, func() { c.put("a", "busy") })
		changes, err := c.routers[3].ReadChanges(t.Context(), keyspace.FullRange, 1, ChangeOptions{MaxWait: time.Minute})
		if err != nil || len(changes.Commits) != 1 || changes.SourceNodes[1] != 1 || changes.SourceNodes[2] != 2 || time.Since(startTime) > commitDelay+10*time.Millisecond {
			t.Fatalf("ReadChanges took %v and returned %+v; error: %v", time.Since(startTime), changes, err)
		}
		changes, err = c.routers[3].ReadChanges(t.Context(), keyspace.FullRange, 2, ChangeOptions{MaxWait: time.Second})
		if err != nil || len(changes.Commits) != 0 || changes.Through != 2 {
			t.Fatalf("ReadChanges of idle shards returned %+v; error: %v", changes, err)
		}
	})
}

func TestChangesComeFromAnyReplicaThatHasThem(t *testing.T) {
	runCluster(t, 2, []shardSpec{newShard("", 1)}, func(t *testing.T, c *testCluster) {
		version := c.commitRandomly(20)
		c.waitUntilConverged()
		c.truncateFeed(version)
		// Node 2 has no backfill yet when it holds the range.
		c.throttleNode(2)
		c.setShards(newShard("", 1, 2))
		c.waitUntilConverged()
		changes, err := c.routers[2].ReadChanges(t.Context(), keyspace.FullRange, 5, ChangeOptions{})
		if err != nil || changes.SourceNodes[1] != 1 || changes.Through != version {
			t.Fatalf("ReadChanges returned %+v; error: %v", changes, err)
		}
		c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.JournalFloor = 10 })
		c.waitUntil("the journal is trimmed", func() bool {
			_, err := c.routers[2].ReadChanges(t.Context(), keyspace.FullRange, 9, ChangeOptions{})
			return errcode.Has(err, errcode.JournalTruncated) && errcode.From(err).OldestVersion == 10
		})
	})
}

func FuzzDecodeEntries(f *testing.F) {
	f.Add(encodeEntries([]object.Entry{{Key: "a/b", Version: 7, Descriptor: []byte("x")}, {Key: "a/c"}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if entries, err := decodeEntries(encoded); err == nil {
			if decoded, err := decodeEntries(encodeEntries(entries)); err != nil || !storetest.AreEntriesEqual(decoded, entries) {
				t.Errorf("round trip of %+v returned %+v; error: %v", entries, decoded, err)
			}
		}
	})
}
