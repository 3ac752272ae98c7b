package healtest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/chaos"
)

// startPlainClients rewrites and reads keys with the client's default settings, and fails the test on
// any error. The returned function stops that, and returns the longest duration of a request.
func startPlainClients(t *testing.T, client *quire.Client, count int, interval time.Duration, getKey func(client, round int) string) (stop func() time.Duration) {
	var mutex sync.Mutex
	var slowest time.Duration
	clients := lifetime.NewGroup()
	t.Cleanup(clients.Stop)
	for index := range count {
		clients.Start(func(ctx context.Context) {
			for round := 0; lifetime.Sleep(ctx, interval); round++ {
				key, body, startTime := getKey(index, round), bytes.Repeat([]byte{byte(round)}, noteSize), time.Now()
				_, err := client.Put(context.Background(), key, body)
				if object, readErr := client.Get(context.Background(), key); err != nil || readErr != nil || !bytes.Equal(object.Body, body) {
					t.Errorf("key %q has a wrong body, put error %v or get error %v", key, err, readErr)
					return
				}
				mutex.Lock()
				slowest = max(slowest, time.Since(startTime))
				mutex.Unlock()
			}
		})
	}
	return func() time.Duration {
		clients.Stop()
		return slowest
	}
}

// growCluster adds nodes until there are nodeCount, and waits for the given fault tolerance.
func (f *fixture) growCluster(nodeCount, faultTolerance int) {
	f.t.Helper()
	for f.GetNodeCount() < nodeCount {
		f.AddNode()
	}
	f.waitForRedundancy(fmt.Sprintf("growing to %d nodes", nodeCount), func(status *quire.ClusterStatus) bool {
		return len(status.Nodes) == nodeCount && status.FaultTolerance == faultTolerance
	})
}

func TestGrowthFromOneNode(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 1}, func(t *testing.T, f *fixture) {
		// Right after each rise, the new fault tolerance must hold for the data of the oldest nodes.
		m := f.commitMarker(f.client, failoverTimeout, noteSize)
		for _, nodeCount := range []int{3, 5, 9} {
			f.growCluster(nodeCount, nodeCount/2)
			oldest := f.listNodes(func(index int) bool { return index < nodeCount/2 })
			f.client = f.connectClient(nodeCount - 1)
			f.destroyNodes(oldest...)
			f.requireMarker(failoverTimeout, m)
			f.replaceNodes(oldest...)
		}
		f.AddNode()
		if time.Sleep(failoverTimeout); len(f.getStatus().Nodes) != 9 {
			t.Fatal("a tenth node joined without a stated fault tolerance")
		}
		_, err := f.admin.ConfigureCluster(t.Context(), quire.ConfigureOptions{InitOptions: quire.InitOptions{FaultTolerance: new(2)}})
		f.requireNoError(err)
		f.growCluster(12, 2)
		status := f.waitUntilSettled()
		for _, member := range status.Nodes {
			if share := 3 * status.BlobGroupCount / 12; member.ShardCount == 0 || 4*member.BlobGroupCount < 3*share {
				t.Errorf("node %+v lacks its share of %d shards and %d blob groups", member, status.ShardCount, status.BlobGroupCount)
			}
		}
	})
}

func TestDrainAndRemove(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 5, prefix: "recorded/"}, func(t *testing.T, f *fixture) {
		stopClients := startPlainClients(t, f.Connect(), 2, 100*time.Millisecond, func(client, round int) string { return fmt.Sprintf("%c/%d", 'a'+round%26, client) })
		for nodeCount := 4; nodeCount >= 1; nodeCount-- {
			leader := f.FindLeader()
			f.requireNoError(chaos.DrainWithLowerTolerance(t.Context(), f.admin, f.findMember(f.getStatus(), leader).ID, nodeCount))
			f.waitForRedundancy("draining the leader", func(status *quire.ClusterStatus) bool { return f.findMember(status, leader).State == "drained" })
			f.requireNoError(f.removeNode(leader))
			f.waitForRedundancy("removing it", func(status *quire.ClusterStatus) bool {
				return len(status.Nodes) == nodeCount && status.FaultTolerance == (nodeCount-1)/2
			})
		}
		t.Logf("the slowest request took %v", stopClients())
		last := f.getStatus().Nodes[0].ID
		for _, err := range []error{f.admin.DrainNode(t.Context(), last), f.admin.RemoveNode(t.Context(), last, quire.RemoveOptions{Force: true})} {
			if !errors.Is(err, quire.ErrInvalidArgument) {
				t.Errorf("taking away the last node returned %v", err)
			}
		}
	})
}

func (f *fixture) requireRemovalRefused(index int) {
	f.t.Helper()
	if err := f.removeNode(index); !errors.Is(err, quire.ErrInvalidArgument) || !strings.Contains(err.Error(), "data would be lost") {
		f.t.Fatalf("the removal of node %d returned error %v, expected a refusal", index, err)
	}
}

