package shard

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
)

// missCommits stops node 1, and drops the feed after commitCount further commits. It returns the disk of that node.
func (c *testCluster) missCommits(commitCount int) *vfs.MemFS {
	c.fillAndTruncate(20)
	disk := c.cutPower(1)
	c.fillAndTruncate(commitCount)
	return disk
}

// checkCatchUp waits until node 1 is current, and checks its keys and whether it has copied ranges.
func (c *testCluster) checkCatchUp(expectsReseeding bool) {
	c.t.Helper()
	c.waitUntilConverged()
	held, _ := c.getReport(1)
	for _, keyRange := range held {
		c.checkReplica(1, max(c.watermarks.ReadFloor, c.log.getVersion()/2), keyRange)
		c.checkReplica(1, c.log.getVersion(), keyRange)
	}
	if importedBytes := testutil.ToFloat64(c.replicas[1].metrics.importedBytes); importedBytes > 0 != expectsReseeding {
		c.t.Errorf("node 1 has imported %v bytes, and expectsReseeding is %t", importedBytes, expectsReseeding)
	}
}

func (c *testCluster) setRetention(prefix string, durationMs uint64) {
	c.put(keyspace.RetentionRulePrefix+prefix, string((&object.Descriptor{Metadata: retention.FormatRuleMetadata(durationMs)}).Append(nil)))
}

func (c *testCluster) listRows(id topology.NodeID, keyRange keyspace.Range) []object.Entry {
	rows, _, err := store.ExportRows(c.replicas[id].store.GetRows(), keyRange, c.log.getVersion(), store.Cursor{}, 1<<30)
	if err != nil {
		c.t.Fatal(err)
	}
	return rows
}

// No single peer has all ranges of node 1, and none of its shards has keyspace.RetentionRange.
func TestReplicaBelowTheFeedFloorReplaysTheJournalsOfItsPeers(t *testing.T) {
	shards := []shardSpec{newShard("", 4), newShard("/", 1, 2), newShard("a/", 1, 3), newShard("b", 1, 2), newShard("c", 4)}
	runLatestCluster(t, 4, shards, func(t *testing.T, c *testCluster) {
		c.setRetention("a/", 3_600_000)
		disk := c.missCommits(50)
		c.setRetention("b", 3_600_000)
		c.commitRandomly(50)
		c.put(keyspace.PurgePrefix+"a/", "purge")
		c.setRetention("a/", 7_200_000)
		c.fillAndTruncate(50)
		c.startNode(1, disk)
		c.checkCatchUp(false)
		if table, expected := c.replicas[1].retentions.Encode(), c.replicas[4].retentions.Encode(); !proto.Equal(table, expected) {
			t.Errorf("the retentions are %v, expected %v", table, expected)
		}
		for id, prefix := range map[topology.NodeID]string{2: "b", 3: "a/"} {
			keyRange := keyspace.NewPrefixRange(prefix)
			if rows, expected := c.listRows(1, keyRange), c.listRows(id, keyRange); len(rows) == 0 || !storetest.AreEntriesEqual(rows, expected) {
				t.Errorf("node 1 has %d rows under %q, which differ from the %d of node %d", len(rows), prefix, len(expected), id)
			}
		}
		c.cutPower(2)
		c.cutPower(3)
		c.startNode(1, c.cutPower(1))
		c.checkCatchUp(false)
		c.checkChanges(1, keyspace.InitialVersion)
	})
}

func TestReplayAppliesARestoreOfHistory(t *testing.T) {
	runLatestCluster(t, 3, []shardSpec{newShard("", 1, 2), newShard("c", 3)}, func(t *testing.T, c *testCluster) {
		c.setRetention("a", 3_600_000)
		disk := c.missCommits(20)
		startVersion := c.put(keyspace.HistoryImportKey, "import")
		c.commitRandomly(30)
		c.commit(object.Mutation{Key: keyspace.HistoryImportKey})
		c.fillAndTruncate(30)
		c.startNode(1, disk)
		c.checkCatchUp(false)
		rows, expected := c.listRows(1, keyspace.NewPrefixRange("a")), c.listRows(2, keyspace.NewPrefixRange("a"))
		if restore := c.replicas[1].retentions.GetImport(); restore.GetStartVersion() != startVersion || restore.GetIsInProgress() {
			t.Errorf("the import is %v, expected one that began at version %d and has ended", restore, startVersion)
		}
		if !storetest.AreEntriesEqual(rows, expected) || slices.ContainsFunc(rows, func(row object.Entry) bool { return row.Version < startVersion }) {
			t.Errorf("node 1 has %d rows, expected the %d after the restore", len(rows), len(expected))
		}
	})
}

