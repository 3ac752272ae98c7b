package healtest

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
)

func (f *unrecordedFixture) requireError(operation string, err, expected error) {
	f.t.Helper()
	if !errors.Is(err, expected) {
		f.t.Errorf("%s returned the error %v, expected %v", operation, err, expected)
	}
}

func (f *unrecordedFixture) readFirstEvent(client *quire.Client, after quire.Version) (event quire.WatchEvent, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), 10*time.Second)
	defer cancel()
	for event, err = range client.Watch(ctx, "", quire.AfterVersion(after)) {
		break
	}
	return event, err
}

// requireVersionRefusal fails if the node answers a read at version.
func (f *unrecordedFixture) requireVersionRefusal(index int, version quire.Version) {
	f.t.Helper()
	f.requireValuesOrRefusal(index, version, "a refusal")
}

func TestForcedRecoveryRefusesReferencesToTheDroppedHistory(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f, ctx := startUnrecorded(t, 3, 1), t.Context()
		client := f.Connect(0, 1)
		retainedVersion := f.putValues(client, "retained")
		time.Sleep(2 * time.Second)
		images := []*vfs.MemFS{f.CopyDisk(0), f.CopyDisk(1)}
		lostVersion := f.putValues(client, "lost")
		lostCommit, err := client.Transact(ctx, func(tx *quire.Tx) error {
			tx.Put("lost", nil)
			_, err := tx.Get(ctx, spreadKeys[0])
			return err
		})
		f.requireError("the commit", err, nil)
		firstPage, err := client.Search(ctx, quire.MatchPrefix(""), quire.WithMinVersion(lostVersion), quire.WithPageSize(1))
		f.requireError("the search", err, nil)
		upload, err := client.Upload(ctx, bytes.NewReader(make([]byte, 5<<20)))
		f.requireError("the upload", err, nil)
		defer upload.Release()

		f.CutPower(0, 1, 2)
		for index, image := range images {
			f.ReplaceDisk(index, image)
			f.Restart(index)
		}
		f.forceRecovery(0, 1)
		newVersion := f.putValues(client, "new")
		for range 3 {
			f.putValues(client, "newer")
		}
		time.Sleep(2 * time.Second)

		_, err = f.readFirstEvent(client, lostVersion)
		f.requireError("the watch", err, quire.ErrJournalTruncated)
		_, err = client.SnapshotAt(ctx, lostVersion)
		f.requireError("SnapshotAt", err, quire.ErrSnapshotTooOld)
		_, err = client.Search(ctx, quire.MatchPrefix(""), quire.WithMinVersion(lostVersion))
		f.requireError("the search with a minimum version", err, quire.ErrSnapshotTooOld)
		_, err = client.Search(ctx, quire.MatchPrefix(""), quire.WithPageToken(firstPage.NextPageToken))
		f.requireError("the search with a page token", err, quire.ErrSnapshotTooOld)
		_, err = client.ResolveOutcome(ctx, lostCommit.ID, 0)
		f.requireError("ResolveOutcome", err, quire.ErrOutcomeExpired)
		guarded := client.Begin(quire.AtSnapshot(lostVersion))
		guarded.DependOnPrefix("lost")
		guarded.Put("guarded", nil)
		_, err = guarded.Commit(ctx)
		f.requireError("the commit with a precondition", err, quire.ErrOutcomeExpired)
		withUpload := client.Begin()
		withUpload.PutUpload("uploaded", upload)
		_, err = withUpload.Commit(ctx)
		f.requireError("the commit of an upload", err, quire.ErrUploadExpired)

		event, err := f.readFirstEvent(client, retainedVersion)
		if err != nil || event.Version != newVersion {
			t.Errorf("the watch after retained version %d returned version %d and the error %v, expected version %d", retainedVersion, event.Version, err, newVersion)
		}
	})
}

// The leader crashes with an entry that no follower has, and the next leader assigns its version to another
// commit. A recovery from the first leader's log then commits that entry.
func TestForcedRecoveryRefusesAVersionThatBothHistoriesAssigned(t *testing.T) {
	t.Parallel()
	const networkDelay = 10 * time.Millisecond
	forkCount := 0
	for hopCount := range time.Duration(9) {
		synctest.Test(t, func(t *testing.T) {
			f := startUnrecorded(t, 3, 1)
			f.Network.SetDelay(networkDelay, 0)
			leader := f.FindLeader()
			reverted, missing, client := (leader+1)%3, (leader+2)%3, f.Connect(leader)
			f.putValues(client, "old")
			time.Sleep(3 * time.Second)
			var commit sync.WaitGroup
			commit.Go(func() { _, _ = client.Put(t.Context(), "uncommitted", nil) }) // The crash may interrupt it.
			time.Sleep(hopCount*networkDelay + networkDelay/2)
			oldDisk := f.CopyDisk(reverted)
			f.isolateNodes(leader)
			f.Kill(leader)
			commit.Wait()
			lostVersion := f.putValues(f.Connect(reverted, missing), "lost")

			f.CutPower(reverted, missing)
			f.Heal()
			f.ReplaceDisk(reverted, oldDisk)
			f.Restart(reverted)
			f.Restart(leader)
			f.forceRecovery(leader, reverted)
			f.putValues(client, "new")
			if info, err := client.Stat(t.Context(), "uncommitted"); err == nil && info.Version == lostVersion {
				forkCount++
			}
			_, err := f.readFirstEvent(client, lostVersion)
			f.requireError("the watch", err, quire.ErrJournalTruncated)
		})
	}
	if forkCount == 0 {
		t.Error("no crash left an uncommitted entry in the leader's log")
	}
}
