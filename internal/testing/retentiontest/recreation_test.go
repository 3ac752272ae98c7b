package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestObjectThatReplacesAMovedOneHasNoOrigin(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx := f.Context()
		f.setRetention("t/", time.Hour)
		version := f.putText("t/a", "old")
		requireValue(f.client.Transact(ctx, func(tx *quire.Tx) error {
			tx.Move("t/a", "t/0")
			tx.Put("t/a", []byte("newer"))
			return nil
		}))
		requireValue(f.client.Move(ctx, "t/a", "t/b"))
		f.requireWrites(requireValue(f.client.ListChanges(ctx, "t/", version)).Changes, "t/0=3<t/a", "t/a deleted", "t/b=5")
		f.requireWrites(f.client.ListVersions(ctx, "t/b"), "t/b=5<t/a", "t/a=5")
		f.requireWrites(f.client.ListVersions(ctx, "t/a"), "t/a deleted", "t/a=5", "t/a=3")
		for commit, err := range f.client.Watch(ctx, "t/", quire.AfterVersion(version)) {
			if changes := requireValue(commit, err).Changes; changes[0].MovedFrom != "t/a" || changes[1].MovedFrom != "" {
				f.Errorf("the watch has the changes %+v, expected one move and one put", changes)
			}
			break
		}
	})
}
