package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/chaos"
	"github.com/palisade-docs/quire/internal/keyspace"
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
					gateway := (f.cluster.FindLeader() + round%2) % test.nodeCount
					affected := append([]int{gateway}, f.listNodesExcept(gateway)...)[:test.affectedCount]
					// The largest body is in one round only, because each power cut copies the disks.
					put := chaos.NewPut(f.generateID(), f.generateBody(bodySizes[round/2%2]))
					if round == roundCount-1 {
						put = chaos.NewPut(put.Key, f.generateBody(bodySizes[2]))
					}
					version := f.commitPut(f.connectClient(gateway), failoverTimeout, put)
					f.cluster.CutPower(round%3 == 2, affected...)
					f.load.RecordEvent(fmt.Sprintf("cut the power of nodes %v", affected))

					if survivors := f.listNodesExcept(affected...); len(survivors) > 0 {
						f.requireObject(f.connectClient(survivors...), failoverTimeout, put, version)
					}
					f.restartNodes(affected...)
					f.cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
					f.requireObject(f.connectClient(gateway), chaos.RecoveryTimeout, put, version)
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
				leader := f.cluster.FindLeader()
				killed := append([]int{leader}, f.listNodesExcept(leader)...)[:test.killedCount]
				client := f.connectClient()
				_ = f.cluster.Kill(killed...)
				f.load.RecordEvent(fmt.Sprintf("kill nodes %v", killed))

				for _, size := range bodySizes {
					put := chaos.NewPut(f.generateID(), f.generateBody(size))
					f.requireObject(client, failoverTimeout, put, f.commitPut(client, failoverTimeout, put))
				}
				// The outage outlasts the read window and the journal's retention.
				for range journalRetention/time.Second + 2 {
					commitCount := f.load.GetCommitCount()
					if time.Sleep(time.Second); f.load.GetCommitCount() == commitCount {
						t.Errorf("the load committed nothing for 1s while nodes %v were down", killed)
					}
				}
				f.load.StopWorkers()
				if err := f.load.ReadAllObjects(t.Context()); err != nil {
					t.Errorf("read the store while nodes %v are down: %v", killed, err)
				}
				f.restartNodes(killed...)
			})
		})
	}
}
