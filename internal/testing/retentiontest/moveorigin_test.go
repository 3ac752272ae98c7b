package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestMoveKeepsItsOriginThroughAReturnAndAChangeOfAttributes(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		ctx := f.Context()
		f.setRetention("t/", time.Hour)
		replaceAttributes := func(tx *quire.Tx, key string) {
			tx.Copy(key, key, quire.Overwrite(), quire.ReplaceAttributes("text/csv", nil))
		}
		for prefix, moveObject := range map[string]func(tx *quire.Tx, a, b string){
			"t/return/": func(tx *quire.Tx, a, b string) { tx.Move(a, "t/other"); tx.Move("t/other", a); tx.Move(a, b) },
			"t/before/": func(tx *quire.Tx, a, b string) { replaceAttributes(tx, a); tx.Move(a, b) },
			"t/after/":  func(tx *quire.Tx, a, b string) { tx.Move(a, b); replaceAttributes(tx, b) },
		} {
			a, b := prefix+"a", prefix+"b"
			f.putText(a, "old")
			requireValue(f.client.Transact(ctx, func(tx *quire.Tx) error { moveObject(tx, a, b); return nil }))
			f.requireWrites(f.client.ListVersions(ctx, b), b+"=3<"+a, a+"=3")
		}

		// An object that ends at its own key has not moved, and neither has a copy.
		f.putText("t/a", "old")
		requireValue(f.client.Transact(ctx, func(tx *quire.Tx) error {
			tx.Move("t/a", "t/other")
			tx.Move("t/other", "t/a")
			replaceAttributes(tx, "t/a")
			tx.Copy("t/a", "t/copy")
			return nil
		}))
		f.requireWrites(f.client.ListVersions(ctx, "t/a"), "t/a=3", "t/a=3")
		f.requireWrites(f.client.ListVersions(ctx, "t/copy"), "t/copy=3")
	})
}
