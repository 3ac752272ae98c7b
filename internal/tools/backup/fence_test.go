package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func discardResult[Result any](_ Result, err error) error { return err }

// callEachMethod returns, by name, the errors of the ways to reach the keys under prefix.
func callEachMethod(t *testing.T, client *quire.Client, prefix string) map[string]error {
	ctx := t.Context()
	errorsByMethod := map[string]error{
		"Read":      discardResult(client.Read(ctx, quire.Reads{Gets: []string{prefix + "absent"}})),
		"List":      discardResult(client.List(ctx, prefix)),
		"Search":    discardResult(client.Search(ctx, quire.MatchPrefix(prefix))),
		"GetUsage":  discardResult(client.GetUsage(ctx, prefix, 0)),
		"ListUsage": discardResult(client.ListUsage(ctx, prefix)),
		"Delete":    discardResult(client.Delete(ctx, prefix+"absent")),
		"Transact": discardResult(client.Transact(ctx, func(tx *quire.Tx) error {
			return discardResult(tx.List(ctx, prefix))
		})),
	}
	for _, err := range client.Watch(ctx, prefix, quire.WithProgressEvents()) {
		errorsByMethod["Watch"] = err
		break
	}
	return errorsByMethod
}

func requireFenced(t *testing.T, client *quire.Client, prefix string, isFenced bool) {
	t.Helper()
	for method, err := range callEachMethod(t, client, prefix) {
		if isRefused := errors.Is(err, quire.ErrUnavailable) && strings.Contains(err.Error(), "restore"); isRefused != isFenced || !isFenced && err != nil {
			t.Errorf("%s of %q returned %v, expected a refusal: %t", method, prefix, err, isFenced)
		}
	}
}

func TestUnfinishedRestoreIsUnavailableToOtherClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, _ := createBackup(t)
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1})
		interruptRestore(t, cluster.Connect(), fs)
		cluster.Kill(0)
		cluster.Restart(0)
		other := cluster.Connect()
		requireFenced(t, other, "notes/", true)
		if status, err := other.GetClusterStatus(t.Context()); err != nil || status.Healthy || !strings.Contains(strings.Join(status.Problems, ""), "restore") {
			t.Fatalf("the status is %+v with error %v, expected a problem that names the restore", status, err)
		}
		partial, err := other.Snapshot(t.Context())
		requireNoError(t, err)
		defer partial.Close()

		requireNoError(t, discardResult(Restore(t.Context(), cluster.Connect(), newOptions(fs))))
		if result, err := other.Search(t.Context(), quire.MatchPrefix("notes/")); err != nil || result.Total != noteCount {
			t.Fatalf("the search returned %+v with error %v, expected %d hits", result, err, noteCount)
		}
		requireError(t, discardResult(partial.List(t.Context(), "notes/")), quire.ErrSnapshotTooOld)
		requireSameObjects(t, other, source)
		requireFenced(t, other, "notes/", false)
	})
}

func TestFenceAppliesAtOnceOnEveryNodeAndOnlyToItsPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 4, Seed: 1})
		restoring := cluster.Connect()
		for index := range cluster.GetNodeCount() {
			other := cluster.Connect(index)
			requireNoError(t, discardResult(restoring.BeginRestoreFence(t.Context(), "acme/inbox/", "first")))
			requireFenced(t, other, "acme/inbox/2026/", true)
			requireFenced(t, other, "acme/outbox/", false)
			requireNoError(t, discardResult(other.List(t.Context(), "acme/")))
			requireError(t, discardResult(other.List(t.Context(), "acme/", quire.Recursive())), quire.ErrUnavailable)
			requireError(t, discardResult(other.MovePrefix(t.Context(), "acme/", "moved/")), quire.ErrUnavailable)
			requireError(t, discardResult(restoring.BeginRestoreFence(t.Context(), "acme/", "second")), quire.ErrAlreadyExists)
			if wasUnfinished, err := AbandonRestore(t.Context(), restoring, "acme/inbox/"); err != nil || !wasUnfinished {
				t.Fatalf("AbandonRestore returned %t and %v, expected true", wasUnfinished, err)
			}
			requireFenced(t, other, "acme/inbox/", false)
		}
	})
}

