package healtest

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
)

// A minority is cut off while the rest commit. One of the rest stops, and the others return with empty
// disks or with images from before the commit.
func TestNoMajorityForgetsACommit(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		nodeCount    int
		emptiedCount int
	}{{"3_emptied", 3, 1}, {"3_old_image", 3, 0}, {"5_emptied", 5, 2}, {"5_emptied_and_old_image", 5, 1}, {"5_old_images", 5, 0}} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: test.nodeCount}, func(_ *testing.T, f *fixture) {
				const keeper = 0
				others := f.listNodesExcept(keeper)
				forgetters, isolated := others[:len(others)/2], others[len(others)/2:]
				images := map[int]*vfs.MemFS{}
				for ordinal, index := range forgetters {
					if images[index] = vfs.NewCrashableMem(); ordinal >= test.emptiedCount {
						images[index] = f.CopyDisk(index)
					}
				}
				f.Partition(f.listNodesExcept(isolated...), isolated)
				m := f.commitMarker(f.connectClient(keeper), failoverTimeout, noteSize)
				f.CutPower(f.listNodesExcept(isolated...)...)
				for index, image := range images {
					f.ReplaceDisk(index, image)
					f.Restart(index)
				}
				f.Heal()
				f.requireRefusal(2*repairDelay, isolated...)

				if f.Restart(keeper); test.emptiedCount == len(forgetters) {
					// Every node is a voter, so only an operator knows that the keeper's disk is no old image.
					f.requireRefusal(failoverTimeout, keeper)
					plan, err := f.admin.PlanRecovery(f.t.Context())
					f.requireNoError(err)
					f.requireNoError(f.admin.ResumeCluster(f.t.Context(), plan))
				}
				if test.emptiedCount > 0 {
					f.forcedRecoveryCount++
				}
				f.requireMarker(2*failoverTimeout, m)
				f.requireService(2 * failoverTimeout)
				f.waitForRedundancy("restarting the node with the commit", func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 0 })
				// The faults are within the tolerance, so the history check must excuse no refusal of a kept version.
				for _, gap := range f.getStatus().VersionGaps {
					if gap.LastShared != gap.LastAssigned {
						f.t.Errorf("the version gap %+v refuses kept versions, expected LastShared to equal LastAssigned", gap)
					}
				}
			})
		})
	}
}

func TestForcedRecoveryEndsTheWaitForADeadVoter(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 3}, func(t *testing.T, f *fixture) {
		plan, err := f.admin.PlanRecovery(t.Context())
		if f.requireNoError(err); plan.Leader == 0 || !errors.Is(f.admin.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...), quire.ErrInvalidArgument) {
			t.Fatalf("a cluster with a leader accepted plan %+v", plan)
		}
		deadID := f.findMember(f.getStatus(), 2).ID
		f.destroyNodes(2)
		m := f.commitMarker(f.client, failoverTimeout, noteSize)
		// The leader keeps running, and appends an entry that the other voter lacks. It is then the only
		// possible leader, and has to learn the term of the forced recovery from the other's answers.
		leader := f.FindLeader()
		leaderClient := f.connectClient(leader)
		f.CutPower(1 - leader)
		leaderClient.ResolveOutcome(t.Context(), "unsent", m.version)
		time.Sleep(failoverTimeout)
		if plan, err = f.admin.PlanRecovery(t.Context()); err != nil || !strings.Contains(plan.Obstacle, "a leader needs 2") {
			t.Fatalf("one voter of three gives plan %+v and error %v", plan, err)
		}
		f.Restart(1 - leader)
		f.requireRefusal(failoverTimeout, 0, 1)
		if _, err := f.admin.GetClusterStatus(t.Context()); err == nil || !strings.Contains(err.Error(), "quire cluster resume") {
			t.Errorf("the status without a leader has error %v, expected the override's name", err)
		}
		if plan, err = f.admin.PlanRecovery(t.Context()); err != nil || plan.Obstacle != "" || !slices.Equal(plan.MissingVoters, []uint64{deadID}) {
			t.Fatalf("got plan %+v and error %v, expected voter %d as missing", plan, err, deadID)
		}
		if err := f.admin.ForceRecovery(t.Context(), &quire.RecoveryPlan{MissingVoters: []uint64{99}}); !errors.Is(err, quire.ErrInvalidArgument) {
			t.Errorf("a plan for other voters returned %v", err)
		}
		f.requireNoError(f.admin.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...))
		f.forcedRecoveryCount++
		f.requireMarker(failoverTimeout, m)
		f.replaceNodes(2)
	})
}

