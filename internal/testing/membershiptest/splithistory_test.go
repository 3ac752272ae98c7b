package membershiptest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// runRecoveryBesideLaterVoters forces the recovery of two nodes whose votes the dropped history has moved. The others are a
// quorum, and are still cut off when test runs. Without isOutage they run, although the operator has named them as stopped.
func runRecoveryBesideLaterVoters(t *testing.T, isOutage bool, test func(f *fixture, others []int)) {
	runImagesBesideLaterVoters(t, isOutage, func(f *fixture, recovered, others []int) {
		f.forceRecovery(recovered[0])
		time.Sleep(3 * time.Second)
		test(f, others)
	})
}

// runImagesBesideLaterVoters runs test just before that recovery.
func runImagesBesideLaterVoters(t *testing.T, isOutage bool, test func(f *fixture, recovered, others []int)) {
	options := testcluster.Options{NodeCount: 5, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 3 * time.Second}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		f.waitUntilSettled(5)
		var recovered, others []int
		for _, index := range slices.Backward(f.listLeaderFirst()) {
			if len(recovered) < 2 && slices.Contains(f.getNodeStatus(index).Roles, "voter") {
				recovered = append(recovered, index)
			} else {
				others = append(others, index)
			}
		}
		time.Sleep(2 * time.Second)
		image := f.CopyDisk(recovered[1])
		for _, index := range recovered {
			f.Kill(index)
			time.Sleep(20 * time.Second)
		}
		_, err := f.Connect(others...).Put(t.Context(), "dropped", nil)
		if f.requireNoError(err); isOutage {
			f.CutPower(others...)
		}
		f.Partition(recovered, others)
		f.ReplaceDisk(recovered[1], image)
		f.restartNodes(recovered...)
		test(f, recovered, others)
	})
}

func TestForcedRecoveryFencesAQuorumOfLaterVoters(t *testing.T) {
	t.Parallel()
	for _, isOutage := range []bool{false, true} {
		t.Run(fmt.Sprint("outage=", isOutage), func(t *testing.T) {
			runRecoveryBesideLaterVoters(t, isOutage, func(f *fixture, others []int) {
				f.isDivergenceExpected.Store(true)
				if f.Heal(); isOutage {
					f.restartNodes(others...)
				}
				time.Sleep(30 * time.Second)
				f.discardDivergedHistory(others)
				for index := range 5 {
					f.requireCommit(f.Connect(index))
				}
				f.waitUntilSettled(5)
				f.requireObjects()
			})
		})
	}
}

