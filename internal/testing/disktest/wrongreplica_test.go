package disktest

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// plantMissingCommits makes the replica of a stopped node count as complete through version without further commits.
func (f *fixture) plantMissingCommits(index int, version keyspace.Version, isEmpty bool) {
	f.T.Helper()
	fs, directory := f.Cluster.GetFS(index), path.Join(testcluster.DataDirectory, "shard")
	if isEmpty {
		if err := fs.RemoveAll(directory); err != nil {
			f.T.Fatal(err)
		}
	}
	journal, err := changejournal.Open(changejournal.Config{FS: fs, Directory: path.Join(directory, "journal"), Logger: slog.New(slog.DiscardHandler)}, math.MaxUint64, nil)
	if err == nil && isEmpty {
		err = journal.Restart(keyspace.InitialVersion)
	}
	if err == nil {
		block := changejournal.Block{After: journal.GetThrough(), Through: version, Ranges: keyspace.RangeSet{keyspace.FullRange}}
		err = errors.Join(journal.Append(block), journal.Close())
	}
	if err != nil {
		f.T.Fatal(err)
	}
}

// A replica that is empty or lacks commits, and does not know it, makes the collector delete no body.
func TestCollectionWithOneWrongReplica(t *testing.T) {
	for _, isEmpty := range []bool{true, false} {
		t.Run(fmt.Sprintf("isEmpty=%t", isEmpty), func(t *testing.T) {
			runScenario(t, scenario.Options{NodeCount: 3, Seed: 6}, func(t *testing.T, f *fixture) {
				const victim = 0
				f.Load.StopWorkers()
				f.Cluster.Stop(victim)
				client := f.ConnectClient(1)
				objects := f.putObjects(client, 8, noteBytes)
				garbage := f.putObjects(client, 1, noteBytes)
				f.plantMissingCommits(victim, garbage[0].version, isEmpty)
				// The first cycle repairs the replica, so the leases must have ended before it.
				time.Sleep(3 * scenario.UploadLease)
				_ = f.Cluster.Restart(victim)
				f.Cluster.WaitUntilHealthy(scenario.FailoverTimeout)
				f.deleteObjects(client, garbage)
				time.Sleep(collectionTimeout)
				if count := f.SumMetric(sweptMetric, 1); count == 0 {
					t.Error("no chunk was swept, expected that of the deleted object")
				}
				if f.Cluster.GetLog(victim).CountText("lacks keys") == 0 {
					t.Error("no cycle used the scan of the wrong replica")
				}
				f.Cluster.WipeDisk(victim)
				f.requireObjects(client, objects)
				_ = f.Cluster.Restart(victim)
			})
		})
	}
}

// The next collection finds a replica that wrongly counts as complete, which then copies its ranges and the retentions.
func TestReplicaThatLacksKeysIsCopiedAgain(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 6}, func(_ *testing.T, f *fixture) {
		const victim = 0
		f.Load.StopWorkers()
		f.Cluster.Stop(victim)
		client := f.ConnectClient(1)
		objects := f.putObjects(client, 8, noteBytes)
		f.plantMissingCommits(victim, objects[len(objects)-1].version, true)
		_ = f.Cluster.Restart(victim)
		f.WaitUntil("the replica is reported", 2*collectionTimeout, func() bool { return f.Cluster.GetLog(victim).CountText("lacks keys") > 0 })
		f.Cluster.WaitUntilHealthy(collectionTimeout)
		f.requireObjects(f.ConnectClient(victim), objects)
	})
}

// startTwoWrongReplicas empties the replicas of nodes 0 and 1, and waits until a collection has compared them with that of node 2.
func (f *fixture) startTwoWrongReplicas() []storedObject {
	f.Load.StopWorkers()
	objects := f.putObjects(f.ConnectClient(2), 8, noteBytes)
	// The leases end and the feed drops these commits, so that only a copy from node 2 can restore the objects.
	time.Sleep(collectionTimeout)
	for index := range 3 {
		f.Cluster.Stop(index)
	}
	for index := range 3 {
		if index < 2 {
			f.plantMissingCommits(index, objects[len(objects)-1].version, true)
		}
		_ = f.Cluster.Restart(index)
	}
	f.Cluster.WaitForStatus(2*collectionTimeout, hasDifferenceProblem)
	return objects
}

func hasDifferenceProblem(status *quire.ClusterStatus) bool {
	return slices.ContainsFunc(status.Problems, func(problem string) bool { return strings.Contains(problem, "different objects") })
}

// replaceWrongReplica follows the remedy in the status. The collector then repairs the other wrong replica.
func (f *fixture) replaceWrongReplica(index int) {
	f.Cluster.WipeDisk(index)
	_ = f.Cluster.Restart(index)
	time.Sleep(collectionTimeout)
	f.Cluster.WaitUntilHealthy(collectionTimeout)
}

