package membershiptest

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// returnTimeout is the simulated time within which the voters must have a leader after a restart.
const returnTimeout = 10 * time.Second

func newFiveVoterOptions() testcluster.Options {
	roles := append(slices.Repeat([]string{"voter"}, 5), slices.Repeat([]string{"storage"}, 5)...)
	return testcluster.Options{NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(2)}, ConfigureNode: assignRoles(roles...)}
}

func (f *fixture) listIndexesExcept(excluded ...int) (indexes []int) {
	for index := range f.GetNodeCount() {
		if !slices.Contains(excluded, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// requireNoLeader requires that the node index reports no leader after returnTimeout, with an error that contains expected.
func (f *fixture) requireNoLeader(index int, expected string) {
	f.t.Helper()
	time.Sleep(returnTimeout)
	if _, err := f.Connect(index).GetClusterStatus(f.t.Context()); !errors.Is(err, quire.ErrUnavailable) || !strings.Contains(err.Error(), expected) {
		f.t.Fatalf("the status has error %v, expected unavailable with %q", err, expected)
	}
}

// resumeCluster runs `cluster resume` through the node index.
func (f *fixture) resumeCluster(index int) error {
	admin := f.Connect(index)
	plan, err := admin.PlanRecovery(f.t.Context())
	f.requireNoError(err)
	return admin.ResumeCluster(f.t.Context(), plan, plan.SilentEndpoints...)
}

func TestReturnFromAPowerLossWithLostVoters(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options       testcluster.Options
		emptied, dead []int
		needsResume   bool
	}{
		"1 of 5 empty":                        {options: testcluster.Options{NodeCount: 5}, emptied: []int{0}},
		"2 of 5 empty, storage nodes":         {options: newFiveVoterOptions(), emptied: []int{0, 1}, needsResume: true},
		"1 of 5 empty, dead storage node":     {options: newFiveVoterOptions(), emptied: []int{0}, dead: []int{5}},
		"1 of 3 empty, storage nodes":         {options: newSeparatedOptions(6), emptied: []int{0}, needsResume: true},
		"1 of 3 empty, 6 nodes without roles": {options: testcluster.Options{NodeCount: 6, Init: quire.InitOptions{FaultTolerance: new(1)}}, emptied: []int{0}, needsResume: true},
		"1 of 3 empty":                        {options: testcluster.Options{NodeCount: 3}, emptied: []int{0}, needsResume: true},
		"1 of 5 dead":                         {options: testcluster.Options{NodeCount: 5}, dead: []int{0}, needsResume: true},
		"1 of 5 empty, 1 dead, storage nodes": {options: newFiveVoterOptions(), emptied: []int{0}, dead: []int{1}, needsResume: true},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, test.options, func(t *testing.T, f *fixture) {
				const survivor = 2
				f.CutPower(f.listIndexesExcept()...)
				for _, index := range test.emptied {
					f.WipeDisk(index)
				}
				if f.restartNodes(f.listIndexesExcept(test.dead...)...); test.needsResume {
					f.requireNoLeader(survivor, "`quire cluster resume`")
					f.requireNoError(f.resumeCluster(survivor))
				}
				time.Sleep(returnTimeout)
				client := f.Connect(survivor)
				if plan, err := client.PlanRecovery(t.Context()); err != nil || plan.Leader == 0 {
					t.Fatalf("got plan %+v and error %v after %v, expected a leader", plan, err, returnTimeout)
				}
				f.requireNoError(f.putObject(client))
				f.requireObjects()
				if gaps := f.getStatus().VersionGaps; len(gaps) != 2 || gaps[1].LastShared != gaps[1].LastAssigned {
					t.Errorf("the version gaps are %v, expected that of cluster init and one that refuses no commit", gaps)
				}
				f.restartNodes(test.dead...)
				f.waitUntilSettled(test.options.NodeCount)
			})
		})
	}
}

func TestStatusNamesTheRefusalOfAnAutomaticResumption(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 5}, func(t *testing.T, f *fixture) {
		running, dormant := f.killMinority()
		f.CutPower(running...)
		f.WipeDisk(running[2])
		f.restartNodes(f.listIndexesExcept()...)
		time.Sleep(time.Minute)
		f.requireNoLeader(dormant[0], "`quire cluster resume`")
		plan, err := f.Connect(running[0]).PlanRecovery(t.Context())
		f.requireNoError(err)
		if !slices.ContainsFunc(plan.Voters, func(voter quire.VoterStatus) bool {
			return strings.Contains(voter.WaitReason, "a quorum needs a dormant voter")
		}) ||
			slices.ContainsFunc(plan.Voters, func(voter quire.VoterStatus) bool {
				return voter.IsReachable && !strings.Contains(voter.WaitReason, "`quire cluster resume`")
			}) {
			t.Errorf("the voters are %+v, expected one WaitReason with the cause, and the command in each", plan.Voters)
		}
		f.requireNoError(f.resumeCluster(running[0]))
		f.requireCommit(f.Connect(running[0]))
		f.requireObjects()
	})
}

