package retentiontest

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func (f *fixture) waitUntilErased(timeout time.Duration, text string) {
	f.Helper()
	for deadline := time.Now().Add(timeout); len(f.findFiles(text)) > 0; time.Sleep(20 * time.Second) {
		if time.Now().After(deadline) {
			f.Fatalf("after %v, %d bytes are still in %q", timeout, len(text), f.findFiles(text))
		}
	}
}

func TestExpiryErasesOnlyWhatNoRetentionKeeps(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx, expiredBody, keptBody, revertedBody := f.Context(), f.generateBody(100_000), f.generateBody(1000), f.generateBody(1000)
		f.setRetention("t/", time.Minute)
		f.setRetention("t/long/", time.Hour)
		f.putText("t/short/expired", expiredBody)
		f.putText("t/short/reverted", revertedBody)
		version := f.putText("t/long/a", keptBody)
		requireValue(f.client.DeletePrefix(ctx, "t/"))
		f.passReadWindow()
		f.requireTree("t/short/", version, tree{"t/short/expired": expiredBody, "t/short/reverted": revertedBody})
		reverted := requireValue(f.client.Revert(ctx, "t/short/reverted", version)).Version
		time.Sleep(time.Minute)
		f.requireError(getError(f.readTree(f.client, "t/", version)), quire.ErrSnapshotTooOld, `outside the retention of prefix "t/"`)
		f.waitUntilErased(6*time.Minute, expiredBody)

		// A longer retention brings nothing back, also after a restart.
		f.setRetention("t/", 2*time.Hour)
		f.cluster.CutPower(0)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		f.requireError(getError(f.readTree(f.client, "t/", version)), quire.ErrSnapshotTooOld, "outside the retention")
		f.requireError(getError(f.client.ListChanges(ctx, "t/", version)), quire.ErrSnapshotTooOld, "outside the retention")
		f.requireWrites(f.client.ListVersions(ctx, "t/short/expired"))
		f.requireTree("t/long/", version, tree{"t/long/a": keptBody})
		f.requireTree("t/", reverted, tree{"t/short/reverted": revertedBody})

		f.requireError(getError(f.client.SetRetention(ctx, "t/long/", 0)), quire.ErrPreconditionFailed, "erases history")
		f.setRetention("t/long/", 0)
		f.passReadWindow()
		f.requireTree("t/long/", version, tree{"t/long/a": keptBody})
		f.setRetention("t/", 0)
		f.passReadWindow()
		f.requireError(getError(f.readTree(f.client, "t/long/", version)), quire.ErrSnapshotTooOld, "")
		f.waitUntilErased(15*time.Minute, keptBody)
	})
}

func TestPurgeErasesBytesFromEveryFile(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx, chunkedBody, inlineBody, keptBody := f.Context(), f.generateBody(1000), f.generateBody(60), f.generateBody(200_000)
		f.setRetention("t/", time.Hour)
		f.putText("t/user/chunked", chunkedBody)
		f.putText("t/user/inline", inlineBody)
		version := f.putText("t/other/a", keptBody)
		requireValue(f.client.DeletePrefix(ctx, "t/"))
		f.putText("t/user/inline", "current")
		time.Sleep(70 * time.Second)
		if len(f.findFiles(chunkedBody)) == 0 || len(f.findFiles(inlineBody)) == 0 {
			f.Fatal("findFiles does not find the retained bodies")
		}
		purged := requireValue(f.client.Purge(ctx, "t/user/"))
		f.putText("t/user/inline", "later")
		f.passReadWindow()
		for range 2 {
			f.requireError(getError(f.readTree(f.client, "t/user/", version)), quire.ErrSnapshotTooOld, `precedes the purge of prefix "t/user/"`)
			f.requireError(getError(f.client.RevertPrefix(ctx, "t/", version)), quire.ErrSnapshotTooOld, `precedes the purge of prefix "t/user/"`)
			f.requireWrites(f.client.ListVersions(ctx, "t/user/chunked"))
			f.requireWrites(f.client.ListVersions(ctx, "t/user/inline"), "t/user/inline=5", "t/user/inline=7")
			f.requireTree("t/other/", version, tree{"t/other/a": keptBody})
			f.requireTree("t/", purged, tree{"t/user/inline": "current"})
			f.waitUntilErased(15*time.Minute, chunkedBody)
			f.waitUntilErased(15*time.Minute, inlineBody)
			// The journals must still replay a commit that follows their retired segments.
			later := f.putText("later", "")
			time.Sleep(time.Second)
			f.cluster.CutPower(0)
			f.cluster.Restart(0)
			f.cluster.WaitUntilHealthy(time.Minute)
			f.requireTree("later", later, tree{"later": ""})
		}
	})
}

// The batch of the last transaction has the newest version as its snapshot, which the bundle floor of an idle cluster never passes.
func TestAbortedCommitOfAnIdleClusterKeepsNoPurgedBytes(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		ctx, body := f.Context(), f.generateBody(60)
		f.setRetention("t/", time.Hour)
		f.putText("t/purged/inline", body)
		f.putText("t/kept", "kept")
		requireValue(f.client.DeletePrefix(ctx, "t/purged/"))
		requireValue(f.client.Purge(ctx, "t/purged/"))
		time.Sleep(10 * time.Second)
		tx := f.client.Begin(quire.WithID("aborted"))
		tx.Put("t/kept", []byte("aborted"))
		requireValue(f.client.ResolveOutcome(ctx, tx.ID(), requireValue(tx.GetSnapshot(ctx))))
		if _, err := tx.Commit(ctx); err == nil {
			f.Fatal("the transaction has committed after ResolveOutcome, expected an abort")
		}
		f.waitUntilErased(30*time.Minute, body)
	})
}

func TestForwardClockStepExpiresNothing(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		body := f.generateBody(1000)
		f.setRetention("t/", time.Hour)
		version := f.putText("t/a", body)
		f.putText("t/a", "replacement")
		f.clockOffset.Store(int64(365 * 24 * time.Hour))
		f.setRetention("t/", 2*time.Hour)
		time.Sleep(5 * time.Minute)
		f.requireTree("t/", version, tree{"t/a": body})
	})
}

func TestPurgeErasesTheNamesOfDeletedKeys(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		const name = "name-of-a-purged-file"
		f.setRetention("t/", 24*time.Hour)
		for index := range 50 {
			f.putText(fmt.Sprintf("t/purged/%d-%s", index, name), f.generateBody(3000))
			f.putText(fmt.Sprint("t/kept/", index), "kept")
		}
		requireValue(f.client.DeletePrefix(f.Context(), "t/purged/"))
		requireValue(f.client.Purge(f.Context(), "t/purged/"))
		f.waitUntilErased(30*time.Minute, name)
		f.cluster.CutPower(0)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		requireValue(f.client.Get(f.Context(), "t/kept/0"))
	})
}
