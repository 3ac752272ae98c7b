package faulttest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

func TestPausedLeaderInSimulation(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			runScenario(t, nodeCount, 6, func(_ *testing.T, f *fixture) { checkPausedLeaders(f.Recording, f.Cluster) })
		})
	}
}

// Only a real process can be suspended with its timers, so that it resumes as the leader.
func TestPausedLeaderProcess(t *testing.T) {
	cluster := startProcesses(t, 3)
	r := scenario.StartRecording(t, chaos.Options{Config: cluster.GetClientConfig(), WorkerCount: scenario.WorkerCount, Seed: 6, ThinkTime: scenario.ThinkTime})
	checkPausedLeaders(r, cluster)
	r.CheckHistory()
}

// checkPausedLeaders pauses the leader until its successor has overwritten a key. When it resumes, a
// read and a commit are waiting for it. The read must get the new value or a refusal, and the
// commit, which depends on the old value, must not succeed. In every second round the old leader is
// cut off from the other nodes, so it cannot learn of its successor.
func checkPausedLeaders(r *scenario.Recording, cluster chaos.Cluster) {
	const roundCount = 4
	t := r.T
	for round := range roundCount {
		key := r.GenerateID()
		oldVersion := r.CommitPut(r.ConnectClient(), chaos.RecoveryTimeout, chaos.NewPut(key, []byte("old")))
		leader := findLeader(r, cluster)
		leaderClient, otherClient := r.ConnectClient(leader), r.ConnectClient(r.ListNodesExcept(leader)...)
		setCutOff := func(isBlocked bool) {
			for _, other := range r.ListNodesExcept(leader) {
				cluster.SetBlocked(other, leader, isBlocked)
				cluster.SetBlocked(leader, other, isBlocked)
			}
		}
		r.RequireObject(leaderClient, chaos.RecoveryTimeout, chaos.NewPut(key, []byte("old")), oldVersion)
		if err := cluster.SetPaused(leader, true); err != nil {
			t.Fatal(err)
		}
		setCutOff(round%2 == 0)
		r.Load.RecordEvent(fmt.Sprintf("pause node %d", leader))
		newVersion := r.CommitPut(otherClient, chaos.RecoveryTimeout, chaos.NewPut(key, []byte("new")))

		ctx, cancel := context.WithTimeout(t.Context(), refusalTimeout)
		staleRequest := &chaos.Request{
			ID: r.GenerateID(), Snapshot: oldVersion, Dependencies: []history.Query{{Key: key}}, Writes: []chaos.Write{chaos.NewPut(key, []byte("stale"))},
		}
		var requests sync.WaitGroup
		requests.Go(func() {
			if read := leaderClient.Read(ctx, history.Query{Key: key}); read.Error == "" && read.Snapshot < newVersion {
				t.Errorf("the resumed leader read %v at version %d, expected at least version %d", read.Reads[0].Objects, read.Snapshot, newVersion)
			}
		})
		requests.Go(func() {
			if commit := r.Load.SendRequest(ctx, r.Config.Endpoints[leader], staleRequest); commit.IsCommitted() {
				t.Errorf("the resumed leader reported %v for a transaction that read the old value", commit.Outcome)
			}
		})
		// The delay lets the requests reach the node's sockets. The test is valid if they arrive later.
		time.Sleep(50 * time.Millisecond)
		if err := cluster.SetPaused(leader, false); err != nil {
			t.Error(err)
		}
		requests.Wait()
		cancel()
		setCutOff(false)
		r.RequireObject(leaderClient, chaos.RecoveryTimeout, chaos.NewPut(key, []byte("new")), newVersion)
	}
}

func findLeader(r *scenario.Recording, cluster chaos.Cluster) int {
	r.T.Helper()
	client, err := quire.Connect(r.T.Context(), r.Config)
	if err != nil {
		r.T.Fatal(err)
	}
	defer client.Close()
	status, err := client.GetClusterStatus(r.T.Context())
	if err != nil {
		r.T.Fatal(err)
	}
	return chaos.GetLeaderIndex(cluster, status)
}