func TestCommitInFlightDoesNotPassANewFence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1})
		leaderIndex := cluster.FindLeader()
		slowIndex := (leaderIndex + 1) % 3
		restoring, other := cluster.Connect(leaderIndex), cluster.Connect(slowIndex)
		restoring.IgnoreRestoreFences()
		for _, readCount := range []int{1, 100} {
			prefix, tx := fmt.Sprintf("tenant-%d/", readCount), other.Begin()
			requireNoError(t, discardResult(other.Put(t.Context(), "opens-the-connection", nil)))
			requireNoError(t, discardResult(tx.GetSnapshot(t.Context())))
			for index := range readCount {
				tx.DependOnKey(fmt.Sprint(prefix, index))
			}
			tx.Put(prefix+"key", nil)
			cluster.Network.SetSendDelay(cluster.GetAddress(slowIndex), 100*time.Millisecond)
			result := make(chan error)
			go func() { result <- discardResult(tx.Commit(t.Context())) }()
			time.Sleep(20 * time.Millisecond)
			requireNoError(t, discardResult(restoring.BeginRestoreFence(t.Context(), prefix, "backup")))
			requireError(t, <-result, quire.ErrSnapshotTooOld)
		}
	})
}

func TestNodeWithoutTheFenceReturnsNoSearchHitOfTheRestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderIndex, gatewayIndex = 0, 2
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0)}, ConfigureNode: func(index int, config *node.Config) {
			config.Role = []string{"voter", "storage", "gateway"}[index]
		}})
		restoring, other := cluster.Connect(leaderIndex), cluster.Connect(gatewayIndex)
		restoring.IgnoreRestoreFences()
		requireFenced(t, other, "acme/", false)
		cluster.Network.SetBlocked(cluster.GetAddress(leaderIndex), cluster.GetAddress(gatewayIndex), true)
		requireNoError(t, discardResult(restoring.BeginRestoreFence(t.Context(), "acme/", "backup")))
		requireNoError(t, discardResult(restoring.Put(t.Context(), "acme/first", nil)))
		for range 40 {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			if result, err := other.Search(ctx, quire.MatchPrefix("acme/")); err == nil && result.Total > 0 {
				t.Fatalf("the search returned %d hits of an unfinished restore", result.Total)
			}
			<-ctx.Done()
			cancel()
		}
	})
}

func TestSearchThatEndsWithARestoreReturnsNoPartOfIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderIndex, gatewayIndex = 0, 2
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0)}, ConfigureNode: func(index int, config *node.Config) {
			config.Role = []string{"voter", "storage", "gateway"}[index]
		}})
		restoring, other := cluster.Connect(leaderIndex), cluster.Connect(gatewayIndex)
		restoring.IgnoreRestoreFences()
		requireFenced(t, other, "acme/", false)
		cluster.Network.SetSendDelay(cluster.GetAddress(gatewayIndex), 40*time.Millisecond)
		for duration := 20 * time.Millisecond; duration < 400*time.Millisecond; duration += 20 * time.Millisecond {
			prefix := fmt.Sprint(duration, "/")
			version := putVersion(t, restoring, "other/key", nil)
			time.Sleep(time.Second)
			var calls sync.WaitGroup
			calls.Go(func() {
				if result, err := other.Search(t.Context(), quire.MatchPrefix(prefix), quire.WithMinVersion(version+2)); err == nil && result.Total == 1 {
					t.Errorf("a search returned 1 of the 2 objects of a restore that took %v", duration)
				}
			})
			calls.Go(func() {
				for _, err := range other.ListVersions(t.Context(), prefix+"second") {
					if err != nil && !errors.Is(err, quire.ErrUnavailable) {
						t.Errorf("ListVersions returned error %v, expected a version or a refusal", err)
					}
					return
				}
				t.Errorf("an object of a restore that took %v has no versions", duration)
			})
			time.Sleep(time.Millisecond)
			requireNoError(t, discardResult(restoring.BeginRestoreFence(t.Context(), prefix, "backup")))
			putVersion(t, restoring, prefix+"first", nil)
			time.Sleep(duration)
			putVersion(t, restoring, prefix+"second", nil)
			requireNoError(t, discardResult(restoring.EndRestoreFence(t.Context(), prefix, "backup")))
			calls.Wait()
		}
	})
}

