package retentiontest

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestVersionsAndChangesFollowMoves(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx := f.Context()
		f.putText("t/a", "1")
		f.putText("other/secret", "12345")
		f.requireWrites(f.client.ListVersions(ctx, "t/a"), "t/a=1")
		start := f.setRetention("", time.Hour)
		f.putText("t/a", "12")
		f.putText("t/c", "123")
		requireValue(f.client.Move(ctx, "t/a", "t/b"))
		requireValue(f.client.Move(ctx, "t/b", "t/c", quire.Overwrite()))
		requireValue(f.client.Copy(ctx, "t/c", "t/copy"))
		requireValue(f.client.MovePrefix(ctx, "other/", "t/shared/"))
		f.passReadWindow()

		f.requireWrites(f.client.ListVersions(ctx, "t/c"), "t/c=2<t/b", "t/b=2<t/a", "t/c=3", "t/a=2", "t/a=1")
		f.requireWrites(f.client.ListVersions(ctx, "t/a"), "t/a deleted", "t/a=2", "t/a=1")
		f.requireWrites(f.client.ListVersions(ctx, "t/shared/secret"), "t/shared/secret=5<other/secret", "other/secret=5")
		changes := requireValue(f.client.ListChanges(ctx, "t/", start))
		f.requireWrites(changes.Changes, "t/a deleted", "t/c=2<t/a", "t/copy=2", "t/shared/secret=5<other/secret")
		f.requireWrites(requireValue(f.client.ListChanges(ctx, "t/", changes.Version)).Changes)

		tenant := f.connectWithToken("t/")
		f.requireWrites(tenant.ListVersions(ctx, "t/shared/secret"), "t/shared/secret=5")
		f.requireWrites(requireValue(tenant.ListChanges(ctx, "t/shared/", start)).Changes, "t/shared/secret=5")
		for _, err := range []error{
			getError(tenant.ListChanges(ctx, "other/", start)), getError(tenant.ResolveTime(ctx, "", time.Now())), getError(f.readTree(tenant, "other/", start)),
			getError(tenant.RevertPrefix(ctx, "other/", start, quire.RevertInto("t/x/"))),
			getError(tenant.Purge(ctx, "t/")), getError(tenant.SetRetention(ctx, "t/", time.Hour)),
			getError(f.connectWithToken("").Delete(ctx, keyspace.PurgePrefix)), getError(f.connectWithToken("").DeletePrefix(ctx, keyspace.HiddenPrefix)),
		} {
			f.requireError(err, quire.ErrPermissionDenied, "")
		}
	})
}

func (f *fixture) connectWithToken(prefix string) *quire.Client {
	client, _ := f.connectWithOptions(quire.TokenOptions{Prefix: prefix})
	return client
}

func TestVersionsOfAHotKeyArePaged(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.setRetention("t/", time.Hour)
		var expected []string
		for size := range 150 {
			key := []string{"t/a", "t/b"}[size/50%2]
			if size == 50 || size == 100 {
				source := []string{"t/b", "t/a"}[size/50%2]
				requireValue(f.client.Move(f.Context(), source, key))
				expected = append(expected, fmt.Sprintf("%s=%d<%s", key, size-1, source))
			}
			if size == 50 {
				expected = append(expected, "t/a deleted")
			}
			f.putText(key, strings.Repeat("x", size))
			expected = append(expected, fmt.Sprintf("%s=%d", key, size))
		}
		slices.Reverse(expected)
		f.requireWrites(f.client.ListVersions(f.Context(), "t/a"), expected...)
	})
}