// listOtherIndexes returns the indexes of the nodes outside excluded.
func (f *fixture) listOtherIndexes(excluded []int) (indexes []int) {
	for index := range f.GetNodeCount() {
		if !slices.Contains(excluded, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func TestAbandonedVotersThatStartFirstDoNotUndoARecovery(t *testing.T) {
	runRecoveryBesideLaterVoters(t, true, func(f *fixture, others []int) {
		recovered := f.listOtherIndexes(others)
		// The abandoned voter becomes dormant, so the recovered ones can restart without it.
		time.Sleep(80 * time.Second)
		f.CutPower(recovered...)
		f.Heal()
		f.isDivergenceExpected.Store(true)
		f.restartNodes(others...)
		for _, index := range recovered {
			time.Sleep(10 * time.Second)
			f.Restart(index)
		}
		time.Sleep(30 * time.Second)
		f.discardDivergedHistory(others)
		f.waitUntilSettled(5)
		if _, err := f.Connect().Stat(f.t.Context(), "dropped"); !errors.Is(err, quire.ErrNotFound) {
			f.t.Errorf("Stat of an object of the dropped history returned %v, expected not_found", err)
		}
	})
}

func TestRemovedNodesDoNotImposeTheirRecovery(t *testing.T) {
	runRecoveryBesideLaterVoters(t, true, func(f *fixture, others []int) {
		recovered := f.listOtherIndexes(others)
		f.CutPower(recovered...)
		f.Heal()
		f.restartNodes(others...)
		client := f.Connect(others...)
		f.requireCommit(client)
		for _, index := range recovered {
			id := f.getNodeStatus(index).ID
			f.retryUntilSuccess(func() error {
				return client.RemoveNode(f.t.Context(), id, quire.RemoveOptions{Force: true, AcceptDataLoss: true})
			})
		}
		f.requireCommit(client)
		f.restartNodes(recovered...)
		time.Sleep(30 * time.Second)
		if removed, err := quire.Connect(f.t.Context(), f.GetClientConfig(recovered...)); err == nil {
			removed.Close()
			f.t.Errorf("one of the removed nodes %v still runs", recovered)
		}
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

// runWithTwoRecoveredHistories gives each of two sides its own forced recovery, and then connects them.
// versions identify the histories.
func runWithTwoRecoveredHistories(t *testing.T, test func(f *fixture, sides [2][]int, versions [2]uint64)) {
	runRecoveryBesideLaterVoters(t, true, func(f *fixture, others []int) {
		sides := [2][]int{f.listOtherIndexes(others), others[:2]}
		f.restartNodes(sides[1]...)
		f.forceRecovery(sides[1]...)
		var versions [2]uint64
		for index, side := range sides {
			versions[index] = f.getStatusThrough(side...).Version
		}
		f.Heal()
		time.Sleep(30 * time.Second)
		test(f, sides, versions)
	})
}

func (f *fixture) getStatusThrough(indexes ...int) (status *quire.ClusterStatus) {
	f.t.Helper()
	client := f.Connect(indexes...)
	f.retryUntilSuccess(func() (err error) {
		status, err = client.GetClusterStatus(f.t.Context())
		return err
	})
	return status
}

func TestHistoriesWithTheirOwnRecoveriesStayApartUntilOneIsEmptied(t *testing.T) {
	runWithTwoRecoveredHistories(t, func(f *fixture, sides [2][]int, versions [2]uint64) {
		for index, side := range sides {
			status := f.getStatusThrough(side...)
			if status.Version != versions[index] {
				f.t.Fatalf("side %d is at version %d, expected %d", index, status.Version, versions[index])
			}
			if !slices.ContainsFunc(status.Problems, func(problem string) bool {
				return strings.Contains(problem, "another history") && strings.Contains(problem, f.GetAddress(sides[1-index][0]))
			}) {
				f.t.Errorf("side %d has the problems %q, expected one that names the other history", index, status.Problems)
			}
		}
		for _, index := range sides[0] {
			f.WipeDisk(index)
		}
		f.restartNodes(f.listOtherIndexes(sides[1])...)
		f.waitUntilSettled(5)
		f.requireObjects()
	})
}

func TestNodeWithoutALeaderKeepsItsOwnRecovery(t *testing.T) {
	runWithTwoRecoveredHistories(t, func(f *fixture, sides [2][]int, versions [2]uint64) {
		client := f.Connect(sides[0][0])
		// The third voter becomes dormant, so the other two can restart without it.
		time.Sleep(time.Minute)
		f.CutPower(sides[0]...)
		f.Restart(sides[0][0])
		time.Sleep(30 * time.Second)
		if _, err := client.GetClusterStatus(f.t.Context()); !errors.Is(err, quire.ErrUnavailable) || !strings.Contains(err.Error(), "another history") {
			f.t.Errorf("GetClusterStatus returned the error %v, expected unavailable with the other history", err)
		}
		f.Restart(sides[0][1])
		if version := f.getStatusThrough(sides[0][0]).Version; version != versions[0] {
			f.t.Errorf("the node is at version %d, expected %d", version, versions[0])
		}
	})
}

// `cluster recover` prints the version of its first status.
func TestFirstStatusAfterARecoveryHasTheVersionAfterTheGap(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		for range 5 {
			previousVersion := f.waitUntilSettled(3).Version
			f.CutPower(0, 1, 2)
			f.restartNodes(0, 1)
			f.forceRecovery(0)
			if version := f.getStatusThrough(0).Version; version <= previousVersion {
				t.Fatalf("the status has version %d, expected one above %d", version, previousVersion)
			}
			f.Restart(2)
		}
	})
}

// After a short delay, the forced voters may have a leader that has not yet recorded the version gap.
func TestRecoveryOfRemovedNodesDoesNotRewindTheirFormerCluster(t *testing.T) {
	t.Parallel()
	for _, delayMs := range []int{0, 100, 200, 300, 400, 3000} {
		delay := time.Duration(delayMs) * time.Millisecond
		t.Run(fmt.Sprint(delay), func(t *testing.T) { runRecoveryOfRemovedNodes(t, delay) })
	}
}

// runRecoveryOfRemovedNodes ends the partition healDelay after the recovery.
func runRecoveryOfRemovedNodes(t *testing.T, healDelay time.Duration) {
	configureNode := func(index int, config *node.Config) {
		if index < 3 {
			config.Seeds = []string{"127.0.0.1:7400", "127.0.0.1:7401", "127.0.0.1:7402"}
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(1)}, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		time.Sleep(2 * time.Second)
		removed, members := []int{1, 2}, []int{0, 3, 4}
		images := []*vfs.MemFS{f.CopyDisk(1), f.CopyDisk(2)}
		for range removed {
			f.getNodeStatus(f.AddNode())
		}
		client := f.Connect(members...)
		for _, index := range removed {
			id := f.drainNode(index)
			f.retryUntilSuccess(func() error { return client.RemoveNode(t.Context(), id, quire.RemoveOptions{}) })
		}
		_, err := client.Put(t.Context(), "after-removal", nil)
		f.requireNoError(err)
		f.Partition(removed, members)
		for position, index := range removed {
			f.ReplaceDisk(index, images[position])
		}
		f.restartNodes(removed...)
		f.forceRecovery(removed[0])
		time.Sleep(healDelay)
		f.Heal()
		for range 2 {
			time.Sleep(30 * time.Second)
			_, err = client.Stat(t.Context(), "after-removal")
			f.requireNoError(err)
			f.restartNodes(members...)
		}
	})
}

func TestStorageNodesFollowAMajorityOfTheirVotersIntoAnotherHistory(t *testing.T) {
	t.Parallel()
	for name, changeHistory := range map[string]func(*fixture){
		"replaced voter": func(f *fixture) {
			f.WipeDisk(0)
			f.Restart(0)
		},
		"earlier recovery": func(f *fixture) {
			f.CutPower(0, 1, 2)
			f.restartNodes(0, 1)
			f.forceRecovery(0)
			f.Restart(2)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, newSeparatedOptions(6), func(_ *testing.T, f *fixture) {
				time.Sleep(2 * time.Second)
				images := []*vfs.MemFS{f.CopyDisk(0), f.CopyDisk(1)}
				changeHistory(f)
				time.Sleep(10 * time.Second)
				f.waitUntilSettled(6)
				f.CutPower(0, 1, 2, 3, 4, 5)
				for index, image := range images {
					f.ReplaceDisk(index, image)
					f.Restart(index)
				}
				f.forceRecovery(0)
				f.restartNodes(2, 3, 4, 5)
				time.Sleep(20 * time.Second)
				f.requireObjects()
				f.waitUntilSettled(6)
			})
		})
	}
}

func TestFencedNodeDoesNotPlanARecovery(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		image := f.CopyDisk(indexes[1])
		f.Kill(indexes[2])
		f.putObjects(3)
		time.Sleep(3 * time.Second)
		f.CutPower(indexes[:2]...)
		f.ReplaceDisk(indexes[1], image)
		f.restartNodes(indexes[1:]...)
		f.forceRecovery(indexes[1])
		time.Sleep(3 * time.Second)
		f.CutPower(indexes[1:]...)
		// The voter that cannot reach the fenced node waits for it.
		f.Partition(indexes[:1], indexes[2:])
		f.restartNodes(indexes...)
		time.Sleep(5 * time.Second)
		if plan, err := f.Connect(indexes[0]).PlanRecovery(t.Context()); err == nil && plan.Obstacle != "" {
			t.Errorf("the fenced node reports the obstacle %q, expected unavailable or the plan of a recovered node", plan.Obstacle)
		}
		f.forceRecovery()
		f.requireCommit(f.Connect())
	})
}

