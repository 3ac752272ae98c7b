package retention

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestOnlyAKnownDeleteMarkerIsVisibleAfterItsErasure(t *testing.T) {
	const version = 10
	for name, test := range map[string]struct {
		erasureVersion keyspace.Version
		isExpected     bool
	}{"by release 0.5.0": {0, false}, "by its own commit": {version, false}, "by a later commit": {version + 1, true}} {
		var table Table
		table.erasures.addErasure(keyspace.NewErasure("key", version), Horizon{Version: test.erasureVersion})
		table.erasures.addErasure(keyspace.NewErasure("key", 5), Horizon{Version: min(test.erasureVersion, version)})
		deleted := row{version: version, flags: flagDelete | flagPrevious, previous: object.Entry{Version: 5, Descriptor: encodeVersionDescriptor(5)}}
		rows := []object.Entry{{Key: "key", Version: version, Descriptor: deleted.appendValue(nil)}}
		// The row stores no erasure version, as in a backup.
		_, err := table.ApplyErasures(rows, ErasureOptions{TimeMs: 1})
		stored, decodeErr := decodeRow(rows[0])
		if err != nil || decodeErr != nil || stored.isErasedMarker() != test.isExpected || !hasKnownPromotion(stored.previous.Descriptor) {
			t.Errorf("an erasure %s leaves %+v (errors %v and %v), expected isErasedMarker=%t", name, stored, err, decodeErr, test.isExpected)
		}
	}
	if hasKnownPromotion(new(object.Descriptor).Append(nil)) {
		t.Error("an erased descriptor of release 0.5.0 has a known promotion")
	}
}
