package membershiptest

import (
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

var (
	divergedPath      = path.Join(testcluster.DataDirectory, "diverged")
	choicePathPattern = regexp.MustCompile(`\S+/follow-history-[0-9a-f]+`)
)

// choicePathRecorder stores the last choice file that the messages of one node name.
type choicePathRecorder struct {
	fixture *fixture
	index   int
}

func (r choicePathRecorder) Write(message []byte) (int, error) {
	if match := choicePathPattern.Find(message); match != nil {
		r.fixture.choicePaths.Store(r.index, string(match))
	}
	return len(message), nil
}

func (f *fixture) getChoicePath(index int) string {
	f.t.Helper()
	choicePath, isFound := f.choicePaths.Load(index)
	if !isFound {
		f.t.Fatalf("node %d has named no choice file", index)
	}
	return choicePath.(string)
}

// discardDivergedHistory requires that the nodes at indexes have stopped, and takes the step that their errors name for a rejoin.
func (f *fixture) discardDivergedHistory(indexes []int) {
	f.t.Helper()
	f.isDivergenceExpected.Store(false)
	for _, index := range indexes {
		f.requireNoError(f.GetFS(index).Rename(divergedPath, f.getChoicePath(index)))
		f.Restart(index)
	}
	time.Sleep(30 * time.Second)
}

func TestCommitsOfLaterVotersSurviveContactWithARecovery(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restarted=", isRestarted), func(t *testing.T) {
			runRecoveryBesideLaterVoters(t, false, func(f *fixture, others []int) {
				f.requireCommit(f.Connect(others...))
				if isRestarted {
					f.CutPower(others...)
					f.restartNodes(others...)
				}
				f.isDivergenceExpected.Store(true)
				f.Heal()
				time.Sleep(30 * time.Second)
				f.CutPower(f.listOtherIndexes(others)...)
				f.restartNodes(others...)
				if client, err := quire.Connect(f.t.Context(), f.GetClientConfig(others...)); err == nil {
					client.Close()
					f.t.Errorf("one of the nodes %v runs, expected none before the operator's choice", others)
				}
				f.isDivergenceExpected.Store(false)
				for _, index := range others {
					f.requireNoError(f.GetFS(index).RemoveAll(divergedPath))
					f.Restart(index)
				}
				f.requireCommit(f.Connect(others...))
				f.requireObjects()
			})
		})
	}
}

// The nodes of the discarded history have the only copies of some objects.
func TestLoggedStepJoinsTwoHistoriesWithTheirSharedObjects(t *testing.T) {
	runWithTwoRecoveredHistories(t, func(f *fixture, sides [2][]int, versions [2]uint64) {
		for _, index := range sides[1] {
			file, err := f.GetFS(index).Create(f.getChoicePath(index), vfs.WriteCategoryUnspecified)
			f.requireNoError(err)
			f.requireNoError(file.Close())
		}
		time.Sleep(30 * time.Second)
		// This node has missed both recoveries, and knows the later voters.
		absent := f.listOtherIndexes(slices.Concat(sides[0], sides[1]))
		f.isDivergenceExpected.Store(true)
		f.restartNodes(absent...)
		time.Sleep(10 * time.Second)
		f.discardDivergedHistory(absent)
		if version := f.waitUntilSettled(5).Version; version != versions[0] {
			f.t.Errorf("the cluster is at version %d, expected %d", version, versions[0])
		}
		f.requireObjects()
		for _, index := range sides[1] {
			if _, err := f.GetFS(index).Stat(f.getChoicePath(index)); err == nil {
				f.t.Errorf("node %d still has its choice file after the rewind", index)
			}
		}
		if _, err := f.Connect().Stat(f.t.Context(), "dropped"); !errors.Is(err, quire.ErrNotFound) {
			f.t.Errorf("Stat of an object of the dropped history returned %v, expected not_found", err)
		}
	})
}

// The storage nodes are down while two votes move. The former voters then run another history, and the current ones are cut off.
func TestStorageNodesWithAStaleMapKeepTheirHistory(t *testing.T) {
	t.Parallel()
	for _, isMerged := range []bool{false, true} {
		t.Run(fmt.Sprint("merged=", isMerged), func(t *testing.T) { runRecoveryBesideStaleMaps(t, isMerged) })
	}
}

