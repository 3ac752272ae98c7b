package pagestore

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

func TestPinRetainsOnlyItsPagesAfterDeletesOnAFullDisk(t *testing.T) {
	fs, version := vfs.NewMem(), keyspace.InitialVersion
	subject := openStore(t, smallOptions.Open, fs, "store")
	for round := range 20 {
		version++
		commit := object.Commit{Version: version}
		for index := range 100 {
			commit.Mutations = append(commit.Mutations, object.Mutation{Key: fmt.Sprintf("%d/%02d-%02d", index/99, round, index), Descriptor: bytes.Repeat([]byte{byte(round), byte(index)}, 2500)})
		}
		requireNoError(t, subject.Apply([]object.Commit{commit}))
		writeCheckpoint(t, subject, nil)
	}
	requireNoError(t, subject.Close())
	loadedBytes := measureDirectory(t, fs)
	subject = openStore(t, bindGuard(smallOptions, newFixedGuard(500<<20)), fs, "store")
	defer func() { requireNoError(t, subject.Close()) }()
	pinnedRange := keyspace.NewPrefixRange("1/")
	expected := scanRange(t, subject, version, pinnedRange)
	deletes := object.Commit{Version: version + 1}
	for _, entry := range scanRange(t, subject, version, keyspace.FullRange) {
		deletes.Mutations = append(deletes.Mutations, object.Mutation{Key: entry.Key})
	}
	requireNoError(t, subject.Apply([]object.Commit{deletes}))
	requireNoError(t, subject.RaiseFloors(versionmap.New(deletes.Version).Set(pinnedRange, version)))
	settleStore(t, subject)
	if byteCount := measureDirectory(t, fs); byteCount > loadedBytes/5 {
		t.Errorf("a pin of 1%% of the keys retains %d of %d bytes, expected at most a fifth", byteCount, loadedBytes)
	}
	t.Logf("%d of %d bytes remain", measureDirectory(t, fs), loadedBytes)
	for restartCount := range 2 {
		if actual := scanRange(t, subject, version, pinnedRange); len(actual) != 20 || !storetest.AreEntriesEqual(actual, expected) {
			t.Errorf("after %d restarts, the %d pinned entries differ from the 20 deleted ones", restartCount, len(actual))
		}
		requireNoError(t, subject.Close())
		subject = openStore(t, smallOptions.Open, fs, "store")
	}
}
