package healtest

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	noteSize = 2000
	// mediaSize has several chunks, which go to different blob groups.
	mediaSize = 3*keyspace.MaxChunkBytes + 1000
)

// A commit stays readable when its gateway and f-1 other holders are destroyed at its acknowledgement.
func TestGatewayAndHoldersDestroyedAtAcknowledgement(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: nodeCount}, func(_ *testing.T, f *fixture) {
				var markers []marker
				// Each round destroys other nodes, so the earlier markers survive only if they were repaired.
				for round, size := range []int{noteSize, mediaSize, noteSize} {
					destroyed := []int{2 * round % nodeCount, (2*round + 1) % nodeCount}[:nodeCount/2]
					markers = append(markers, f.commitMarker(f.connectClient(destroyed[0]), failoverTimeout, size))
					f.destroyNodes(destroyed...)
					for _, m := range markers {
						f.requireMarker(failoverTimeout, m)
					}
					f.replaceNodes(destroyed...)
				}
			})
		})
	}
}

func TestMinorityDestroyed(t *testing.T) {
	t.Parallel()
	for _, nodeCount := range []int{3, 5, 7, 9} {
		t.Run(fmt.Sprint(nodeCount), func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: nodeCount}, func(t *testing.T, f *fixture) {
				leader := f.FindLeader()
				nodes := append([]int{leader}, f.listNodesExcept(leader)...)
				first, second := nodes[:nodeCount/2], nodes[nodeCount/2+1:]
				f.destroyNodes(first...)
				f.requireService(failoverTimeout)
				// The survivors take over every copy, but there is no node for the missing votes.
				status := f.WaitForStatus(repairDelay+repairTimeout, func(status *quire.ClusterStatus) bool {
					return countDownNodes(status) == len(first) && (nodeCount == 3 || status.Repair == quire.RepairStatus{})
				})
				if status.Healthy || status.ToleratedFailures != 0 || status.FaultTolerance != nodeCount/2 {
					t.Errorf("without a minority the status is %+v", status)
				}
				f.requireService(failoverTimeout)
				f.replaceNodes(first...)
				f.destroyNodes(second...)
				f.requireService(failoverTimeout)
			})
		})
	}
}

func TestZoneDestroyed(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 30, zoneCount: 3}, func(t *testing.T, f *fixture) {
		zone := f.FindLeader() % 3
		f.destroyNodes(f.listNodes(func(index int) bool { return index%3 == zone })...)
		f.requireService(failoverTimeout)
		status := f.waitForRedundancy("destroying a zone", func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 10 })
		voterCount := 0
		for _, member := range status.Nodes {
			if slices.Contains(member.Roles, "voter") {
				voterCount++
			}
			if member.State == "down" && len(member.Roles) > 0 {
				t.Errorf("destroyed node %d has roles %v", member.ID, member.Roles)
			}
		}
		if voterCount != 5 {
			t.Errorf("there are %d voters, expected 5", voterCount)
		}
	})
}

func TestLargeMinorityCrashesAndReturns(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 30, zoneCount: 3}, func(_ *testing.T, f *fixture) {
		random := rand.New(rand.NewPCG(3, 0))
		// With two voters among the crashed nodes, repairs run while they are away. With three, nothing does.
		for _, voterCount := range []int{2, 3} {
			status := f.waitUntilSettled()
			var voters, others []int
			for _, index := range random.Perm(30) {
				if slices.Contains(f.findMember(status, index).Roles, "voter") {
					voters = append(voters, index)
				} else {
					others = append(others, index)
				}
			}
			crashed := slices.Concat(voters[:voterCount], others[:14-voterCount])
			f.CutPowerPartially(crashed...)
			f.load.RecordEvent(fmt.Sprintf("cut the power of nodes %v", crashed))
			time.Sleep(repairDelay + 1500*time.Millisecond)
			f.restartNodes(crashed...)
			f.waitForRedundancy("restarting 14 nodes", func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 0 })
			f.requireService(failoverTimeout)
		}
	})
}

func TestEveryOriginalNodeDestroyedInTurn(t *testing.T) {
	t.Parallel()
	t.Run("same_address", func(t *testing.T) {
		runScenario(t, scenarioOptions{nodeCount: 3}, func(t *testing.T, f *fixture) {
			m := f.commitMarker(f.client, failoverTimeout, noteSize)
			for round := range 6 {
				f.destroyNodes(round % 3)
				f.replaceNodes(round % 3)
			}
			f.requireMarker(failoverTimeout, m)
			if status := f.getStatus(); status.BlobGroupCount > 2 {
				t.Errorf("six replacements left %d blob groups", status.BlobGroupCount)
			}
		})
	})
	t.Run("new_address", func(t *testing.T) {
		runScenario(t, scenarioOptions{nodeCount: 5, addedCount: 5}, func(_ *testing.T, f *fixture) {
			m := f.commitMarker(f.client, failoverTimeout, noteSize)
			for index := range 5 {
				f.destroyNodes(index)
				added := f.AddNode()
				f.WaitForStatus(repairTimeout, func(status *quire.ClusterStatus) bool { return f.findMember(status, added).State == "up" })
				f.requireNoError(f.removeNode(index))
				f.waitForRedundancy("adding a node and removing the dead one", func(status *quire.ClusterStatus) bool { return status.FaultTolerance == 2 })
				f.requireMarker(failoverTimeout, m)
				// An idle client learns new addresses every 30 s, from the nodes that it knows.
				time.Sleep(10 * time.Second)
			}
		})
	})
}
