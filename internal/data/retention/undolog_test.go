package retention

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestRewindUndoesOnlyLaterErasures(t *testing.T) {
	const erasedVersion, erasureVersion = 5, 20
	for version, isErased := range map[keyspace.Version]bool{erasureVersion - 1: false, erasureVersion: true} {
		var table Table
		table.erasures.addErasure(keyspace.NewErasure("key", erasedVersion), Horizon{Version: erasureVersion})
		replacement := row{version: 10, flags: flagPrevious, previous: object.Entry{Version: erasedVersion, Descriptor: encodeVersionDescriptor(erasedVersion)}}
		rows := []object.Entry{{Key: "key", Version: replacement.version, Descriptor: replacement.appendValue(nil)}}
		// An export stores the pending erasure in the row.
		if changedRows, err := table.ApplyErasures(rows, ErasureOptions{StoresVersions: true}); err != nil || len(changedRows) != 1 {
			t.Fatalf("ApplyErasures changed %d rows with error %v, expected 1", len(changedRows), err)
		}
		table.RewindToVersion(version)
		if _, isPending := table.erasures.findErasure("key", erasedVersion); isPending != isErased {
			t.Errorf("after a rewind to version %d the erasure is pending: %t, expected %t", version, isPending, isErased)
		}
		err := UndoRowErasures(rows, version)
		stored, decodeErr := decodeRow(rows[0])
		if err != nil || decodeErr != nil || (stored.checkNotErased("key") != nil) != isErased {
			t.Errorf("a rewind to version %d leaves %+v (errors %v and %v), expected isErased=%t", version, stored, err, decodeErr, isErased)
		}
	}
}
