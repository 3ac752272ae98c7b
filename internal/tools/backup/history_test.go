package backup

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// putNotes commits noteCount times, and returns the last result.
func putNotes(t *testing.T, client *quire.Client, prefix string, noteCount int) (result quire.Result) {
	t.Helper()
	for index := range noteCount {
		var err error
		result, err = client.Put(t.Context(), fmt.Sprint(prefix, index), []byte(prefix))
		requireNoError(t, err)
	}
	return result
}

func readFirstEvent(t *testing.T, client *quire.Client, after quire.Version) (event quire.WatchEvent, err error) {
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	for event, err = range client.Watch(ctx, "", quire.AfterVersion(after)) {
		break
	}
	return event, err
}

func TestRestoredClusterRefusesVersionsOfItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination, fs := startEmptyCluster(t, 1), startEmptyCluster(t, 3), vfs.NewMem()
		saved := putNotes(t, source, "saved/", 10)
		_, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		unsaved := putNotes(t, source, "unsaved/", 10)
		restored, err := Restore(t.Context(), destination, newOptions(fs))
		requireNoError(t, err)
		putNotes(t, destination, "new/", 30)

		for _, foreign := range []quire.Result{saved, unsaved} {
			_, err = readFirstEvent(t, destination, foreign.Version)
			requireError(t, err, quire.ErrJournalTruncated)
			_, err = destination.SnapshotAt(t.Context(), foreign.Version)
			requireError(t, err, quire.ErrSnapshotTooOld)
			_, err = destination.Search(t.Context(), quire.MatchText("saved"), quire.WithMinVersion(foreign.Version))
			requireError(t, err, quire.ErrSnapshotTooOld)
			_, err = destination.GetOutcome(t.Context(), foreign.ID)
			requireError(t, err, quire.ErrOutcomeExpired)
			_, err = destination.ResolveOutcome(t.Context(), foreign.ID, 0)
			requireError(t, err, quire.ErrOutcomeExpired)
			chosenID := fmt.Sprint("chosen-", foreign.Version)
			_, err = destination.ResolveOutcome(t.Context(), chosenID, foreign.Version)
			requireError(t, err, quire.ErrOutcomeExpired)
			requireError(t, putWithID(t, destination, chosenID), quire.ErrOutcomeExpired)
		}
		event, err := readFirstEvent(t, destination, restored.Version)
		requireNoError(t, err)
		if event.Version != restored.Version+1 || event.Changes[0].Key != "new/0" {
			t.Fatalf("the first event after version %d is %+v, expected the put of new/0", restored.Version, event)
		}
	})
}

func TestTwoRestoresOfOneBackupShareNoVersion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs := startEmptyCluster(t, 1), vfs.NewMem()
		putNotes(t, source, "saved/", 1)
		_, err := Create(t.Context(), source, newOptions(fs))
		requireNoError(t, err)
		clients := []*quire.Client{startEmptyCluster(t, 1), startEmptyCluster(t, 1)}
		var versions []quire.Version
		for _, client := range clients {
			_, err := Restore(t.Context(), client, newOptions(fs))
			requireNoError(t, err)
			versions = append(versions, putNotes(t, client, "new/", 3).Version)
		}
		for index, client := range clients {
			if _, err := client.SnapshotAt(t.Context(), versions[1-index]); err == nil {
				t.Errorf("cluster %d accepts version %d of the other cluster", index, versions[1-index])
			}
		}
	})
}

func TestVersionGapSurvivesCheckpointsRestartsAndJoins(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, fs, created := createBackup(t)
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1})
		_, err := Restore(t.Context(), cluster.Connect(), newOptions(fs))
		requireNoError(t, err)
		// The first restart replays the gap from the log, and the second finds it in a checkpoint.
		for _, delay := range []time.Duration{0, 3 * time.Minute} {
			time.Sleep(delay)
			cluster.CutPower(0, 1, 2)
			for index := range 3 {
				cluster.Restart(index)
			}
			cluster.WaitUntilHealthy(time.Minute)
		}
		cluster.AddNode()
		cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy && len(status.Nodes) == 4 })
		for index := range 4 {
			client := cluster.Connect(index)
			_, err = readFirstEvent(t, client, created.Version)
			requireError(t, err, quire.ErrJournalTruncated)
			requireSameObjects(t, client, source)
		}
	})
}

func TestBeginHistoryRefusesAClusterWithObjects(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := startEmptyCluster(t, 1)
		previous := putNotes(t, client, "saved/", 1)
		_, err := client.BeginHistory(t.Context(), 100)
		requireError(t, err, quire.ErrAlreadyExists)
		if next := putNotes(t, client, "new/", 1); next.Version != previous.Version+1 {
			t.Fatalf("version %d follows version %d", next.Version, previous.Version)
		}
	})
}

func TestNewClusterRefusesVersionsOfAnyOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, HasInitialGap: true})
		client := cluster.Connect()
		first := putNotes(t, client, "first/", 1)
		cluster.CutPower(0, 1, 2)
		for index := range 3 {
			cluster.Restart(index)
		}
		cluster.WaitUntilHealthy(time.Minute)
		if last := putNotes(t, client, "new/", 10); last.Version != first.Version+10 {
			t.Fatalf("10 commits after version %d ended at version %d", first.Version, last.Version)
		}
		for _, hasInitialGap := range []bool{false, true} {
			foreign := putNotes(t, testcluster.Start(t, testcluster.Options{NodeCount: 1, HasInitialGap: hasInitialGap}).Connect(), "old/", 5).Version
			_, watchErr := readFirstEvent(t, client, foreign)
			_, readErr := client.SnapshotAt(t.Context(), foreign)
			tx := client.Begin(quire.AtSnapshot(foreign))
			tx.DependOnKey("old/0")
			if _, commitErr := tx.Commit(t.Context()); watchErr == nil || readErr == nil || commitErr == nil {
				t.Fatalf("at version %d the watch, read and commit have the errors %v, %v and %v, expected three refusals", foreign, watchErr, readErr, commitErr)
			}
		}
		if event, err := readFirstEvent(t, client, 1); event.Version != first.Version {
			t.Fatalf("the first event after the empty store is %+v with error %v, expected version %d", event, err, first.Version)
		}
	})
}
