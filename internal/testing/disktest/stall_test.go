package disktest

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const stallDuration = 30 * time.Second

// While one disk stalls, commits and reads go on through every node, that one too. Each node of
// these clusters is a holder and a replica.
func TestStalledDisk(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		nodeCount int
		isLeader  bool
	}{{3, true}, {3, false}, {5, true}} {
		t.Run(fmt.Sprintf("nodes=%d,leader=%t", test.nodeCount, test.isLeader), func(t *testing.T) {
			runScenario(t, scenario.Options{NodeCount: test.nodeCount, Seed: 7}, func(t *testing.T, f *fixture) {
				victim := f.Cluster.FindLeader()
				if !test.isLeader {
					victim = f.ListNodesExcept(victim)[0]
				}
				victimClient, otherClient := f.ConnectClient(victim), f.ConnectClient(f.ListNodesExcept(victim)...)
				objects := f.putObjects(otherClient, 8, noteBytes)
				f.Cluster.GetDisk(victim).Stall(stallDuration)
				stallEnd := time.Now().Add(stallDuration)
				f.recordEvent("stall the disk of node %d", victim)

				f.probeServiceFor(stallDuration/3, otherClient)
				if f.Cluster.FindLeader() == victim {
					t.Errorf("node %d leads with a stalled disk", victim)
				}
				f.requireObjects(victimClient, objects)
				f.probeServiceFor(stallDuration/3, victimClient)
				if time.Now().After(stallEnd) {
					t.Error("the probes returned only after the stall")
				}
				f.probeServiceFor(time.Until(stallEnd)+2*time.Second, otherClient)
			})
		})
	}
}

// A read that enters the disk at the start of a stall is answered by another holder, although its
// client knows only the stalled node.
func TestReadThatBeginsWithAStallUsesAnotherNode(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 18}, func(t *testing.T, f *fixture) {
		victim := f.ListNodesExcept(f.Cluster.FindLeader())[0]
		object := f.putObjects(f.ConnectClient(victim), 1, noteBytes)[0]
		time.Sleep(time.Second)
		f.Cluster.GetDisk(victim).Stall(stallDuration)
		stallEnd := time.Now().Add(stallDuration)
		// Unlike the Go client, HTTP neither hedges nor retries.
		dial := f.Cluster.Network.NewDialer(testcluster.ClientAddress)
		client := http.Client{Timeout: 2 * time.Second, Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		}}
		defer client.CloseIdleConnections()
		if response, err := client.Get("http://" + f.Cluster.GetAddress(victim) + "/v1/objects/" + object.put.Key); err != nil {
			t.Error(err)
		} else if body, err := io.ReadAll(response.Body); errors.Join(err, response.Body.Close()) != nil || len(body) != noteBytes {
			t.Errorf("got status %d and %d bytes with error %v, expected %d bytes", response.StatusCode, len(body), err, noteBytes)
		}
		time.Sleep(time.Until(stallEnd))
	})
}

// A node stops at a failed sync and never syncs again. The data of that sync is then lost, so an
// acknowledgement of it would break the history, on one node for certain.
func TestFailedSync(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{1, 3} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			var failures chan error
			options := scenario.Options{NodeCount: nodeCount, Seed: 8, OnNodeFailure: func(_ int, err error) { failures <- err }}
			runScenario(t, options, func(t *testing.T, f *fixture) {
				failures = make(chan error, nodeCount)
				for _, prefix := range []string{"voter/log/log", "voter/log/metadata", "voter/state", "blob/batches", packDirectory, "shard/journal", "shard/store"} {
					victim := f.Cluster.FindLeader()
					f.Cluster.GetDisk(victim).FailNextSync(prefix)
					f.recordEvent("fail a sync under %s on node %d", prefix, victim)
					select {
					case err := <-failures:
						if !errors.Is(err, syscall.EIO) {
							t.Fatalf("the node stopped with %v, expected the error of the sync", err)
						}
					case <-time.After(2 * time.Minute):
						t.Fatalf("node %d has not stopped", victim)
					}
					if nodeCount > 1 {
						f.probeService(f.ConnectClient(f.ListNodesExcept(victim)...))
					}
					f.Cluster.Stop(victim)
					if count := f.Cluster.GetDisk(victim).CountSyncsAfterFailure(); count > 0 {
						t.Errorf("the node began %d syncs after the failed one", count)
					}
					f.Cluster.CutPower(false, victim)
					f.RestartNodes(victim)
					f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
				}
			})
		})
	}
}

// A read right after a commit, through a node whose cut link keeps its replica exactly one version
// behind, sees that commit. The random load rarely reads the key of the newest version.
func TestReadWaitsForLaggingReplica(t *testing.T) {
	runScenario(t, scenario.Options{NodeCount: 3, Seed: 17}, func(_ *testing.T, f *fixture) {
		f.Load.StopWorkers()
		leader := f.Cluster.FindLeader()
		followers := f.ListNodesExcept(leader)
		writer, reader := f.ConnectClient(followers[0]), f.ConnectClient(followers[1])
		// The writer's bundles reach the reader's node only through the leader, after the decision.
		f.Cluster.SetBlocked(followers[0], followers[1], true)
		for range 50 {
			f.requireObjects(reader, f.putObjects(writer, 1, 1))
		}
		f.Cluster.Heal()
	})
}