func TestRemoveRefusesToLoseData(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 6, init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: time.Hour}}, func(_ *testing.T, f *fixture) {
		// Nodes 0 to 2 are the voters.
		f.CutPower(3, 4, 5)
		f.WaitForStatus(failoverTimeout, func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 3 })
		f.requireRemovalRefused(3)
		f.restartNodes(4, 5)
		f.WaitForStatus(failoverTimeout, func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 1 })
		// The restarted nodes may run on older images, until they have compared with node 3.
		f.requireRemovalRefused(3)
		f.Restart(3)
		f.WaitUntilHealthy(repairTimeout)
		f.CutPower(3)
		f.WaitForStatus(failoverTimeout, func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 1 })
		f.requireNoError(f.removeNode(3))
		f.waitForRedundancy("removing a dead node", func(status *quire.ClusterStatus) bool { return len(status.Nodes) == 5 })
		f.Restart(3) // It learns that it was removed, and stops.
	})
}

// Shards split, merge and move under transactions and listings at old versions, while the leader and
// the targets of moves die.
func TestShardsSplitAndMoveWhileLeadersDie(t *testing.T) {
	options := scenarioOptions{nodeCount: 5, prefix: "recorded/", init: quire.InitOptions{FaultTolerance: new(1), MaxShardBytes: 256 << 10, MaxIndexPartitionObjects: 800}}
	runScenario(t, options, func(t *testing.T, f *fixture) {
		const batchCount, batchSize = 24, 50
		before, killCount := f.getStatus(), 0
		for batch := range batchCount {
			_, err := f.admin.Transact(t.Context(), func(tx *quire.Tx) error {
				for index := range batchSize {
					tx.Put(fmt.Sprintf("tenant/%04d/%04d", batch, index), fmt.Appendf(nil, "batch%d", batch))
				}
				return nil
			})
			f.requireNoError(err)
			if batch == batchCount/3 {
				f.AddNode()
			}
			time.Sleep(time.Second)
			if status := f.getStatus(); status.Repair.MoveCount > 0 && status.Healthy {
				victim := []int{f.FindLeader(), f.GetNodeCount() - 1}[killCount%2]
				f.CutPower(victim)
				killCount++
				time.Sleep(time.Second)
				f.Restart(victim)
			}
		}
		status := f.waitUntilSettled()
		t.Logf("%d nodes were killed during moves; there are %d stripes and %d index partitions", killCount, status.StripeCount, status.IndexPartitionCount)
		if killCount == 0 || status.StripeCount <= before.StripeCount || status.IndexPartitionCount <= before.IndexPartitionCount {
			t.Errorf("nothing split, or no move was interrupted")
		}
		if slices.ContainsFunc(status.Nodes, func(member quire.NodeStatus) bool { return member.ShardCount == 0 || member.IndexPartitionCount == 0 }) {
			t.Errorf("a node has no shard or no index partition: %+v", status.Nodes)
		}
		listing, err := f.admin.List(t.Context(), "tenant/", quire.Recursive())
		if f.requireNoError(err); len(listing.Entries) != batchCount*batchSize {
			t.Errorf("the listing has %d objects, expected %d", len(listing.Entries), batchCount*batchSize)
		}
	})
}

// A tenant that starts in one stripe reaches every node without any load, and keeps its keys and its change journal.
func TestTenantSpreadsBySize(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 6, prefix: "recorded/", init: quire.InitOptions{FaultTolerance: new(1), JournalRetention: time.Hour}}, func(t *testing.T, f *fixture) {
		const folderCount, fileCount = 40, 50
		before := f.getStatus()
		for folder := range folderCount {
			_, err := f.admin.Transact(t.Context(), func(tx *quire.Tx) error {
				for file := range fileCount {
					tx.Put(fmt.Sprintf("tenant/%02d/%02d-%s", folder*7%folderCount, file, strings.Repeat("x", 800)), nil)
				}
				return nil
			})
			f.requireNoError(err)
			time.Sleep(100 * time.Millisecond)
		}
		f.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool {
			return status.StripeCount >= before.StripeCount+6 && status.Repair.MoveCount == 0
		})
		listing, err := f.admin.List(t.Context(), "tenant/", quire.Recursive())
		if f.requireNoError(err); len(listing.Entries) != folderCount*fileCount {
			t.Errorf("the listing has %d objects, expected %d", len(listing.Entries), folderCount*fileCount)
		}
		time.Sleep(10 * time.Second) // The first replicas release their stripes.
		eventCount := 0
		for event, err := range f.admin.Watch(t.Context(), "tenant/", quire.AfterVersion(before.Version)) {
			if f.requireNoError(err); len(event.Changes) != fileCount || !strings.HasPrefix(event.Changes[0].Key, fmt.Sprintf("tenant/%02d/", eventCount*7%folderCount)) {
				t.Fatalf("event %d has %d changes from key %.20q, expected %d in folder %d", eventCount, len(event.Changes), event.Changes[0].Key, fileCount, eventCount*7%folderCount)
			}
			if eventCount++; eventCount == folderCount {
				break
			}
		}
	})
}