func TestTreeReturnsAfterEveryNodeWasReplaced(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		ctx, original := f.Context(), tree{"t/" + strings.Repeat("k", quire.MaxKeyBytes-2): "longest", "t/d0/0\x00": "zero"}
		for index := range 30 {
			original[fmt.Sprintf("t/d%d/%d", index%3, index)] = f.generateBody(index * 40)
		}
		for key, body := range original {
			f.putText(key, body)
		}
		unretainedBody := f.generateBody(100_000)
		unretained := f.putText("u/a", unretainedBody)
		f.setRetention("t/", time.Hour)
		time.Sleep(time.Second)
		instant := time.Now()
		time.Sleep(time.Second)
		for key := range original {
			f.putText(key, "encrypted")
		}
		requireValue(f.client.DeletePrefix(ctx, "t/d1/"))
		requireValue(f.client.Delete(ctx, "u/a"))
		f.putText("t/note", "new")
		f.passReadWindow()
		f.cluster.CutPower(0, 1, 2)
		for index := range 3 {
			f.cluster.Restart(index)
		}
		for index := range 3 {
			f.cluster.WaitUntilHealthy(time.Minute)
			f.cluster.Kill(index)
			f.cluster.WipeDisk(index)
			f.cluster.Restart(index)
			time.Sleep(10 * time.Second)
		}
		f.cluster.WaitUntilHealthy(time.Minute)
		f.waitUntilErased(time.Minute, unretainedBody)

		f.requireError(getError(f.readTree(f.client, "u/", unretained+1)), quire.ErrSnapshotTooOld, "")
		f.requireError(getError(f.readTree(f.client, "", unretained+1)), quire.ErrSnapshotTooOld, "")
		f.requireError(getError(f.client.RevertPrefix(ctx, "t/", unretained)), quire.ErrSnapshotTooOld, `outside the retention of prefix "t/"`)
		f.requireError(getError(f.client.ResolveTime(ctx, "t/", instant.Add(-time.Minute))), quire.ErrSnapshotTooOld, "the history begins at")
		f.requireError(getError(f.client.ResolveTime(ctx, "t/", time.Now().Add(time.Hour))), quire.ErrInvalidArgument, "future")
		version := requireValue(f.client.ResolveTime(ctx, "t/", instant))
		f.requireTree("t/", version, original)
		result := requireValue(f.client.RevertPrefix(ctx, "t/", version))
		if expected := (quire.RevertResult{Version: result.Version, ObjectCount: 32, WrittenCount: 32, DeletedCount: 1}); result != expected {
			f.Fatalf("result is %+v, expected %+v", result, expected)
		}
		f.requireTree("t/", result.Version, original)
		if repeated := requireValue(f.client.RevertPrefix(ctx, "t/", version)); repeated.WrittenCount != 0 {
			f.Fatalf("the repeated revert wrote %d objects, expected 0", repeated.WrittenCount)
		}
	})
}

func TestRevertIntoAndInBatches(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		const objectCount = 12_000
		ctx := f.Context()
		f.setRetention("t/", time.Hour)
		version := requireValue(f.client.Transact(ctx, func(tx *quire.Tx) error {
			for index := range objectCount {
				tx.Put(fmt.Sprintf("t/%05d", index), nil)
			}
			return nil
		})).Version
		requireValue(f.client.MovePrefix(ctx, "t/", "t/moved/"))
		f.putText("restored/00001", "occupied")
		f.passReadWindow()
		f.requireError(getError(f.client.RevertPrefix(ctx, "t/", version, quire.RevertInto("restored/"))), quire.ErrAlreadyExists, "restored/00001")
		f.requireError(getError(f.client.RevertPrefix(ctx, "t/typo/", version)), quire.ErrNotFound, "t/typo/")
		f.requireError(getError(f.client.Revert(ctx, "t/00001", version+1000)), quire.ErrInvalidArgument, "future")
		result := requireValue(f.client.Revert(ctx, "t/00002", version, quire.RevertInto("restored/00002")))
		f.requireTree("restored/", result.Version, tree{"restored/00001": "occupied", "restored/00002": ""})

		expected := quire.RevertResult{Version: result.Version + 2, ObjectCount: objectCount, WrittenCount: objectCount}
		if result = requireValue(f.client.RevertPrefix(ctx, "t/", version, quire.RevertInto("copy/"), quire.RevertInBatches())); result != expected {
			f.Fatalf("result is %+v, expected %+v", result, expected)
		}
		requireValue(f.client.DeletePrefixInBatches(ctx, "t/", nil))
		requireValue(f.client.MovePrefixInBatches(ctx, "copy/", "t/", nil))
		changedKeys := make([]string, objectCount)
		for index := range changedKeys {
			changedKeys[index] = fmt.Sprintf("t/%05d=0", index)
		}
		f.requireWrites(requireValue(f.client.ListChanges(ctx, "t/", version)).Changes, changedKeys...)
	})
}