// One empty disk and one old image exceed f. Only the storage nodes have seen the last commit.
func TestStorageNodesExposeAnOldImageBesideAnEmptyDisk(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(_ *testing.T, f *fixture) {
		f.leaveCommitOnOneVoter()
		f.CutPower(f.listIndexesExcept(holderIndex)...)
		currentDisk := f.CopyDisk(holderIndex)
		f.WipeDisk(holderIndex)
		f.restartNodes(holderIndex, revertedIndex, laggingIndex)
		f.requireNoLeader(laggingIndex, "one old disk image among the others could hide commits")
		f.restartNodes(3, 4, 5)
		f.requireNoLeader(laggingIndex, "have seen commits that no remaining voter has")
		f.requireRefusal(f.resumeCluster(laggingIndex), "have seen committed entries")

		// The voters remember the answers of stopped nodes, whatever the operator confirms.
		f.CutPower(3, 4, 5)
		f.requireRefusal(f.resumeCluster(laggingIndex), "have seen committed entries")
		f.requireNoLeader(laggingIndex, "have seen commits that no remaining voter has")

		f.ReplaceDisk(holderIndex, currentDisk)
		f.restartNodes(holderIndex, 3, 4, 5)
		f.waitUntilSettled(6)
		f.requireObjects()
	})
}

func TestResumeRefusesOtherVotersAndNoQuorum(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.requireNoError(f.resumeCluster(2))
		f.CutPower(0, 1)
		time.Sleep(returnTimeout)
		f.requireRefusal(f.resumeCluster(2), "a leader needs 2")
		f.Restart(1)
		time.Sleep(returnTimeout)
		f.requireRefusal(f.Connect(2).ResumeCluster(t.Context(), &quire.RecoveryPlan{MissingVoters: []uint64{99}}), "are missing now")
		plan, err := f.Connect(2).PlanRecovery(t.Context())
		f.requireNoError(err)
		f.requireRefusal(f.Connect(2).ResumeCluster(t.Context(), plan), "name them as stopped")
		f.requireNoLeader(2, "have not answered")
	})
}

func TestResumeCountsADormantVoter(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		running, dead := f.killMinority()
		f.putObjects(3)
		f.Kill(running[1])
		f.Restart(dead[0])
		f.requireNoLeader(running[0], "`quire cluster resume`")
		f.requireNoError(f.resumeCluster(running[0]))
		f.requireCommit(f.Connect(running[0]))
		f.Restart(running[1])
		f.waitUntilSettled(3)
		f.requireObjects()
	})
}

func TestResumeContinuesWithoutADamagedLog(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"../log.tail0"}, {"metadata", "metadata.copy"}} {
		t.Run(names[0], func(t *testing.T) {
			runCluster(t, newSeparatedOptions(6), func(_ *testing.T, f *fixture) {
				f.removeRaftFiles(f.stopVotersWithLongerLeaderLog(f.Connect(3)), names...)
				f.restartNodes(0, 1, 2)
				f.requireNoLeader(3, "`quire cluster resume`")
				f.requireNoError(f.resumeCluster(3))
				f.waitUntilSettled(6)
				f.requireObjects()
			})
		})
	}
}

func TestFiveVotersReturnBesideADamagedLog(t *testing.T) {
	t.Parallel()
	for _, names := range [][]string{{"../log.tail0", "../log.tail1"}, {"metadata", "metadata.copy"}} {
		t.Run(names[0], func(t *testing.T) {
			runCluster(t, newFiveVoterOptions(), func(t *testing.T, f *fixture) {
				leader, client := f.FindLeader(), f.Connect(5)
				voters := []int{0, 1, 2, 3, 4}
				f.requireCommit(client)
				f.Partition([]int{leader}, slices.Delete(slices.Clone(voters), leader, leader+1))
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				_, _ = client.Put(ctx, "unacknowledged", nil) // Only the leader appends it.
				f.CutPower(voters...)
				f.Heal()
				f.removeRaftFiles(leader, names...)
				f.restartNodes(voters...)
				f.requireCommit(client)
				if gaps := f.waitUntilSettled(10).VersionGaps; len(gaps) != 2 || gaps[1].LastShared != gaps[1].LastAssigned {
					t.Errorf("the version gaps are %v, expected that of cluster init and one that refuses no commit", gaps)
				}
				f.requireObjects()
			})
		})
	}
}

func TestWaitForASeedBesideAnEmptyDiskIsNamed(t *testing.T) {
	addUnusedSeed := func(_ int, config *node.Config) { config.Seeds = append(config.Seeds, "127.0.0.1:7399") }
	runCluster(t, testcluster.Options{NodeCount: 5, ConfigureNode: addUnusedSeed}, func(_ *testing.T, f *fixture) {
		f.CutPower(f.listIndexesExcept()...)
		f.WipeDisk(0)
		f.restartNodes(f.listIndexesExcept()...)
		f.requireNoLeader(1, "seeds [127.0.0.1:7399] have not answered")
	})
}
