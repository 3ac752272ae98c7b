package knownissuetest

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssueSeedThatIsNoMemberBlocksAFullRestart(t *testing.T) {
	knownissue.ExpectFailure(t, noCommitMessage)
	addUnusedSeed := func(_ int, config *node.Config) {
		config.Seeds = append(config.Seeds, "127.0.0.1:7399")
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: addUnusedSeed}, func(_ *testing.T, f *fixture) {
		f.putObjects(1, 10)
		time.Sleep(3 * time.Second)
		f.visitNodes(f.Stop)
		f.visitNodes(f.Restart)
		f.requireCommit()
	})
}

// partitionLeader blocks the leader's links to every node without a vote, and to voterCount voters.
func (f *fixture) partitionLeader(voterCount int) {
	f.t.Helper()
	leader := f.FindLeader()
	var voters, nonVoters []int
	f.visitNodes(func(index int) {
		if !slices.Contains(f.getNodeStatus(index).Roles, "voter") {
			nonVoters = append(nonVoters, index)
		} else if index != leader {
			voters = append(voters, index)
		}
	})
	f.Partition([]int{leader}, slices.Concat(nonVoters, voters[:voterCount]))
	time.Sleep(10 * time.Second)
}

// The other three nodes are a connected majority with two of the three voters.
func TestKnownIssueLeaderThatReachesOnlyOneOfThreePeersKeepsItsRole(t *testing.T) {
	knownissue.ExpectFailure(t, noCommitMessage)
	runCluster(t, testcluster.Options{NodeCount: 4, Init: quire.InitOptions{RepairDelay: 5 * time.Second}}, func(_ *testing.T, f *fixture) {
		f.partitionLeader(1)
		f.requireCommit()
	})
}

func TestKnownIssueLeaderThatReachesOnlyVotersKeepsItsRole(t *testing.T) {
	knownissue.ExpectFailure(t, noCommitMessage)
	options := testcluster.Options{NodeCount: 9, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 5 * time.Second}}
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		f.partitionLeader(0)
		f.requireCommit()
	})
}
