package knownissuetest

import (
	"bytes"
	"errors"
	"io"
	"path"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// killFollower leaves one of three voters dead for 70 s, and returns the index of the other follower.
func (f *fixture) killFollower() int {
	f.t.Helper()
	leader := f.FindLeader()
	f.Kill((leader + 1) % 3)
	time.Sleep(70 * time.Second)
	f.putObjects(1, 10)
	return (leader + 2) % 3
}

func TestKnownIssueVoterRestartBesideADeadVoterStopsCommits(t *testing.T) {
	knownissue.ExpectFailure(t, noCommitMessage)
	runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		follower := f.killFollower()
		f.Restart(follower)
		f.requireCommit()
	})
}

// A bubble has one monotonic clock, so the suspend is a forward step of the wall clock.
func TestKnownIssueVoterSuspendBesideADeadVoterStopsCommits(t *testing.T) {
	knownissue.ExpectFailure(t, noCommitMessage)
	var clockOffsets [3]atomic.Int64
	configureNode := func(index int, config *node.Config) {
		config.Clock = func() time.Time { return time.Now().Add(time.Duration(clockOffsets[index].Load())) }
	}
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(_ *testing.T, f *fixture) {
		clockOffsets[f.killFollower()].Add(int64(7 * time.Second))
		time.Sleep(3 * time.Second)
		f.requireCommit()
	})
}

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

// flipRaftLogBit damages the first occurrence of text in the Raft log of a stopped node.
func (f *fixture) flipRaftLogBit(index int, text string) {
	f.t.Helper()
	isFlipped := false
	scenario.VisitFiles(f.GetFS(index), path.Join(testcluster.DataDirectory, "voter/log/log"), func(name string, _ int64) {
		file, err := f.GetFS(index).OpenReadWrite(name, vfs.WriteCategoryUnspecified)
		f.requireNoError(err)
		content, err := io.ReadAll(file)
		f.requireNoError(err)
		if offset := bytes.Index(content, []byte(text)); offset >= 0 && !isFlipped {
			_, err = file.WriteAt([]byte{content[offset] ^ 1}, int64(offset))
			isFlipped = true
		}
		f.requireNoError(errors.Join(err, file.Sync(), file.Close()))
	})
	if !isFlipped {
		f.t.Fatalf("the Raft log of node %d does not contain %q", index, text)
	}
}

// Every record keeps two intact copies.
func TestKnownIssueDamageToDifferentRecordsOfTwoVotersStopsCommits(t *testing.T) {
	knownissue.ExpectFailure(t, noCommitMessage)
	runCluster(t, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		f.putObjects(20, 10)
		time.Sleep(2 * time.Second)
		f.visitNodes(f.Stop)
		f.flipRaftLogBit(0, "objects/5")
		f.flipRaftLogBit(1, "objects/15")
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