// Nodes that have applied a commit would answer from it after a forced recovery had dropped it.
func TestForcedRecoveryRefusesToDropAppliedCommits(t *testing.T) {
	for _, shouldRestartAll := range []bool{false, true} {
		t.Run(fmt.Sprintf("restart_all=%v", shouldRestartAll), func(t *testing.T) {
			runScenario(t, scenarioOptions{nodeCount: 6, init: quire.InitOptions{FaultTolerance: new(1)}}, func(t *testing.T, f *fixture) {
				status := f.waitUntilSettled()
				voters := f.listNodes(func(index int) bool { return slices.Contains(f.findMember(status, index).Roles, "voter") })
				keeper, reverted, lagging := voters[0], voters[1], voters[2]
				f.Kill(lagging)
				oldDisk := f.CopyDisk(reverted)
				m := f.commitMarker(f.client, failoverTimeout, noteSize)
				time.Sleep(2 * time.Second)
				f.Kill(keeper)
				f.Kill(reverted)
				f.ReplaceDisk(reverted, oldDisk)
				if shouldRestartAll {
					for _, index := range f.listNodesExcept(voters...) {
						f.Stop(index)
						f.Restart(index)
					}
				}
				f.Restart(reverted)
				f.Restart(lagging)
				f.requireRefusal(failoverTimeout, reverted, lagging)

				plan, err := f.admin.PlanRecovery(t.Context())
				if f.requireNoError(err); !strings.Contains(plan.Obstacle, "have seen committed entries") {
					t.Errorf("got plan %+v, expected an obstacle that names the nodes with version %d", plan, m.version)
				}
				if err := f.admin.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...); !errors.Is(err, quire.ErrInvalidArgument) {
					t.Fatalf("the forced recovery returned %v, expected a refusal", err)
				}
				f.Restart(keeper)
				f.requireMarker(2*failoverTimeout, m)
				f.waitForRedundancy("restarting the voter with the commit", func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 0 })
			})
		})
	}
}

// A leader that has every voter but only a minority of the nodes refuses commits and moves nothing.
// Replacing or removing dead members needs only the voters, and restores the majority.
func TestNodeMajorityRule(t *testing.T) {
	runScenario(t, scenarioOptions{nodeCount: 8, init: quire.InitOptions{FaultTolerance: new(1)}}, func(t *testing.T, f *fixture) {
		status := f.waitUntilSettled()
		isVoter := func(index int) bool { return slices.Contains(f.findMember(status, index).Roles, "voter") }
		others := f.listNodes(func(index int) bool { return !isVoter(index) })[:4]
		rest := f.listNodesExcept(others...)
		f.Partition(rest, others)
		time.Sleep(2500 * time.Millisecond)
		epoch := f.getStatus().MapEpoch
		f.requireRefusal(repairDelay, rest...)
		f.requireRefusal(failoverTimeout, others...)
		if status = f.getStatus(); status.MapEpoch != epoch || status.Healthy || !strings.Contains(status.Problems[0], "only 4 of 8 nodes are up") {
			t.Fatalf("the map had epoch %d, and without a majority the status is %+v", epoch, status)
		}

		f.destroyNodes(others[0])
		f.Partition(append(rest, others[0]), others[1:])
		f.Restart(others[0])
		// The other copies of its data are unreachable, so the empty node replaces it only after the operator's consent.
		destroyedID := f.findMember(status, others[0]).ID
		time.Sleep(failoverTimeout)
		if id := f.findMember(f.getStatus(), others[0]).ID; id != destroyedID {
			t.Fatalf("node %d has replaced node %d, which may have the only copies", id, destroyedID)
		}
		f.requireNoError(f.admin.RemoveNode(t.Context(), destroyedID, quire.RemoveOptions{AcceptDataLoss: true}))
		// The leader has a majority again, and resumes its own changes.
		status = f.WaitForStatus(2*failoverTimeout, func(status *quire.ClusterStatus) bool { return len(status.Nodes) == 8 && countDownNodes(status) == 3 })
		f.WaitForStatus(2*failoverTimeout, func(next *quire.ClusterStatus) bool { return next.MapEpoch > status.MapEpoch })
		f.commitMarker(f.connectClient(rest...), 2*failoverTimeout, noteSize)
		f.Heal()
		f.waitForRedundancy("healing the partition", func(status *quire.ClusterStatus) bool { return countDownNodes(status) == 0 })
	})
}

func TestRollingRestartCausesNoErrorAndNoRepair(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]scenarioOptions{"3": {nodeCount: 3}, "5": {nodeCount: 5}, "12": {nodeCount: 12, zoneCount: 3}} {
		t.Run(name, func(t *testing.T) {
			options.prefix = "recorded/"
			runScenario(t, options, func(t *testing.T, f *fixture) {
				before := f.waitUntilSettled()
				stopClients := startPlainClients(t, f.Connect(), 3, 50*time.Millisecond, func(client, round int) string {
					return string(rune('a'+round%26)) + "/" + string(rune('a'+client))
				})
				for index := range options.nodeCount {
					f.Stop(index)
					time.Sleep(3 * time.Second)
					f.Restart(index)
					f.WaitForStatus(failoverTimeout, func(status *quire.ClusterStatus) bool {
						if status.Repair.MoveCount > 0 || status.BlobGroupCount != before.BlobGroupCount {
							t.Fatalf("the restart of node %d started a repair: %+v", index, status)
						}
						return status.Healthy
					})
				}
				t.Logf("the slowest request took %v", stopClients())
			})
		})
	}
}

// A rolling restart stops the next node once the status is healthy, which may be before the last
// heartbeat of the previous node has expired.
func TestStatusIsHealthyOnlyIfEveryVoterCanVote(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := startUnrecorded(t, 3, 1)
		leader := f.FindLeader()
		follower := (leader + 1) % 3
		f.CutPower(follower)
		if status := f.WaitForStatus(failoverTimeout, func(*quire.ClusterStatus) bool { return true }); status.Healthy || status.ToleratedFailures != 0 {
			t.Errorf("got healthy=%t and %d tolerated failures with a stopped voter, expected false and 0", status.Healthy, status.ToleratedFailures)
		}
		f.Restart(follower)
		f.WaitUntilHealthy(repairTimeout)
		f.CutPower(leader)
		f.WaitForStatus(failoverTimeout, func(*quire.ClusterStatus) bool { return true })
	})
}
