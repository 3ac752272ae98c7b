package membershiptest

import (
	"context"
	"errors"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The retained log ends with a commit that its voter has not applied. The dropped history has an election, and
// reclaims the bundle of that commit. Every storage node misses the recovery.
func TestRewindAfterElectionKeepsRetainedCommits(t *testing.T) {
	runCluster(t, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex)
		time.Sleep(5 * time.Second)
		client := f.Connect(3)
		f.requireNoError(f.putObject(client))
		// The voter has synced the log entry of the put, but no commit index that includes it.
		image := f.CopyDisk(revertedIndex)

		// The leader loses its quorum and steps down, which forces an election.
		f.Partition([]int{holderIndex}, []int{revertedIndex})
		time.Sleep(5 * time.Second)
		f.Heal()
		time.Sleep(5 * time.Second)
		_, err := client.Put(t.Context(), "dropped", nil)
		f.requireNoError(err)
		// The dropped history lasts longer than the conflict window, and less than the read window.
		time.Sleep(45 * time.Second)

		f.recoverFromImage(image)
		f.restartNodes(holderIndex, 3, 4, 5)
		time.Sleep(30 * time.Second)
		f.requireObjects()
		f.waitUntilSettled(6)
	})
}

// newSeparatedOptions describes the voters 0 to 2, followed by storage nodes.
func newSeparatedOptions(nodeCount int) testcluster.Options {
	roles := append(slices.Repeat([]string{"voter"}, 3), slices.Repeat([]string{"storage"}, 6)...)
	return testcluster.Options{NodeCount: nodeCount, Init: quire.InitOptions{FaultTolerance: new(1)}, ConfigureNode: assignRoles(roles...)}
}

// newOptionsWithoutLaterSeeds is newSeparatedOptions(6), whose voters list no added node. A silent one would prevent a recovery.
func newOptionsWithoutLaterSeeds() testcluster.Options {
	options := newSeparatedOptions(6)
	assignRole := options.ConfigureNode
	options.ConfigureNode = func(index int, config *node.Config) {
		if assignRole(index, config); index == revertedIndex || index == laggingIndex {
			config.Seeds = slices.DeleteFunc(slices.Clone(config.Seeds), func(seed string) bool { return seed >= "127.0.0.1:7406" })
		}
	}
	return options
}

// recoverFromImage stops all nodes, and forces a recovery of laggingIndex and of revertedIndex on image.
func (f *fixture) recoverFromImage(image *vfs.MemFS) {
	f.t.Helper()
	for index := range f.GetNodeCount() {
		f.CutPower(index)
	}
	f.ReplaceDisk(revertedIndex, image)
	f.restartNodes(revertedIndex, laggingIndex)
	f.forceRecovery(laggingIndex)
}

func (f *fixture) restartNodes(indexes ...int) {
	for _, index := range indexes {
		f.Restart(index)
	}
}

func (f *fixture) requireProblem(expected string) {
	f.t.Helper()
	if status := f.getStatus(); status.Healthy || !strings.Contains(strings.Join(status.Problems, "\n"), expected) {
		f.t.Fatalf("the status has the problems %q, expected one with %q", status.Problems, expected)
	}
}

// One replica was down before the last retained commit, whose bundle the dropped history has reclaimed.
func TestReplicaCopiesRetainedCommitsWithoutBundles(t *testing.T) {
	options := newSeparatedOptions(6)
	options.Init.ConflictWindow, options.Init.JournalRetention = 10*time.Second, 5*time.Second
	runCluster(t, options, func(_ *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex, 5)
		time.Sleep(5 * time.Second)
		f.requireNoError(f.putObject(f.Connect(3)))
		image := f.CopyDisk(revertedIndex)
		time.Sleep(2 * time.Second)
		// A start begins a new segment of the bundle log, so the previous one can be reclaimed.
		f.restartNodes(3, 4)
		time.Sleep(5 * time.Second)
		_, err := f.Connect(3).Put(f.t.Context(), "dropped", nil)
		f.requireNoError(err)
		time.Sleep(45 * time.Second)
		f.recoverFromImage(image)
		f.restartNodes(holderIndex, 5)
		time.Sleep(15 * time.Second)
		if status := f.getStatus(); status.Repair.UnavailableShardCount == 0 {
			f.t.Errorf("the status has no unavailable shard, but only the problems %q", status.Problems)
		}
		f.Restart(3)
		time.Sleep(30 * time.Second)
		f.Stop(3)
		client := f.Connect(5)
		for key := range f.bodies {
			_, err := client.Stat(f.t.Context(), key)
			f.requireNoError(err)
		}
	})
}