func TestRecoveryIsRefusedWhileAnUnknownSeedIsSilent(t *testing.T) {
	const laterAddress = "127.0.0.1:7409"
	hasLaterSeed := false
	configureNode := func(_ int, config *node.Config) {
		if hasLaterSeed {
			config.Seeds = append(slices.Clone(config.Seeds), laterAddress)
		}
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(t *testing.T, f *fixture) {
		f.CutPower(0, 1, 2)
		f.Restart(0)
		hasLaterSeed = true
		f.Restart(1)
		time.Sleep(5 * time.Second)
		admin := f.Connect(0)
		plan, err := admin.PlanRecovery(t.Context())
		f.requireNoError(err)
		f.requireRefusal(admin.ForceRecovery(t.Context(), plan, f.GetAddress(2)), laterAddress)
		f.requireNoError(admin.ForceRecovery(t.Context(), plan, f.GetAddress(2), laterAddress))
		f.requireCommit(admin)
	})
}

func TestRecoveryIsRefusedUntilEverySilentMemberIsNamedAsStopped(t *testing.T) {
	runImagesBesideLaterVoters(t, false, func(f *fixture, recovered, others []int) {
		time.Sleep(5 * time.Second)
		admin := f.Connect(recovered[0])
		plan, err := admin.PlanRecovery(f.t.Context())
		f.requireNoError(err)
		f.requireRefusal(admin.ForceRecovery(f.t.Context(), plan), "name them as stopped")
		for _, index := range others {
			named := slices.DeleteFunc(slices.Clone(plan.SilentEndpoints), func(endpoint string) bool { return endpoint == f.GetAddress(index) })
			f.requireRefusal(admin.ForceRecovery(f.t.Context(), plan, named...), fmt.Sprintf("[%s]", f.GetAddress(index)))
		}
		f.requireCommit(f.Connect(others...))
		if err := f.putObject(admin); !errors.Is(err, quire.ErrUnavailable) {
			f.t.Errorf("a put through the nodes on old disks returned %v, expected unavailable", err)
		}
		f.Heal()
		f.waitUntilSettled(5)
		f.requireObjects()
	})
}