// With isMerged, the former voters adopt the storage nodes' recovery before their election.
func runRecoveryBesideStaleMaps(t *testing.T, isMerged bool) {
	options := testcluster.Options{
		NodeCount: 8, Init: quire.InitOptions{FaultTolerance: new(1)},
		ConfigureNode: assignRoles("storage", "storage", "storage", "voter", "voter", "voter", "voter", "voter"),
	}
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		time.Sleep(2 * time.Second)
		storageNodes := []int{0, 1, 2}
		voters := slices.DeleteFunc(f.listOtherIndexes(storageNodes), func(index int) bool { return !slices.Contains(f.getNodeStatus(index).Roles, "voter") })
		formerVoters := voters[:2]
		images := []*vfs.MemFS{f.CopyDisk(formerVoters[0]), f.CopyDisk(formerVoters[1])}
		f.CutPower(voters...)
		f.restartNodes(formerVoters...)
		f.forceRecovery(formerVoters[0])
		f.Restart(voters[2])
		f.waitUntilSettled(8)
		f.putObjects(5)
		time.Sleep(2 * time.Second)
		f.CutPower(storageNodes...)
		for _, index := range formerVoters {
			f.drainNode(index)
		}
		reachable := slices.Concat(storageNodes, formerVoters)
		f.Partition(reachable, f.listOtherIndexes(reachable))
		for position, index := range formerVoters {
			f.ReplaceDisk(index, images[position])
		}
		f.restartNodes(formerVoters...)
		f.forceRecovery(formerVoters[0])
		if isMerged {
			f.Partition(formerVoters[:1], formerVoters[1:])
		}
		time.Sleep(3 * time.Second)
		f.restartNodes(storageNodes...)
		time.Sleep(10 * time.Second)
		f.CutPower(storageNodes...)
		f.Heal()
		f.Partition(reachable, f.listOtherIndexes(reachable))
		f.restartNodes(storageNodes...)
		time.Sleep(30 * time.Second)
		f.CutPower(formerVoters...)
		f.Heal()
		time.Sleep(20 * time.Second)
		f.requireObjects()
	})
}

func TestNodesWithAChoiceFileAcknowledgeNoCommitBeforeTheirRewind(t *testing.T) {
	runRecoveryBesideLaterVoters(t, false, func(f *fixture, others []int) {
		recovered := f.listOtherIndexes(others)
		f.isDivergenceExpected.Store(true)
		f.Heal()
		// The abandoned voter becomes dormant, so the recovered ones can restart without it.
		time.Sleep(80 * time.Second)
		f.CutPower(recovered...)
		f.discardDivergedHistory(others)
		if err := f.putObject(f.Connect(others...)); err == nil {
			f.t.Error("a put into the discarded history succeeded, expected an error")
		}
		f.restartNodes(recovered...)
		time.Sleep(30 * time.Second)
		f.requireCommit(f.Connect(others...))
		f.requireObjects()
	})
}

// The voters change between the two recoveries, after the first has ended the node's history.
func TestNodeThatMissedTwoRecoveriesRejoins(t *testing.T) {
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(1), RepairDelay: 20 * time.Second}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		time.Sleep(3 * time.Second)
		f.CutPower(laggingIndex)
		image := f.CopyDisk(revertedIndex)
		_, err := f.Connect(holderIndex).Put(t.Context(), "dropped", nil)
		f.requireNoError(err)
		time.Sleep(3 * time.Second)
		f.recoverFromImage(image)
		added := f.AddNode()
		time.Sleep(40 * time.Second)
		f.CutPower(revertedIndex, laggingIndex, added)
		f.restartNodes(revertedIndex, added)
		f.forceRecovery(added)
		f.restartNodes(laggingIndex)
		f.requireCommit(f.Connect(laggingIndex))
		f.restartNodes(holderIndex)
		f.requireCommit(f.Connect(holderIndex))
		f.requireObjects()
	})
}

func TestRunningNodesAcknowledgeNoCommitAfterTheCreationOfAChoiceFile(t *testing.T) {
	runRecoveryBesideLaterVoters(t, false, func(f *fixture, others []int) {
		f.isDivergenceExpected.Store(true)
		f.Heal()
		time.Sleep(30 * time.Second)
		f.CutPower(f.listOtherIndexes(others)...)
		for _, index := range others {
			f.requireNoError(f.GetFS(index).RemoveAll(divergedPath))
			f.Restart(index)
		}
		client := f.Connect(others...)
		f.requireCommit(client)
		for _, index := range others {
			file, err := f.GetFS(index).Create(f.getChoicePath(index), vfs.WriteCategoryUnspecified)
			f.requireNoError(err)
			f.requireNoError(file.Close())
		}
		if err := f.putObject(client); err == nil {
			f.t.Error("a put into the discarded history succeeded, expected an error")
		}
	})
}