func TestNodesWithDroppedJoinsReturnWithRetainedData(t *testing.T) {
	runCluster(t, newOptionsWithoutLaterSeeds(), func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex)
		image, admin := f.CopyDisk(revertedIndex), f.Connect(holderIndex)
		for range 3 {
			f.AddNode()
		}
		time.Sleep(10 * time.Second)
		for id := uint64(4); id <= 6; id++ {
			f.requireNoError(admin.DrainNode(t.Context(), id))
		}
		time.Sleep(30 * time.Second)
		f.recoverFromImage(image)
		f.restartNodes(holderIndex, 3, 4, 5)
		time.Sleep(30 * time.Second)
		f.requireProblem("whose joins `quire cluster recover` dropped")
		f.restartNodes(8, 7, 6)
		time.Sleep(30 * time.Second)
		f.requireObjects()
		f.waitUntilSettled(9)
		f.requireObjects()
	})
}

// The dropped history outlasts the read window, so its replica cannot return to the retained version.
func TestNodeWithReclaimedVersionsRejoinsAndReportsThem(t *testing.T) {
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{ConflictWindow: 2 * time.Second, ReadWindow: 2 * time.Second}}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex)
		image, client := f.CopyDisk(revertedIndex), f.Connect(holderIndex)
		for key := range f.bodies {
			_, err := client.Delete(t.Context(), key)
			f.requireNoError(err)
		}
		time.Sleep(30 * time.Second)
		f.Stop(holderIndex)
		f.recoverFromImage(image)
		f.Restart(holderIndex)
		time.Sleep(30 * time.Second)
		f.requireProblem("ran for over a read window")
		f.Stop(holderIndex)
		f.requireNoError(f.GetFS(holderIndex).RemoveAll(path.Join(testcluster.DataDirectory, "shard.unrewound")))
		f.Restart(holderIndex)
		f.waitUntilSettled(3)
		f.Stop(revertedIndex)
		f.requireObjects()
	})
}

func TestRecoveryAfterAPowerCutDuringAJoin(t *testing.T) {
	runClusterWithDiskFaults(t, 0, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(time.Second)
		client, leader := f.Connect(), f.FindLeader()
		followers := []int{(leader + 1) % 3, (leader + 2) % 3}
		// The delay lets the joining node store the new map before the followers do.
		for _, index := range followers {
			f.faults.GetDisk(index).SetSyncDelay(100 * time.Millisecond)
		}
		joiner := f.AddNode()
		for deadline := time.Now().Add(recoveryTimeout); ; time.Sleep(time.Millisecond) {
			if _, err := f.CopyDisk(joiner).Stat(path.Join(testcluster.DataDirectory, "identity")); err == nil || time.Now().After(deadline) {
				f.requireNoError(err)
				break
			}
		}
		f.CutPower(0, 1, 2, joiner)
		for _, index := range append(followers, joiner) {
			f.faults.GetDisk(index).SetSyncDelay(0)
			f.Restart(index)
		}
		time.Sleep(4 * time.Second)
		f.retryUntilSuccess(func() error {
			plan, err := client.PlanRecovery(t.Context())
			if err != nil || plan.Leader != 0 {
				return err
			}
			return client.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...)
		})
		f.requireCommit(client)
	})
}

