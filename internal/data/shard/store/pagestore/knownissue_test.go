package pagestore

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssuePinRetainsWholeFilesAfterDeletesOnAFullDisk(t *testing.T) {
	knownissue.ExpectFailure(t, "a pin of 1% of the keys retains")
	fs, version := vfs.NewMem(), keyspace.InitialVersion
	subject := openStore(t, smallOptions.Open, fs, "store")
	for round := range 20 {
		version++
		commit := object.Commit{Version: version}
		for index := range 100 {
			commit.Mutations = append(commit.Mutations, object.Mutation{Key: fmt.Sprintf("%d/%02d-%02d", index/99, round, index), Descriptor: make([]byte, 5000)})
		}
		requireNoError(t, subject.Apply([]object.Commit{commit}))
		writeCheckpoint(t, subject, nil)
	}
	requireNoError(t, subject.Close())
	loadedBytes := measureDirectory(t, fs)
	subject = openStore(t, bindGuard(smallOptions, newFixedGuard(500<<20)), fs, "store")
	defer subject.Close()
	deletes := object.Commit{Version: version + 1}
	for _, entry := range scanRange(t, subject, version, keyspace.FullRange) {
		deletes.Mutations = append(deletes.Mutations, object.Mutation{Key: entry.Key})
	}
	requireNoError(t, subject.Apply([]object.Commit{deletes}))
	requireNoError(t, subject.RaiseFloors(versionmap.New(deletes.Version).Set(keyspace.NewPrefixRange("1/"), version)))
	settleStore(t, subject)
	if byteCount := measureDirectory(t, fs); byteCount > loadedBytes/5 {
		t.Errorf("a pin of 1%% of the keys retains %d of %d bytes, expected at most a fifth", byteCount, loadedBytes)
	}
}
