package healtest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func (f *unrecordedFixture) waitForMembers(nodeCount int) {
	f.t.Helper()
	f.WaitForStatus(repairTimeout, func(status *quire.ClusterStatus) bool {
		return status.Healthy && len(status.Nodes) == nodeCount && status.FaultTolerance == (nodeCount-1)/2 && countDownNodes(status) == 0
	})
}

func (f *unrecordedFixture) requireDivergence(index int) {
	f.t.Helper()
	if err, _ := f.failures.LoadAndDelete(index); !strings.Contains(fmt.Sprint(err), "has diverged") {
		f.t.Fatalf("node %d has error %v, expected a divergence", index, err)
	}
}

// The original nodes return on their first images, without seeds and cut off, so nothing tells them that
// the cluster has grown. They must stop at the first contact, before they affect another node.
func TestUndetectedOldImagesStopAtFirstContact(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		original, added []int
		// isRestarted gives both histories a restart mark at the same epoch.
		isRestarted bool
	}{{[]int{0}, []int{1, 2}, false}, {[]int{0}, []int{1, 2}, true}, {[]int{0, 1, 2}, []int{3, 4, 5, 6}, false}} {
		t.Run(fmt.Sprintf("nodes=%d,restarted=%t", len(test.original), test.isRestarted), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f, images := &unrecordedFixture{t: t}, map[int]*vfs.MemFS{}
				seedlessIndexes, nodeCount := test.original, len(test.original)+len(test.added)
				f.Cluster = testcluster.Start(t, testcluster.Options{
					NodeCount: len(test.original), HasInitialGap: true, OnNodeFailure: func(index int, err error) { f.failures.Store(index, err) },
					ConfigureNode: func(index int, config *node.Config) {
						if slices.Contains(seedlessIndexes, index) {
							config.Seeds = nil
						}
					},
				})
				f.Network.SetDelay(200*time.Microsecond, time.Millisecond)
				for _, index := range test.original {
					if images[index] = f.CopyDisk(index); test.isRestarted {
						f.Restart(index)
					}
				}
				// A sole voter needs a seed to grow.
				seedlessIndexes = nil
				for range test.added {
					f.AddNode()
				}
				f.waitForMembers(nodeCount)
				f.Partition(test.original, test.added)
				f.CutPower(test.original...)
				seedlessIndexes = test.original
				for index, image := range images {
					f.ReplaceDisk(index, image)
					f.Restart(index)
				}
				time.Sleep(failoverTimeout)
				version := f.putValues(f.Connect(test.added...), "original")
				for range 3 {
					f.putValues(f.Connect(test.original...), "diverged")
				}

				f.Heal()
				time.Sleep(2 * time.Second)
				for _, index := range test.original {
					f.requireDivergence(index)
					f.Restart(index)
					f.requireDivergence(index)
				}
				seedlessIndexes = nil
				for _, index := range test.original {
					f.WipeDisk(index)
					f.Restart(index)
				}
				f.waitForMembers(nodeCount)
				for index := range nodeCount {
					if !f.requireValuesOrRefusal(index, version, "original") {
						t.Errorf("node %d refused version %d", index, version)
					}
				}
				if next := f.putValues(f.Connect(), "next"); next != version+1 {
					t.Errorf("the next commit has version %d, expected %d", next, version+1)
				}
			})
		})
	}
}

func TestSoleVoterWaitsOnlyForSeedsThatWereNotRemoved(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 3}, func(t *testing.T, f *fixture) {
		f.retireNode(2)
		f.retireNode(1)
		f.waitUntilSettled()
		f.Restart(0)
		f.requireService(failoverTimeout)

		// The new address becomes a seed, but never a member.
		f.CutPower(0)
		seed := f.AddNode()
		f.CutPower(seed)
		f.Restart(0)
		f.requireRefusal(failoverTimeout, 0)
		if _, err := f.Connect(0).GetClusterStatus(t.Context()); !strings.Contains(fmt.Sprint(err), "seeds ["+f.GetAddress(seed)+"] have not answered") {
			t.Errorf("the status has error %v, expected the address of the silent seed", err)
		}
		f.Restart(seed)
		f.requireService(2 * failoverTimeout)
	})
}

// The stored map must not name the removed seed as a member, since that seed will never answer.
func TestSoleVoterSurvivesPowerLossAtARemoval(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startUnrecordedWithTolerance(t, 2, 0, 1)
		voters, others := f.splitByRole()
		admin := f.Connect(voters...)
		if err := admin.RemoveNode(t.Context(), uint64(others[0]+1), quire.RemoveOptions{}); err != nil {
			t.Fatal(err)
		}
		f.CutPower(0, 1)
		f.Restart(voters[0])
		f.waitForMembers(1)
		f.putValues(admin, "value")
	})
}