func TestFencedNodeDoesNotCallAnUploadInvalid(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.Partition([]int{holderIndex}, []int{revertedIndex, laggingIndex})
		f.restartNodes(revertedIndex, laggingIndex)
		f.forceRecovery(laggingIndex)
		f.requireCommit(f.Connect(laggingIndex))
		pool := transport.NewPool(transport.PoolConfig{Path: transport.ClientPath, Dial: f.Network.NewDialer(testcluster.ClientAddress)})
		defer pool.Close()
		uploadPart := func(index int, previousPart []byte) (*quirev1.UploadPartResponse, error) {
			ctx, cancel := context.WithTimeout(t.Context(), recoveryTimeout)
			defer cancel()
			return api.UploadPart.Call(ctx, pool.GetPeer(transport.Target{Address: f.GetAddress(index)}), &quirev1.UploadPartRequest{Data: []byte("data"), PreviousPart: previousPart})
		}
		first, err := uploadPart(laggingIndex, nil)
		f.requireNoError(err)
		if _, err := uploadPart(holderIndex, first.Part); !errcode.Has(err, errcode.Unavailable) {
			t.Errorf("the second part returned %v, expected unavailable", err)
		}
	})
}

// The image is that of a cut-off leader, whose last entry the next leader replaced. Its bundle is then reclaimed.
func runRecoveryWithAnUncommittedEntry(t *testing.T, checkCluster func(*testing.T, *fixture, *quire.Client)) {
	t.Parallel()
	t.Run("simultaneous restart", func(t *testing.T) { runUncommittedEntryScenario(t, false, checkCluster) })
	t.Run("staggered restart", func(t *testing.T) { runUncommittedEntryScenario(t, true, checkCluster) })
}

// With isStaggered, two storage nodes restart 30 s after the first.
func runUncommittedEntryScenario(t *testing.T, isStaggered bool, checkCluster func(*testing.T, *fixture, *quire.Client)) {
	options := newSeparatedOptions(6)
	options.Init.ConflictWindow = 10 * time.Second
	runCluster(t, options, func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		leader := f.FindLeader()
		lagging, abandoned := (leader+1)%3, (leader+2)%3
		laggingImage, client := f.CopyDisk(lagging), f.Connect(3)
		f.Partition([]int{leader}, []int{lagging, abandoned})
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if commitWithID(ctx, client, "unacknowledged") == nil {
			t.Fatal("a leader without a quorum acknowledged a put")
		}
		leaderImage := f.CopyDisk(leader)
		f.CutPower(3, 4, 5)
		time.Sleep(5 * time.Second)
		f.Heal()
		f.restartNodes(3, 4, 5)
		f.retryUntilSuccess(func() error {
			_, err := client.Put(t.Context(), "dropped", nil)
			return err
		})
		time.Sleep(45 * time.Second)
		f.CutPower(0, 1, 2, 3, 4, 5)
		f.ReplaceDisk(leader, leaderImage)
		f.ReplaceDisk(lagging, laggingImage)
		f.restartNodes(leader, lagging)
		f.forceRecovery(lagging)
		f.Restart(abandoned)
		f.Restart(3)
		if isStaggered {
			time.Sleep(30 * time.Second)
			// The other storage nodes may have the bundle.
			if outcome, err := client.GetOutcome(t.Context(), "unacknowledged"); err == nil || !strings.Contains(err.Error(), "undecided") {
				t.Errorf("GetOutcome returned %v and error %v, expected an undecided outcome", outcome, err)
			}
			if outcome, err := client.ResolveOutcome(t.Context(), "unacknowledged", f.getStatus().Version); err == nil {
				t.Errorf("ResolveOutcome returned %v, expected an undecided outcome", outcome)
			}
		}
		f.restartNodes(4, 5)
		time.Sleep(30 * time.Second)
		checkCluster(t, f, client)
	})
}

