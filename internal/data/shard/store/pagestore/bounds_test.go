package pagestore

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

func recomputeAllBounds(t *testing.T, subject store.Store) {
	for start := ""; start < keyspace.MaxBound; {
		var err error
		start, _, err = subject.(*Store).RecomputeBounds(start)
		requireNoError(t, err)
	}
}

func TestRecomputedBoundsChangeNoRead(t *testing.T) {
	compareWithPebbleStore(t, func(d *differential) []func() {
		recompute := func() {
			recomputeAllBounds(d.t, d.subject)
			d.compareReads(keyspace.FullRange)
		}
		return []func(){recompute, recompute, recompute}
	})
}

// The remaining pages are too large for a merge, and have writes above the floor.
func TestRecomputedBoundsHaveNoPartOfADeletedKey(t *testing.T) {
	subject := openStore(t, Options{PageBytes: 256}.Open, vfs.NewMem(), "store")
	defer subject.Close()
	var puts, deletes, rewrites []object.Mutation
	for index := range 200 {
		if index%20 < 8 {
			puts = append(puts, object.Mutation{Key: fmt.Sprintf("%02d/kept%03d", index/20, index), Descriptor: make([]byte, 40)})
			rewrites = append(rewrites, puts[index])
		} else {
			puts = append(puts, object.Mutation{Key: fmt.Sprintf("%02d/secret%03d", index/20, index), Descriptor: make([]byte, 40)})
			deletes = append(deletes, object.Mutation{Key: puts[index].Key})
		}
	}
	requireNoError(t, subject.Apply([]object.Commit{{Version: 2, Mutations: puts}, {Version: 3, Mutations: deletes}, {Version: 4, Mutations: rewrites}}))
	countSecretBounds := func() (count int) {
		for p := subject.(*Store).directory.findPage(""); p.keyRange.End < keyspace.MaxBound; p = subject.(*Store).directory.findPage(p.keyRange.End) {
			count += strings.Count(p.keyRange.End, "/s")
		}
		return count
	}
	if recomputeAllBounds(t, subject); countSecretBounds() == 0 || len(scanRange(t, subject, 2, keyspace.FullRange)) != len(puts) {
		t.Fatal("a bound or an old value has been removed above the floor")
	}
	requireNoError(t, subject.RaiseFloors(versionmap.New(3)))
	if recomputeAllBounds(t, subject); countSecretBounds() > 0 || len(scanRange(t, subject, 3, keyspace.FullRange)) != len(rewrites) {
		t.Errorf("%d bounds have a part of a deleted key, or an old value is lost", countSecretBounds())
	}
}
