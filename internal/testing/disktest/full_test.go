package disktest

import (
	"fmt"
	"path"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	diskBytes   = 96 << 20
	objectBytes = 256 << 10
)

// requireNoSpace requires that puts of every kind come to fail with no_space within a few heartbeats.
func (f *fixture) requireNoSpace(client *chaos.Client) {
	f.T.Helper()
	time.Sleep(2 * time.Second)
	for _, size := range []int{1, noteBytes, objectBytes} {
		put := chaos.NewPut(f.GenerateID(), f.GenerateBody(size))
		if commit := client.Begin("", 0).Commit(f.T.Context(), put); commit.Error != history.ErrorNoSpace {
			f.T.Fatalf("a put of %d bytes has outcome %v and error %q (%s), expected no_space", size, commit.Outcome, commit.Error, commit.Message)
		}
	}
}

// One disk that another program keeps full to the last byte stops nothing, also across a restart.
func TestOneDiskFull(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			runScenario(t, scenario.Options{NodeCount: nodeCount, Seed: 9, DiskBytes: diskBytes}, func(t *testing.T, f *fixture) {
				victim := f.Cluster.FindLeader()
				client, victimClient := f.ConnectClient(), f.ConnectClient(victim)
				objects := f.putObjects(client, 8, noteBytes)
				// The first round leaves the node its ballast, and the later ones take that space too.
				for round := range 3 {
					f.Cluster.GetDisk(victim).Fill(0)
					f.recordEvent("fill the disk of node %d", victim)
					f.probeServiceFor(4*time.Second, client)
					f.requireObjects(victimClient, objects)
					if round == 0 {
						_ = f.Cluster.Kill(victim)
						f.RestartNodes(victim)
						f.probeServiceFor(2*time.Second, victimClient)
					}
				}
				if f.Cluster.FindLeader() == victim {
					t.Errorf("node %d leads with a disk that takes no write", victim)
				}
				_ = f.Cluster.Kill(victim)
				f.Cluster.GetDisk(victim).Fill(0)
				f.RestartNodes(victim)
				f.probeServiceFor(4*time.Second, client)
				f.Cluster.GetDisk(victim).Unfill()
			})
		})
	}
}

// Clients fill every disk. Puts then fail, reads and deletes work, and deleting a fifth of the objects
// is enough for puts to work again.
func TestAllDisksFilledByPuts(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 10, DiskBytes: diskBytes / 2}, func(t *testing.T, f *fixture) {
		client := f.ConnectClient()
		var objects []storedObject
		// Reclamation frees space for a while, so the disks count as full after a quiet period.
		for lastCommit := time.Now(); time.Since(lastCommit) < 2*scenario.ReadWindow; {
			put := chaos.NewPut(f.GenerateID(), f.GenerateBody(objectBytes))
			switch commit := client.Begin("", 0).Commit(t.Context(), put); {
			case commit.IsCommitted():
				objects, lastCommit = append(objects, storedObject{put, commit.Outcome.Version}), time.Now()
			case commit.Error == history.ErrorNoSpace:
				f.Load.StopWorkers()
				time.Sleep(time.Second)
			default:
				t.Fatalf("a put has outcome %v and error %q (%s), expected no_space", commit.Outcome, commit.Error, commit.Message)
			}
		}
		f.recordEvent("the disks are full with %d objects", len(objects))
		var kept []storedObject
		for index, object := range objects {
			if index%5 == 0 {
				f.deleteObjects(client, objects[index:index+1])
			} else {
				kept = append(kept, object)
			}
		}
		for range len(objects) / 10 {
			f.CommitPut(client, collectionTimeout, chaos.NewPut(f.GenerateID(), f.GenerateBody(objectBytes)))
		}
		f.requireObjects(client, kept)
	})
}

// Another program fills every disk to the last byte, and every node restarts. Reads and deletes work
// from the ballast, and the space that they free restores puts.
func TestAllDisksFilledByAnotherProgram(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 11, DiskBytes: diskBytes}, func(_ *testing.T, f *fixture) {
		client, nodes := f.ConnectClient(), f.ListNodesExcept()
		objects := f.putObjects(client, 80, objectBytes)
		_ = f.Cluster.Kill(nodes...)
		for _, index := range nodes {
			f.Cluster.GetDisk(index).Fill(0)
		}
		f.RestartNodes(nodes...)
		f.recordEvent("fill all disks and restart all nodes")
		f.requireObjects(client, objects)
		f.requireNoSpace(client)
		f.deleteObjects(client, objects[8:])
		// The load keeps pinning versions from before the deletes.
		f.Load.StopWorkers()
		f.CommitPut(client, collectionTimeout, chaos.NewPut(f.GenerateID(), f.GenerateBody(objectBytes)))
		f.requireObjects(client, objects[:8])
		for _, index := range nodes {
			f.Cluster.GetDisk(index).Unfill()
		}
	})
}

// When the logs have used up even the reserve, deletes are refused too, and nothing crashes.
func TestExhaustedDisksRefuseEveryCommit(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 12, DiskBytes: diskBytes}, func(t *testing.T, f *fixture) {
		client := f.ConnectClient()
		objects := f.putObjects(client, 4, noteBytes)
		// The second round stands for logs that have used up the ballast.
		for round := range 2 {
			for _, index := range f.ListNodesExcept() {
				if round == 1 {
					if err := f.Cluster.GetFS(index).Remove(path.Join(testcluster.DataDirectory, disk.BallastFileName)); err != nil {
						t.Fatal(err)
					}
				}
				f.Cluster.GetDisk(index).Fill(400 << 10)
			}
			f.requireNoSpace(client)
		}
		removal := chaos.Write{Write: history.Write{Kind: history.WriteDelete, Key: objects[0].put.Key}}
		if commit := client.Begin("", 0).Commit(t.Context(), removal); commit.Error != history.ErrorNoSpace {
			t.Errorf("a delete has outcome %v and error %q, expected no_space", commit.Outcome, commit.Error)
		}
		f.requireObjects(client, objects)
		for _, index := range f.ListNodesExcept() {
			f.Cluster.GetDisk(index).Unfill()
		}
		f.probeService(client)
	})
}