func TestRewindPreservesAReplicaThatMayHaveRetainedCommits(t *testing.T) {
	runRecoveryWithAnUncommittedEntry(t, func(t *testing.T, f *fixture, _ *quire.Client) {
		for _, index := range []int{3, 4, 5} {
			names, err := f.GetFS(index).List(testcluster.DataDirectory)
			if !slices.ContainsFunc(names, func(name string) bool {
				_, err := f.GetFS(index).Stat(path.Join(testcluster.DataDirectory, name, "shard"))
				return strings.HasPrefix(name, "dropped-history-") && err == nil
			}) {
				t.Errorf("node %d has the files %q (error %v), expected its previous replica too", index, names, err)
			}
		}
	})
}

func TestRetainedEntryWithoutABundleIsDiscarded(t *testing.T) {
	runRecoveryWithAnUncommittedEntry(t, func(t *testing.T, f *fixture, client *quire.Client) {
		if status := f.getStatus(); status.Healthy {
			_, err := client.Stat(t.Context(), "a/0")
			f.requireNoError(err)
		}
		f.requireObjects()
		f.requireCommit(client)
		f.CutPower(0, 1, 2, 3, 4, 5)
		f.restartNodes(0, 1, 2, 3, 4, 5)
		f.waitUntilSettled(6)
		if outcome, err := client.GetOutcome(t.Context(), "unacknowledged"); err != nil || outcome.Committed {
			t.Errorf("GetOutcome returned %v and error %v, expected an abort", outcome, err)
		}
		if commitWithID(t.Context(), client, "unacknowledged") == nil {
			t.Error("a resend of the discarded commit succeeded")
		}
		if _, err := client.Stat(t.Context(), "unacknowledged"); !errors.Is(err, quire.ErrNotFound) {
			t.Errorf("Stat of the discarded put returned %v, expected not_found", err)
		}
	})
}

// commitWithID puts the key id in the transaction id.
func commitWithID(ctx context.Context, client *quire.Client, id string) error {
	transaction := client.Begin(quire.WithID(id))
	transaction.Put(id, nil)
	_, err := transaction.Commit(ctx)
	return err
}

func TestRecoveryReportsTheOutcomeOfTheLastCommitWithoutTheLostNode(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		indexes := f.listLeaderFirst()
		client := f.Connect(indexes[1:]...)
		f.requireNoError(commitWithID(t.Context(), client, "last"))
		f.CutPower(indexes...)
		f.restartNodes(indexes[1:]...)
		f.forceRecovery(indexes[1])
		if outcome, err := client.GetOutcome(t.Context(), "last"); err != nil || !outcome.Committed {
			t.Errorf("GetOutcome returned %v and error %v, expected a commit", outcome, err)
		}
	})
}

func TestDroppedRemovalOfAllStorageNodesStrandsNoData(t *testing.T) {
	runCluster(t, newOptionsWithoutLaterSeeds(), func(t *testing.T, f *fixture) {
		time.Sleep(5 * time.Second)
		f.CutPower(laggingIndex)
		image, admin := f.CopyDisk(revertedIndex), f.Connect(holderIndex)
		for range 3 {
			f.getNodeStatus(f.AddNode())
		}
		for index := 3; index < 6; index++ {
			id := f.drainNode(index)
			f.retryUntilSuccess(func() error { return admin.RemoveNode(t.Context(), id, quire.RemoveOptions{}) })
		}
		f.recoverFromImage(image)
		f.restartNodes(holderIndex, 6, 7, 8)
		time.Sleep(30 * time.Second)
		f.requireObjects()
		admin = f.Connect(laggingIndex)
		for id := uint64(4); id <= 6; id++ {
			f.requireNoError(admin.RemoveNode(t.Context(), id, quire.RemoveOptions{Force: true, AcceptDataLoss: true}))
		}
		f.waitUntilSettled(6)
		f.requireObjects()
	})
}
