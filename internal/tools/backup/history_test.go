package backup

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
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
	for event, err = range client.Watch(t.Context(), "", quire.AfterVersion(after)) {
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
			_, err = destination.ResolveOutcome(t.Context(), "chosen-id", foreign.Version)
			requireError(t, err, quire.ErrOutcomeExpired)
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
