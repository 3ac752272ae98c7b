package formattest

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	// basicArchiveName is the only archive without the contents of this file.
	basicArchiveName = "0.1.0.zip"
	// The versions of the commits that writeExtendedContents makes.
	bulkPutVersion, bulkMoveVersion, lastExtendedVersion = lastVersion + 1, lastVersion + 2, lastVersion + 3
	// bulkKeyCount keys make a journal block that is large enough for Huffman coding.
	bulkKeyCount = 200
	resolveCount = 8
	repairDelay  = 7 * time.Minute
	// hiddenPrefix is spelled out, so that a change of keyspace.HiddenPrefix fails the test.
	hiddenPrefix = "\xfehidden/"
)

// hiddenBodies are the keys of a multipart upload.
var hiddenBodies = map[string][]byte{
	hiddenPrefix + "acme/.quire-s3/uploads/1-h": {}, hiddenPrefix + "acme/.quire-s3/parts/1-h/00001": note,
}

// listBulkKeys returns bulkKeyCount keys under prefix in ascending order.
func listBulkKeys(prefix string) (keys []string) {
	for index := range bulkKeyCount {
		keys = append(keys, fmt.Sprintf("%s%x", prefix, sha256.Sum224([]byte{byte(index)})))
	}
	slices.Sort(keys)
	return keys
}

// writeExtendedContents leaves these in the logs: a Huffman-coded journal block, a record that copies
// the names of moved keys, hidden keys, a batch of resolves and a map difference. It changes no
// ordinary key for good.
func writeExtendedContents(t *testing.T, client *quire.Client, versionOffset quire.Version) {
	for _, addWrites := range []func(*quire.Tx){
		func(tx *quire.Tx) {
			for _, key := range listBulkKeys("bulk/from/") {
				tx.Put(key, []byte(key))
			}
		},
		func(tx *quire.Tx) { tx.MovePrefix("bulk/from/", "bulk/to/") },
		func(tx *quire.Tx) {
			tx.DeletePrefix("bulk/")
			for key, body := range hiddenBodies {
				tx.Put(key, body)
			}
		},
	} {
		tx := client.Begin()
		addWrites(tx)
		_, err := tx.Commit(t.Context())
		requireNoError(t, err)
	}
	var resolves sync.WaitGroup
	for index := range resolveCount {
		resolves.Go(func() {
			if _, err := client.ResolveOutcome(t.Context(), fmt.Sprint("resolved-", index), versionOffset+lastExtendedVersion); err != nil {
				t.Error(err)
			}
		})
	}
	resolves.Wait()
	_, err := client.ConfigureCluster(t.Context(), quire.ConfigureOptions{InitOptions: quire.InitOptions{RepairDelay: repairDelay}})
	requireNoError(t, err)
	// The journals are synced after a delay.
	time.Sleep(time.Second)
}

func checkExtendedContents(t *testing.T, client *quire.Client, versionOffset quire.Version) {
	checkBulkKeys(t, client, versionOffset)
	for key, expected := range hiddenBodies {
		if stored, err := client.Get(t.Context(), key); err != nil || !bytes.Equal(stored.Body, expected) {
			t.Errorf("key %q does not have its %d bytes; error %v", key, len(expected), err)
		}
	}
	for index := range resolveCount {
		if outcome, err := client.GetOutcome(t.Context(), fmt.Sprint("resolved-", index)); err != nil || outcome.Committed {
			t.Errorf("resolve %d has outcome %+v with error %v, expected an abort", index, outcome, err)
		}
	}
	if status, err := client.GetClusterStatus(t.Context()); err != nil || status.Settings.RepairDelayMs != uint64(repairDelay.Milliseconds()) {
		t.Errorf("the status is %+v with error %v, expected a repair delay of %v", status, err, repairDelay)
	}
}

// checkBulkKeys reads the deleted keys from the journal, from an old version and from the conflict history.
func checkBulkKeys(t *testing.T, client *quire.Client, versionOffset quire.Version) {
	sources, destinations := listBulkKeys("bulk/from/"), listBulkKeys("bulk/to/")
	expectedChanges := map[quire.Version][]string{
		versionOffset + bulkPutVersion: sources, versionOffset + bulkMoveVersion: slices.Concat(sources, destinations), versionOffset + lastExtendedVersion: destinations,
	}
	for event, err := range client.Watch(t.Context(), "bulk/", quire.AfterVersion(versionOffset+lastVersion)) {
		requireNoError(t, err)
		if !slices.EqualFunc(event.Changes, expectedChanges[event.Version], func(change quire.Change, key string) bool { return change.Key == key }) {
			t.Errorf("the %d changes of version %d have unexpected keys", len(event.Changes), event.Version)
		}
		if delete(expectedChanges, event.Version); event.Version == versionOffset+lastExtendedVersion {
			break
		}
	}
	if len(expectedChanges) > 0 {
		t.Errorf("the watch omitted %d versions", len(expectedChanges))
	}
	snapshot, err := client.SnapshotAt(t.Context(), versionOffset+bulkMoveVersion)
	requireNoError(t, err)
	defer snapshot.Close()
	for index, key := range destinations {
		if stored, err := snapshot.Get(t.Context(), key); err != nil || string(stored.Body) != sources[index] {
			t.Fatalf("key %q is %+v at version %d, with error %v", key, stored, versionOffset+bulkMoveVersion, err)
		}
	}
	tx := client.Begin(quire.AtSnapshot(versionOffset + bulkPutVersion))
	tx.DependOnKey(destinations[0])
	tx.Put("conflicting", nil)
	if _, err := tx.Commit(t.Context()); !errors.Is(err, quire.ErrAborted) {
		t.Errorf("a commit that missed the move returned %v, expected ErrAborted", err)
	}
}
