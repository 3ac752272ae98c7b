package pebblestore

import (
	"errors"
	"log/slog"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

func newEntry(key string, version keyspace.Version) object.Entry {
	return object.Entry{Key: key, Version: version, Descriptor: []byte("descriptor")}
}

func reclaimBelow(subject store.Store, floors versionmap.Map) error {
	err := subject.RaiseFloors(floors)
	for hasMore := true; hasMore && err == nil; {
		hasMore, err = subject.Reclaim(floors.GetMax(keyspace.FullRange))
	}
	return err
}

// checkReclamation requires that key "b" has one version after write and a reclamation at version 9.
func checkReclamation(t *testing.T, write func(store.Store) error) {
	subject, err := Open(store.Config{FS: vfs.NewMem(), Directory: "store", Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	defer subject.Close()
	if err := errors.Join(write(subject), reclaimBelow(subject, versionmap.New(9))); err != nil {
		t.Fatal(err)
	}
	if entries, _, err := subject.Export(keyspace.NewPrefixRange("b"), 9, store.Cursor{}, math.MaxInt); err != nil || len(entries) != 1 {
		t.Errorf("Export returned %d entries and error %v, expected 1 entry", len(entries), err)
	}
}

func TestImportsWithTheSameFirstEntryAreBothReclaimed(t *testing.T) {
	checkReclamation(t, func(subject store.Store) error {
		entries := []object.Entry{newEntry("a", 2), newEntry("b", 3), newEntry("b", 2)}
		return errors.Join(subject.Import(5, entries), subject.DropRange(keyspace.NewPrefixRange("a")), subject.Import(5, entries[:1]))
	})
}

func TestImportDoesNotLowerADeferredVersion(t *testing.T) {
	checkReclamation(t, func(subject store.Store) error {
		importFloors := versionmap.New(9).Set(keyspace.NewPrefixRange("b"), 0)
		return errors.Join(
			subject.Apply([]object.Commit{{Version: 9, Mutations: []object.Mutation{{Key: "b", Descriptor: []byte("descriptor")}}}}),
			reclaimBelow(subject, importFloors),
			subject.Import(5, []object.Entry{newEntry("b", 2)}),
			reclaimBelow(subject, importFloors),
			reclaimBelow(subject, versionmap.New(5)),
		)
	})
}
