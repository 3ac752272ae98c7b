package healtest

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
)

// copyDisks returns an image of each node's disk.
func (f *fixture) copyDisks(indexes ...int) map[int]*vfs.MemFS {
	images := map[int]*vfs.MemFS{}
	for _, index := range indexes {
		images[index] = f.CopyDisk(index)
	}
	return images
}

// restartOnImages stops all nodes of images before it starts the first.
func (f *fixture) restartOnImages(images map[int]*vfs.MemFS) {
	f.hasRestoredImages = true
	for index, image := range images {
		f.ReplaceDisk(index, image)
		f.load.RecordEvent(fmt.Sprintf("restart node %d on an old image", index))
	}
	for index := range images {
		f.Restart(index)
	}
}

// requireNoStaleRead requires that, for failoverTimeout, node 0 refuses to read m or returns it.
func (f *fixture) requireNoStaleRead(m marker) {
	const index = 0
	f.t.Helper()
	client := f.connectClient(index)
	for deadline := time.Now().Add(failoverTimeout); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if read := client.Read(f.t.Context(), history.Query{Key: m.Key}); read.Error == "" && read.Snapshot < m.version {
			f.t.Fatalf("node %d served the stale version %d after version %d was acknowledged", index, read.Snapshot, m.version)
		}
	}
}

// requireRejoin requires that each node commits after m, and that all nodeCount members are then up.
func (f *fixture) requireRejoin(nodeCount int, m marker, indexes ...int) {
	f.t.Helper()
	for _, index := range indexes {
		if next := f.commitMarker(f.connectClient(index), 3*failoverTimeout, noteSize); next.version <= m.version {
			f.t.Fatalf("node %d committed the stale version %d after version %d was acknowledged", index, next.version, m.version)
		}
	}
	f.waitForRedundancy("the rejoin", func(status *quire.ClusterStatus) bool {
		return len(status.Nodes) == nodeCount && countDownNodes(status) == 0
	})
	f.requireMarker(failoverTimeout, m)
}

// retireNode drains and removes a member, and stops its process.
func (f *fixture) retireNode(index int) {
	f.t.Helper()
	before := f.getStatus()
	f.requireNoError(chaos.DrainWithLowerTolerance(f.t.Context(), f.admin, f.findMember(before, index).ID, len(before.Nodes)-1))
	f.waitForRedundancy("a drain", func(status *quire.ClusterStatus) bool { return f.findMember(status, index).State == "drained" })
	f.requireNoError(f.removeNode(index))
	f.CutPower(index)
}

func TestImageFromBeforeGrowthRejoins(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		nodeCount       int
		seedlessIndexes []int
		isPartitioned   bool
	}{
		"with_seeds":           {nodeCount: 1},
		"without_seeds":        {nodeCount: 1, seedlessIndexes: []int{0}},
		"partitioned":          {nodeCount: 1, isPartitioned: true},
		"partitioned_from_two": {nodeCount: 2, isPartitioned: true},
	} {
		t.Run(name, func(t *testing.T) {
			options := scenarioOptions{nodeCount: test.nodeCount, addedCount: 3 - test.nodeCount, seedlessIndexes: test.seedlessIndexes}
			runScenario(t, options, func(_ *testing.T, f *fixture) {
				images := f.copyDisks(0)
				f.growCluster(3, 1)
				m := f.commitMarker(f.client, failoverTimeout, noteSize)
				if test.isPartitioned {
					f.Partition([]int{0}, []int{1, 2})
				}
				f.restartOnImages(images)
				f.requireNoStaleRead(m)
				f.Heal()
				f.requireRejoin(3, m, 0)
			})
		})
	}
}

// The two images and the lost disk of the third original node are all voters of the old configuration.
func TestImagesOfAnOldMajorityElectNoLeader(t *testing.T) {
	t.Parallel()
	for name, seedlessIndexes := range map[string][]int{"with_seeds": nil, "without_seeds": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: 3, addedCount: 2, seedlessIndexes: seedlessIndexes}, func(_ *testing.T, f *fixture) {
				images := f.copyDisks(0, 1)
				f.growCluster(5, 2)
				f.destroyNodes(2)
				f.replaceNodes(2)
				m := f.commitMarker(f.client, failoverTimeout, noteSize)
				f.Partition([]int{0, 1}, []int{3, 4})
				f.restartOnImages(images)
				f.requireNoStaleRead(m)
				f.Heal()
				f.requireRejoin(5, m, 0, 1)
			})
		})
	}
}

func TestImageFromBeforeShrinkingRejoins(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 5}, func(_ *testing.T, f *fixture) {
		images := f.copyDisks(0)
		f.retireNode(3)
		f.retireNode(4)
		f.waitUntilSettled()
		m := f.commitMarker(f.client, failoverTimeout, noteSize)
		// No leader remains, and the addresses of the removed nodes are still seeds.
		f.CutPower(0, 1, 2)
		f.restartOnImages(images)
		f.requireNoStaleRead(m)
		f.restartNodes(1, 2)
		f.requireRejoin(3, m, 0)
	})
}

// No member of the returning voter's map exists any more.
func TestVoterRejoinsAfterAllPeersWereReplaced(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		seedlessIndexes []int
		addedCount      int
	}{
		"same_addresses":                {},
		"other_addresses":               {addedCount: 2},
		"other_addresses_without_seeds": {addedCount: 2, seedlessIndexes: []int{0}},
	} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: 3, addedCount: test.addedCount, seedlessIndexes: test.seedlessIndexes}, func(_ *testing.T, f *fixture) {
				images := f.copyDisks(0)
				for _, index := range []int{1, 2} {
					if test.addedCount == 0 {
						f.destroyNodes(index)
						f.replaceNodes(index)
						continue
					}
					f.AddNode()
					f.waitForRedundancy("a join", func(status *quire.ClusterStatus) bool { return len(status.Nodes) == 4 })
					f.retireNode(index)
				}
				m := f.commitMarker(f.client, failoverTimeout, noteSize)
				f.restartOnImages(images)
				f.requireNoStaleRead(m)
				f.requireRejoin(3, m, 0)
			})
		})
	}
}

// No node sends heartbeats or Raft messages to a drained member.
func TestDrainedNodeOnItsSoleVoterImageElectsNoLeader(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 1, addedCount: 3, seedlessIndexes: []int{0}}, func(t *testing.T, f *fixture) {
		images := f.copyDisks(0)
		f.growCluster(4, 1)
		f.requireNoError(f.admin.DrainNode(t.Context(), f.findMember(f.getStatus(), 0).ID))
		f.waitForRedundancy("a drain", func(status *quire.ClusterStatus) bool { return f.findMember(status, 0).State == "drained" })
		f.CutPower(0)
		time.Sleep(failoverTimeout)
		m := f.commitMarker(f.client, failoverTimeout, noteSize)
		f.restartOnImages(images)
		f.requireNoStaleRead(m)
		f.requireRejoin(4, m, 0)
	})
}

// An operator takes a healthy status as the permission to stop f more nodes.
func TestStatusIgnoresTheReportOfAPreviousProcess(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startUnrecorded(t, 4, 1)
		voters, others := f.splitByRole()
		image := f.CopyDisk(others[0])
		f.putValues(f.Connect(), "value")
		f.Partition(voters, others)
		f.ReplaceDisk(others[0], image)
		f.Restart(others[0])
		if status, err := f.Connect(voters...).GetClusterStatus(t.Context()); err != nil || status.Healthy {
			t.Errorf("got status %+v and error %v, expected an unhealthy status", status, err)
		}
		f.Heal()
		f.WaitUntilHealthy(repairTimeout)
	})
}