func TestReplicaIsReseededWhereNoReplayIsAllowed(t *testing.T) {
	for name, change := range map[string]func(c *testCluster){
		"version gap": func(c *testCluster) {
			c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.LastGapEnd = 30 })
		},
		"expired journal": func(c *testCluster) {
			c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.JournalFloor = 30 })
		},
		"lost journal": func(c *testCluster) {
			disk := c.stopNode(2)
			if err := disk.RemoveAll(disk.PathJoin(replicaDirectory, journalDirectory)); err != nil {
				c.t.Fatal(err)
			}
			c.startNode(2, disk)
			// Node 1 would otherwise keep its store until node 2 has its journal entries.
			c.updateWatermarks(func(marks *topologypb.Watermarks) { marks.JournalFloor = 21 })
		},
		"failing source": func(c *testCluster) {
			readJournalMethod.Handle(c.Environments[2].Server, func(context.Context, *shardpb.JournalRequest) (*shardpb.JournalResponse, error) {
				return nil, errcode.New(errcode.Unavailable, "injected failure")
			})
		},
		"commit outside the bounds": func(c *testCluster) {
			readJournalMethod.Handle(c.Environments[2].Server, func(_ context.Context, request *shardpb.JournalRequest) (*shardpb.JournalResponse, error) {
				commit := object.Commit{Version: request.After, Mutations: []object.Mutation{{Key: "a"}}}
				return &shardpb.JournalResponse{Commits: changejournal.AppendCommits(nil, []object.Commit{commit}), Through: request.After + 1}, nil
			})
		},
		"cluster version 6": func(c *testCluster) {
			c.clusterVersion = release.ClusterVersion6
			c.setShards(newShard("", 1, 2))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runLatestCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(_ *testing.T, c *testCluster) {
				disk := c.missCommits(50)
				change(c)
				c.startNode(1, disk)
				c.checkCatchUp(true)
			})
		})
	}
}

// The lacking range is not one of node 1.
func TestReplicaWithLackingRangesSuppliesNoJournal(t *testing.T) {
	runLatestCluster(t, 3, []shardSpec{newShard("", 1, 2, 3), newShard("m", 2, 3)}, func(t *testing.T, c *testCluster) {
		disk := c.missCommits(50)
		correctDisk := c.cutPower(3)
		lacking := keyspace.RangeSet{{Start: "m", End: "n"}}
		c.replicas[2].UpdateDifferenceRecord(func(next *DifferenceRecord) { next.DifferingRanges, next.LackingRanges = lacking, lacking })
		if _, err := c.replicas[2].handleReadJournal(t.Context(), &shardpb.JournalRequest{After: 21, MaxBytes: 100}); !errcode.Has(err, errcode.Unavailable) {
			t.Errorf("the lacking replica answered a read of its journal with error %v, expected Unavailable", err)
		}
		c.startNode(3, correctDisk)
		readJournalMethod.Handle(c.Environments[2].Server, func(context.Context, *shardpb.JournalRequest) (*shardpb.JournalResponse, error) {
			t.Error("node 1 reads the journal of the lacking replica")
			return nil, context.Canceled
		})
		c.startNode(1, disk)
		c.checkCatchUp(false)
	})
}

func TestReplayWaitsForSilentPeersAndRefusesReadsMeanwhile(t *testing.T) {
	runLatestCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(t *testing.T, c *testCluster) {
		disk := c.missCommits(50)
		sourceDisk := c.cutPower(2)
		c.startNode(1, disk)
		time.Sleep(time.Minute)
		startTime := time.Now()
		_, err := c.replicas[1].handleGet(t.Context(), &shardpb.GetRequest{Version: c.log.getVersion(), Keys: []string{"a"}})
		if duration := time.Since(startTime); !errcode.Has(err, errcode.Unavailable) || duration > 0 {
			t.Errorf("the read returned error %v after %v, expected Unavailable at once", err, duration)
		}
		c.startNode(2, sourceDisk)
		c.checkCatchUp(false)
	})
}

