package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

// bodySizes selects an inline body, a body by reference and an upload of two chunks.
var bodySizes = []int{32, 2000, keyspace.MaxChunkBytes + 1000}

// Every acknowledged commit keeps its version and bytes when power fails at its acknowledgement.
func TestPowerLossAtAcknowledgement(t *testing.T) {
	t.Parallel()
	const roundCount = 12
	for _, test := range []struct{ nodeCount, affectedCount int }{{1, 1}, {3, 1}, {3, 3}, {5, 2}, {5, 5}} {
		t.Run(fmt.Sprintf("%d_of_%d", test.affectedCount, test.nodeCount), func(t *testing.T) {
			runScenario(t, test.nodeCount, 1, func(_ *testing.T, f *fixture) {
				for round := range roundCount {
					// The gateway comes first. It is the leader in every second round.
					gateway := (f.Cluster.FindLeader() + round%2) % test.nodeCount
					affected := append([]int{gateway}, f.ListNodesExcept(gateway)...)[:test.affectedCount]
					// The largest body is in one round only, because each power cut copies the disks.
					put := chaos.NewPut(f.GenerateID(), f.GenerateBody(bodySizes[round/2%2]))
					if round == roundCount-1 {
						put = chaos.NewPut(put.Key, f.GenerateBody(bodySizes[2]))
					}
					version := f.CommitPut(f.ConnectClient(gateway), scenario.FailoverTimeout, put)
					f.Cluster.CutPower(round%3 == 2, affected...)
					f.Load.RecordEvent(fmt.Sprintf("cut the power of nodes %v", affected))

					if survivors := f.ListNodesExcept(affected...); len(survivors) > 0 {
						f.RequireObject(f.ConnectClient(survivors...), scenario.FailoverTimeout, put, version)
					}
					f.RestartNodes(affected...)
					f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
					f.RequireObject(f.ConnectClient(gateway), chaos.RecoveryTimeout, put, version)
					time.Sleep(300 * time.Millisecond)
				}
			})
		})
	}
}

// Commits resume, and every object stays readable, while a minority that includes the leader is down.
func TestCommitsResumeWithMinorityKilled(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ nodeCount, killedCount int }{{3, 1}, {5, 2}, {12, 2}} {
		t.Run(fmt.Sprintf("%d_of_%d", test.killedCount, test.nodeCount), func(t *testing.T) {
			runScenario(t, test.nodeCount, 2, func(t *testing.T, f *fixture) {
				leader := f.Cluster.FindLeader()
				killed := append([]int{leader}, f.ListNodesExcept(leader)...)[:test.killedCount]
				client := f.ConnectClient()
				_ = f.Cluster.Kill(killed...)
				f.Load.RecordEvent(fmt.Sprintf("kill nodes %v", killed))

				for _, size := range bodySizes {
					put := chaos.NewPut(f.GenerateID(), f.GenerateBody(size))
					f.RequireObject(client, scenario.FailoverTimeout, put, f.CommitPut(client, scenario.FailoverTimeout, put))
				}
				// The outage outlasts the read window and the journal's retention.
				for range scenario.JournalRetention/time.Second + 2 {
					commitCount := f.Load.GetCommitCount()
					if time.Sleep(time.Second); f.Load.GetCommitCount() == commitCount {
						t.Errorf("the load committed nothing for 1s while nodes %v were down", killed)
					}
				}
				f.Load.StopWorkers()
				if err := f.Load.ReadAllObjects(t.Context()); err != nil {
					t.Errorf("read the store while nodes %v are down: %v", killed, err)
				}
				f.RestartNodes(killed...)
			})
		})
	}
}
