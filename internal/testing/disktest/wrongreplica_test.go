package disktest

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"path"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/changejournal"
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