// The search passes the first check before the fence begins. The restore ends between the index's answer and the next read round.
func TestSearchWhoseAnswerPrecedesTheEndOfARestoreIsRepeated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderIndex, storageIndex, gatewayIndex = 0, 1, 2
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0)}, ConfigureNode: func(index int, config *node.Config) {
			config.Role = []string{"voter", "storage", "gateway"}[index]
		}})
		setGatewayBlocked := func(peerIndex int, isBlocked bool) {
			cluster.Network.SetBlocked(cluster.GetAddress(gatewayIndex), cluster.GetAddress(peerIndex), isBlocked)
		}
		restoring, other := cluster.Connect(leaderIndex), cluster.Connect(gatewayIndex)
		restoring.IgnoreRestoreFences()
		requireFenced(t, other, "acme/", false)
		time.Sleep(5 * time.Second)
		setGatewayBlocked(storageIndex, true)
		var search sync.WaitGroup
		defer search.Wait()
		search.Go(func() {
			if result, err := other.Search(t.Context(), quire.MatchPrefix("acme/")); err != nil || result.Total != 2 {
				t.Errorf("the search returned %+v with error %v, expected both objects of the restore", result, err)
			}
		})
		time.Sleep(10 * time.Millisecond)
		requireNoError(t, discardResult(restoring.BeginRestoreFence(t.Context(), "acme/", "backup")))
		putVersion(t, restoring, "acme/first", nil)
		time.Sleep(300 * time.Millisecond)
		setGatewayBlocked(leaderIndex, true)
		setGatewayBlocked(storageIndex, false)
		time.Sleep(10 * time.Millisecond)
		putVersion(t, restoring, "acme/second", nil)
		requireNoError(t, discardResult(restoring.EndRestoreFence(t.Context(), "acme/", "backup")))
		setGatewayBlocked(leaderIndex, false)
	})
}

func TestNodeThatStoresTheMapSlowlyServesNoPartOfARestore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const leaderIndex, gatewayIndex = 0, 2
		var isSlow atomic.Bool
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0)}, ConfigureNode: func(index int, config *node.Config) {
			if config.Role = []string{"voter", "storage", "gateway"}[index]; index == gatewayIndex {
				config.FS = observeOperations(config.FS, func(op errorfs.Op) error {
					if op.Kind == errorfs.OpFileSync && isSlow.Load() {
						time.Sleep(400 * time.Millisecond)
					}
					return nil
				})
			}
		}})
		restoring, other := cluster.Connect(leaderIndex), cluster.Connect(gatewayIndex)
		restoring.IgnoreRestoreFences()
		requireFenced(t, other, "acme/", false)
		watchResult := make(chan error)
		go func() {
			for _, err := range cluster.Connect(gatewayIndex).Watch(t.Context(), "watched/") {
				watchResult <- err
				return
			}
		}()
		time.Sleep(time.Second)
		isSlow.Store(true)
		writeUnderFence := func(prefix string) quire.Version {
			requireNoError(t, discardResult(restoring.BeginRestoreFence(t.Context(), prefix, "backup")))
			return putVersion(t, restoring, prefix+"first", nil)
		}
		writeUnderFence("watched/")
		if err := <-watchResult; !errors.Is(err, quire.ErrUnavailable) {
			t.Errorf("the waiting watch returned error %v, expected a refusal", err)
		}
		// Only the first request after a fence counts, since its read round would reveal the fence to later ones.
		for delay := time.Duration(0); delay < time.Second; delay += 100 * time.Millisecond {
			time.Sleep(3 * time.Second)
			prefix := fmt.Sprint(delay, "/")
			requireNoError(t, discardResult(other.List(t.Context(), prefix)))
			version := writeUnderFence(prefix)
			time.Sleep(delay)
			if results, err := other.ReadAt(t.Context(), version, quire.Reads{Gets: []string{prefix + "second"}}); !errors.Is(err, quire.ErrUnavailable) {
				t.Errorf("after %v, the read returned %+v with error %v, expected a refusal", delay, results, err)
			}
		}
		isSlow.Store(false)
	})
}
