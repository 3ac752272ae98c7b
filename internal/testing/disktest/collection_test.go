package disktest

import (
	"bytes"
	"io"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

// slowReader supplies 64 KiB per delay.
type slowReader struct {
	source io.Reader
	delay  time.Duration
}

func (r slowReader) Read(buffer []byte) (int, error) {
	time.Sleep(r.delay)
	return r.source.Read(buffer[:min(len(buffer), 64<<10)])
}

// An upload keeps its chunks through any number of collections, until its client releases it. After
// that its commit is refused.
func TestCollectionDuringUpload(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 1}, func(t *testing.T, f *fixture) {
		client := f.ConnectClient()
		body := f.GenerateBody(2*keyspace.MaxChunkBytes + noteBytes)
		slow := chaos.NewPut(f.GenerateID(), body)
		cycleCount := f.sumOverCluster(cyclesMetric)
		upload, operation := client.UploadFrom(t.Context(), &slow, slowReader{bytes.NewReader(body), 200 * time.Millisecond})
		if upload == nil || f.sumOverCluster(cyclesMetric) == cycleCount {
			t.Fatalf("the slow upload has error %q, and expected a collection meanwhile", operation.Message)
		}
		f.waitForCollections()
		objects := []storedObject{{slow, f.CommitPut(client, scenario.FailoverTimeout, slow)}}
		upload.Release()

		// The releases range from well before the lease ends to well after a sweep.
		refusedCount := 0
		var commits sync.WaitGroup
		var mutex sync.Mutex
		for delay := time.Duration(0); delay < 3*scenario.UploadLease; delay += 500 * time.Millisecond {
			body := f.GenerateBody(noteBytes)
			put := chaos.NewPut(f.GenerateID(), body)
			if upload, operation = client.UploadFrom(t.Context(), &put, bytes.NewReader(body)); upload == nil {
				t.Fatalf("upload: %s", operation.Message)
			}
			upload.Release()
			commits.Go(func() {
				time.Sleep(delay)
				commit := client.Begin("", 0).Commit(t.Context(), put)
				mutex.Lock()
				defer mutex.Unlock()
				if commit.IsCommitted() {
					objects = append(objects, storedObject{put, commit.Outcome.Version})
				} else {
					refusedCount++
				}
			})
		}
		if commits.Wait(); refusedCount == 0 || len(objects) == 1 {
			t.Errorf("%d released uploads were committed and %d refused, expected both", len(objects)-1, refusedCount)
		}
		f.waitForCollections()
		f.requireObjects(client, objects)
	})
}

// Objects that move between the ends of the key space survive cycles whose shards are scanned at
// different times.
func TestCollectionDuringMoves(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 5, Seed: 2}, func(t *testing.T, f *fixture) {
		const delayedDuration = 1500 * time.Millisecond
		leader := f.Cluster.FindLeader()
		client, followers := f.ConnectClient(leader), f.ListNodesExcept(leader)
		objects := f.putObjects(client, 8, noteBytes)
		cycleCount := f.sumOverCluster(cyclesMetric)
		for round := range 20 {
			// The paused node scans its shards last.
			paused := followers[round%len(followers)]
			_ = f.Cluster.SetPaused(paused, true)
			for deadline, index := time.Now().Add(delayedDuration), 0; time.Now().Before(deadline); index++ {
				object := &objects[index%len(objects)]
				destination := "!" + f.GenerateID()
				if object.put.Key[0] == '!' {
					destination = "~" + f.GenerateID()
				}
				move := chaos.Write{Write: history.Write{Kind: history.WriteMove, Key: object.put.Key, Destination: destination}}
				object.version, object.put.Key = f.CommitPut(client, scenario.FailoverTimeout, move), destination
			}
			_ = f.Cluster.SetPaused(paused, false)
			time.Sleep(200 * time.Millisecond)
		}
		if count := f.sumOverCluster(cyclesMetric) - cycleCount; count < 2 {
			t.Errorf("%v cycles ran during the moves, expected at least 2", count)
		}
		f.waitForCollections()
		f.requireObjects(client, objects)
	})
}

