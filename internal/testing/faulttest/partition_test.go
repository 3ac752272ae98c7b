package faulttest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

const (
	// refusalTimeout bounds each reply of a minority, and the time until all its replies are refusals.
	refusalTimeout    = 5 * time.Second
	partitionDuration = 12 * time.Second
	// maxElectionCount allows two split votes before the one election that a partition needs.
	maxElectionCount = 5
)

// A side without a majority acknowledges nothing and refuses within 5 s, and the other side commits.
func TestPartition(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name                    string
		nodeCount, minoritySize int
		hasLeader               bool
		// The directions are those of the minority.
		isOutboundBlocked, isInboundBlocked bool
	}{
		{"leader_of_3", 3, 1, true, true, true},
		{"follower_of_3", 3, 1, false, true, true},
		{"leader_and_follower_of_5", 5, 2, true, true, true},
		{"leader_cannot_send", 3, 1, true, true, false},
		{"leader_cannot_receive", 3, 1, true, false, true},
		{"follower_cannot_receive", 3, 1, false, false, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, test.nodeCount, 3, func(_ *testing.T, f *fixture) {
				leader := f.Cluster.FindLeader()
				minority := f.ListNodesExcept(leader)[:test.minoritySize]
				if test.hasLeader {
					minority[0] = leader
				}
				majority := f.ListNodesExcept(minority...)
				client, electionCount := f.ConnectClient(majority...), f.countElections()
				snapshot := f.CommitPut(client, scenario.FailoverTimeout, chaos.NewPut(f.GenerateID(), nil))
				for _, inside := range minority {
					for _, outside := range majority {
						f.Cluster.SetBlocked(inside, outside, test.isOutboundBlocked)
						f.Cluster.SetBlocked(outside, inside, test.isInboundBlocked)
					}
				}
				f.Load.RecordEvent(fmt.Sprintf("cut off nodes %v", minority))
				waitForProbes := f.startMinorityProbes(minority, snapshot, 0)
				defer waitForProbes()
				f.CommitPut(client, scenario.FailoverTimeout, chaos.NewPut(f.GenerateID(), f.GenerateBody(2000)))
				waitForProbes()
				f.CommitPut(client, time.Second, chaos.NewPut(f.GenerateID(), f.GenerateBody(2000)))

				f.Cluster.Heal()
				f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
				f.requireBoundedElections(electionCount, test.hasLeader)
			})
		})
	}
}

// Five of twelve nodes refuse commits although they include every voter.
func TestMinorityWithAllVotersRefuses(t *testing.T) {
	runScenario(t, 12, 4, func(t *testing.T, f *fixture) {
		status, err := f.Cluster.Connect().GetClusterStatus(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		var voters []int
		for _, node := range status.Nodes {
			if slices.Contains(node.Roles, "voter") {
				voters = append(voters, slices.Index(f.Config.Endpoints, node.Endpoint))
			}
		}
		snapshot := f.CommitPut(f.ConnectClient(), scenario.FailoverTimeout, chaos.NewPut(f.GenerateID(), nil))
		f.Cluster.Partition(voters, f.ListNodesExcept(voters...))
		f.Load.RecordEvent(fmt.Sprintf("cut off the voters %v", voters))
		// Until the leader notices the silence its commits are safe: no other side has a quorum.
		f.startMinorityProbes(voters, snapshot, 3*time.Second)()
		f.Cluster.Heal()
	})
}

// With only the link between the leader and one follower cut, the leader stays and keeps committing.
func TestLeaderLosesOneFollower(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprintf("nodes=%d", nodeCount), func(t *testing.T) {
			runScenario(t, nodeCount, 5, func(_ *testing.T, f *fixture) {
				leader := f.Cluster.FindLeader()
				follower := f.ListNodesExcept(leader)[0]
				client, electionCount := f.ConnectClient(), f.countElections()
				f.Cluster.SetBlocked(leader, follower, true)
				f.Cluster.SetBlocked(follower, leader, true)
				f.Load.RecordEvent(fmt.Sprintf("cut the link between nodes %d and %d", leader, follower))
				for range partitionDuration / time.Second {
					put := chaos.NewPut(f.GenerateID(), f.GenerateBody(2000))
					f.RequireObject(client, scenario.FailoverTimeout, put, f.CommitPut(client, scenario.FailoverTimeout, put))
					time.Sleep(time.Second)
				}
				f.Cluster.Heal()
				f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
				f.requireBoundedElections(electionCount, false)
			})
		})
	}
}

// startMinorityProbes sends commits to each node of minority for partitionDuration, and returns a
// function that waits for the replies. A commit is allowed only within gracePeriod.
func (f *fixture) startMinorityProbes(minority []int, snapshot uint64, gracePeriod time.Duration) (waitForProbes func()) {
	var probes sync.WaitGroup
	for delay := time.Duration(0); delay < partitionDuration; delay += 250 * time.Millisecond {
		for _, index := range minority {
			id := f.GenerateID()
			request := &chaos.Request{ID: id, Writes: []chaos.Write{chaos.NewPut(id, f.GenerateBody(bodySizes[f.IDCount/len(minority)%2]))}}
			if f.IDCount%3 != 0 {
				request.Snapshot = snapshot
			}
			probes.Go(func() {
				time.Sleep(delay)
				ctx, cancel := context.WithTimeout(f.T.Context(), refusalTimeout)
				defer cancel()
				switch reply := f.Load.SendRequest(ctx, f.Config.Endpoints[index], request); {
				case ctx.Err() != nil:
					f.T.Errorf("node %d did not answer id %q, sent %v into the partition, within %v", index, id, delay, refusalTimeout)
				case reply.Outcome != nil && delay >= gracePeriod:
					f.T.Errorf("node %d answered that id %q, sent %v into the partition, is %v", index, id, delay, reply.Outcome)
				case reply.Error != history.ErrorUnavailable && delay >= refusalTimeout:
					f.T.Errorf("node %d answered id %q, sent %v into the partition, with %s (%s), expected unavailable", index, id, delay, reply.Error, reply.Message)
				}
			})
		}
	}
	return probes.Wait
}

func (f *fixture) requireBoundedElections(countBefore int, wasLeaderCutOff bool) {
	f.T.Helper()
	minCount, maxCount := 0, 0
	if wasLeaderCutOff {
		minCount, maxCount = 1, maxElectionCount
	}
	if count := f.countElections() - countBefore; count < minCount || count > maxCount {
		f.T.Errorf("the partition and its end caused %d elections, expected %d to %d", count, minCount, maxCount)
	}
}

// countElections sums the election counters of all nodes, which must be voters.
func (f *fixture) countElections() int {
	return int(f.SumMetric("quire_consensus_elections_total", f.ListNodesExcept()...))
}