func TestReplayContinuesAfterLossOfItsSourceAndACrash(t *testing.T) {
	runLatestCluster(t, 3, []shardSpec{newShard("", 1, 2, 3)}, func(t *testing.T, c *testCluster) {
		disk := c.missCommits(300)
		source := c.replicas[2]
		readJournalMethod.Handle(c.Environments[2].Server, func(ctx context.Context, request *shardpb.JournalRequest) (*shardpb.JournalResponse, error) {
			lifetime.Sleep(ctx, 100*time.Millisecond)
			return source.handleReadJournal(ctx, request)
		})
		thirdDisk := c.cutPower(3)
		c.startNode(1, disk)
		c.waitUntil("the replay has begun", func() bool { _, report := c.getReport(1); return report.DurableVersion > 50 })
		c.cutPower(2)
		c.startNode(1, c.cutPower(1))
		if applied := c.replicas[1].GetAppliedVersion(); applied <= 50 || applied == c.log.getVersion() {
			t.Fatalf("node 1 has restarted at version %d, expected one within the replay", applied)
		}
		c.startNode(3, thirdDisk)
		c.checkCatchUp(false)
	})
}

func TestReplicaIsReseededOnlyIfThatIsSmallerThanTheReplay(t *testing.T) {
	for name, test := range map[string]struct {
		keyCount                 int
		hasPin, expectsReseeding bool
	}{"overwrites": {1, false, true}, "pinned overwrites": {1, true, false}, "new keys": {500, false, false}} {
		t.Run(name, func(t *testing.T) {
			runLatestCluster(t, 2, []shardSpec{newShard("", 1, 2)}, func(_ *testing.T, c *testCluster) {
				disk := c.missCommits(0)
				for index := range 500 {
					c.put(fmt.Sprint("key", index%test.keyCount), strings.Repeat("d", 100))
				}
				version := c.fillAndTruncate(0)
				c.updateWatermarks(func(marks *topologypb.Watermarks) {
					if marks.ReadFloor = version; test.hasPin {
						marks.Pins = []*topologypb.Pin{{Version: 21, Range: topology.EncodeRange(keyspace.FullRange)}}
					}
				})
				c.startNode(1, disk)
				c.checkCatchUp(test.expectsReseeding)
			})
		})
	}
}

func TestReplayReadsALargeCommitOnlyWhenItIsTheNext(t *testing.T) {
	runLatestCluster(t, 3, []shardSpec{newShard("", 1, 2), newShard("m", 1, 3)}, func(t *testing.T, c *testCluster) {
		disk := c.missCommits(0)
		const largeBytes = 1 << 16
		for _, key := range []string{"a", "z", "z", "a", "z"} {
			c.put(key, strings.Repeat("d", largeBytes))
		}
		c.fillAndTruncate(0)
		c.startNode(1, disk)
		target := c.replicas[1]
		for _, id := range []topology.NodeID{2, 3} {
			source := c.replicas[id]
			readJournalMethod.Handle(c.Environments[id].Server, func(ctx context.Context, request *shardpb.JournalRequest) (*shardpb.JournalResponse, error) {
				response, err := source.handleReadJournal(ctx, request)
				if applied := target.GetAppliedVersion(); len(response.GetCommits()) > largeBytes && response.Through != applied+1 {
					t.Errorf("commit %d is read at applied version %d", response.Through, applied)
				}
				return response, err
			})
		}
		c.checkCatchUp(false)
	})
}

func TestReplicaFarBehindTheFeedPrefersItsPeers(t *testing.T) {
	for name, testCase := range map[string]struct{ isObserved, hasPeer bool }{
		"replay":                       {true, true},
		"no observed position":         {false, true},
		"no peer with the same ranges": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			runLatestCluster(t, 3, []shardSpec{newShard("", 1, 2), newShard("c", 3)}, func(t *testing.T, c *testCluster) {
				c.options.MaxFeedBacklog, c.options.TransferPageBytes = 40, 1<<20
				c.fillAndTruncate(20)
				disk := c.cutPower(1)
				version := c.commitRandomly(100)
				c.waitUntilConverged()
				c.updateWatermarks(func(watermarks *topologypb.Watermarks) { watermarks.Version = version })
				c.RestartNode(1, disk)
				if testCase.isObserved {
					c.Environments[1].View.Observed.Observe(topology.CommitPosition{Version: version})
				}
				if !testCase.hasPeer {
					c.cutPower(2)
				}
				c.openReplica(1)
				c.checkCatchUp(false)
				if replayedBytes := testutil.ToFloat64(c.replicas[1].metrics.replayedBytes); replayedBytes > 0 != (testCase.isObserved && testCase.hasPeer) {
					t.Errorf("node 1 has replayed %v bytes from its peers", replayedBytes)
				}
			})
		})
	}
}