// While a shard has no reachable replica, cycles fail and delete nothing.
func TestCollectionWithShardUnreachable(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 12, Seed: 3}, func(t *testing.T, f *fixture) {
		client := f.ConnectClient()
		objects := f.putObjects(client, 26, noteBytes)
		status, err := f.Cluster.Connect().GetClusterStatus(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		var victims []int
		for _, node := range status.Nodes {
			if slices.Contains(node.Roles, "shard") && !slices.Contains(node.Roles, "voter") && len(victims) < 5 {
				victims = append(victims, slices.Index(f.Config.Endpoints, node.Endpoint))
			}
		}
		f.waitForCollections()
		// The next cycle begins before the leader notices the silence, and loses its scans midway.
		for _, victim := range victims {
			_ = f.Cluster.SetPaused(victim, true)
		}
		f.recordEvent("pause nodes %v", victims)
		survivors := f.ListNodesExcept(victims...)
		failedCount := f.SumMetric(failedCyclesMetric, survivors...)
		waitForFailures := func(count float64) {
			f.WaitUntil("cycles have failed", collectionTimeout, func() bool { return f.SumMetric(failedCyclesMetric, survivors...) >= failedCount+count })
		}
		waitForFailures(1)
		sweptCount := f.SumMetric(sweptMetric, survivors...)
		waitForFailures(3)
		if count := f.SumMetric(sweptMetric, survivors...) - sweptCount; count > 0 {
			t.Errorf("%v chunks were swept while a shard was unreachable", count)
		}
		for _, victim := range victims {
			_ = f.Cluster.SetPaused(victim, false)
		}
		f.WaitUntil("chunks are swept again", 2*collectionTimeout, func() bool { return f.SumMetric(sweptMetric, survivors...) > sweptCount })
		f.requireObjects(client, objects)
	})
}

// A pinned snapshot keeps the bodies of deleted objects, and their space returns when it is closed.
func TestCollectionKeepsPinnedChunks(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 4}, func(t *testing.T, f *fixture) {
		client := f.ConnectClient()
		objects := f.putObjects(client, 8, noteBytes)
		snapshot := client.OpenSnapshot(t.Context(), 0)
		if snapshot == nil {
			t.Fatal("no snapshot was opened")
		}
		f.deleteObjects(client, objects)
		f.waitForCollections()
		for _, object := range objects {
			read := client.ReadSnapshot(t.Context(), snapshot, history.Query{Key: object.put.Key, WithBody: true})
			if read.Error != "" || read.Reads[0].BodyHash != object.put.Hash {
				t.Errorf("the pinned body of %q is lost: %v %s", object.put.Key, read.Reads, read.Message)
			}
		}
		// Without the load, only the end of the pin can cause the next cycle.
		f.Load.StopWorkers()
		time.Sleep(collectionTimeout)
		sweptCount := f.sumOverCluster(sweptMetric)
		if err := snapshot.Close(); err != nil {
			t.Fatal(err)
		}
		f.WaitUntil("the unpinned chunks are swept", scenario.ReadWindow, func() bool {
			return f.sumOverCluster(sweptMetric) >= sweptCount+float64(len(objects)*f.Cluster.GetNodeCount())
		})
	})
}

// After half of the objects are deleted their space returns, also on a node that was down meanwhile.
// Moves and rewrites of a manifest then cause no scan.
func TestDeletedObjectsFreeTheirSpace(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 5}, func(t *testing.T, f *fixture) {
		const objectCount, objectBytes = 100, 200 << 10
		client := f.ConnectClient()
		objects := f.putObjects(client, objectCount, objectBytes)
		f.Load.StopWorkers()
		time.Sleep(collectionTimeout)
		bytesBefore := f.measureBytes(packDirectory)

		follower := f.ListNodesExcept(f.Cluster.FindLeader())[0]
		f.Cluster.Stop(follower)
		var kept []storedObject
		for index := 0; index < objectCount; index += 2 {
			f.deleteObjects(client, objects[index:index+1])
			kept = append(kept, objects[index+1])
		}
		time.Sleep(2 * scenario.ReadWindow)
		f.RestartNodes(follower)
		deletedBytes := int64(f.Cluster.GetNodeCount() * objectCount / 2 * objectBytes)
		// Compaction leaves up to a tenth of a pack unused.
		f.WaitUntil("the space of the deleted objects is free", collectionTimeout, func() bool {
			return f.measureBytes(packDirectory) <= bytesBefore-deletedBytes*88/100
		})
		f.requireObjects(client, kept)

		time.Sleep(collectionTimeout)
		scannedCount, manifestKey := f.sumOverCluster(scannedMetric), f.GenerateID()
		for index := range kept {
			transaction, destination := client.Begin("", 0), f.GenerateID()
			transaction.Read(t.Context(), history.Query{Key: manifestKey})
			move := chaos.Write{Write: history.Write{Kind: history.WriteMove, Key: kept[index].put.Key, Destination: destination}}
			if commit := transaction.Commit(t.Context(), move, chaos.NewPut(manifestKey, f.GenerateBody(noteBytes))); !commit.IsCommitted() {
				t.Fatalf("the move has outcome %v and error %q", commit.Outcome, commit.Message)
			}
			time.Sleep(time.Second)
		}
		if count := f.sumOverCluster(scannedMetric) - scannedCount; count > 0 {
			t.Errorf("moves and manifests caused a scan of %v descriptors", count)
		}
	})
}