// A recorded difference outlasts the leader and a power loss, and prevents sweeps while the correct replica is down.
func TestNoSweepWithTheMarksOfTwoWrongReplicas(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 6}, func(t *testing.T, f *fixture) {
		objects := f.startTwoWrongReplicas()
		f.Cluster.CutPower(false, 0, 1, 2)
		for index := range 3 {
			_ = f.Cluster.Restart(index)
		}
		// The election needs node 2. The first cycle of the new leader starts after a pause.
		f.Cluster.WaitForStatus(collectionTimeout, func(status *quire.ClusterStatus) bool { return status.Leader != 0 })
		f.Cluster.Stop(2)
		time.Sleep(collectionTimeout)
		if count := f.SumMetric(sweptMetric, 0) + f.SumMetric(sweptMetric, 1); count != 0 {
			t.Fatalf("%v chunks were swept while the correct replica was down, expected 0", count)
		}
		f.Cluster.WaitForStatus(collectionTimeout, hasDifferenceProblem)
		_ = f.Cluster.Restart(2)
		time.Sleep(collectionTimeout)
		f.replaceWrongReplica(0)
		f.requireObjects(f.ConnectClient(0), objects)
	})
}

// The remedy in the status keeps a leader, and the sweeps resume once all replicas are equal.
func TestReplacementOfOneNodeRepairsTwoWrongReplicas(t *testing.T) {
	for replacedIndex := range 2 {
		t.Run(fmt.Sprintf("replacedIndex=%d", replacedIndex), func(t *testing.T) {
			runScenario(t, scenario.Options{NodeCount: 3, Seed: 6}, func(_ *testing.T, f *fixture) {
				objects := f.startTwoWrongReplicas()
				f.replaceWrongReplica(replacedIndex)
				for index := range 3 {
					f.requireObjects(f.ConnectClient(index), objects)
				}
				sweptCount := f.SumMetric(sweptMetric, 2)
				f.deleteObjects(f.ConnectClient(2), objects)
				f.WaitUntil("a chunk is swept", collectionTimeout, func() bool { return f.SumMetric(sweptMetric, 2) > sweptCount })
			})
		})
	}
}

// Replicas that are recorded as lacking keys answer no reads while the correct one is a member.
func TestWrongReplicasRefuseReads(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 6}, func(t *testing.T, f *fixture) {
		objects := f.startTwoWrongReplicas()
		for index := range 3 {
			f.requireObjects(f.ConnectClient(index), objects)
		}
		f.Cluster.WaitForStatus(collectionTimeout, func(status *quire.ClusterStatus) bool { return status.ToleratedFailures == 0 })
		f.Cluster.Stop(2)
		time.Sleep(collectionTimeout)
		if _, err := f.Cluster.Connect(0, 1).Stat(t.Context(), objects[0].put.Key); !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("a read without the correct replica returned %v, expected unavailable", err)
		}
		_ = f.Cluster.Restart(2)
		time.Sleep(collectionTimeout)
		f.replaceWrongReplica(0)
	})
}

// The correct replica has no peer to copy from, so the log must keep the commits that it misses after read errors.
func TestOnlyCorrectReplicaCatchesUpAfterReadErrors(t *testing.T) {
	for _, isQuarantined := range []bool{true, false} {
		t.Run(fmt.Sprintf("isQuarantined=%t", isQuarantined), func(t *testing.T) {
			options := scenario.Options{NodeCount: 3, Seed: 6}
			devices := addDevices(&options)
			runScenario(t, options, func(_ *testing.T, f *fixture) {
				objects, client := f.startTwoWrongReplicas(), f.ConnectClient(0)
				if isQuarantined {
					f.Cluster.Stop(2)
					failReads(devices[2:], "shard/store", func() { _ = f.Cluster.Restart(2) })
				} else {
					// The restart empties the page cache. The node's last report then omits the damaged ranges.
					_ = f.Cluster.Restart(2)
					time.Sleep(time.Second)
					failReads(devices[2:], "shard/store", func() {
						objects = append(objects, f.putObjects(client, 2, noteBytes)...)
						f.WaitUntil("the store is damaged", collectionTimeout, func() bool { return f.Cluster.GetLog(2).CountText("shard store is damaged") > 0 })
						time.Sleep(3 * time.Second)
						f.Cluster.CutPower(false, 2)
					})
				}
				time.Sleep(collectionTimeout)
				objects = append(objects, f.putObjects(client, 2, noteBytes)...)
				time.Sleep(collectionTimeout)
				_ = f.Cluster.Restart(2)
				f.requireObjects(client, objects)
				// The replacement needs the vote of node 2, which may still be dormant.
				time.Sleep(collectionTimeout)
				f.replaceWrongReplica(0)
			})
		})
	}
}

// The digests do not show whether two replicas lack puts or the third lacks deletes, so no replica is reset.
func TestKnownIssueTwoEqualWrongReplicasAreNotRepaired(t *testing.T) {
	knownissue.ExpectFailure(t, "no wrong replica was reset")
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 6}, func(t *testing.T, f *fixture) {
		f.startTwoWrongReplicas()
		time.Sleep(collectionTimeout)
		if f.Cluster.GetLog(0).CountText("lacks keys")+f.Cluster.GetLog(1).CountText("lacks keys") == 0 {
			t.Fatalf("no wrong replica was reset within %v", collectionTimeout)
		}
		f.Cluster.WaitUntilHealthy(collectionTimeout)
	})
}
