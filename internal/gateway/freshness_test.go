package gateway_test

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// commitWithoutReplicas partitions the storage nodes from the others, and commits the writes of addWrites.
func (f *separatedFixture) commitWithoutReplicas(addWrites func(*quire.Tx)) quire.Result {
	for range 3 {
		f.requireOneAttempt(f.transactInFolder("a/", 0, func(tx *quire.Tx) { tx.Put("a/old", []byte("1")) }))
		time.Sleep(100 * time.Millisecond)
	}
	storageIndexes := []int{9, 10, 11, 12}
	f.cluster.Partition([]int{0, 1, 2, 3, 4, 5, 6, 7, 8}, storageIndexes)
	acknowledged, err := f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		addWrites(tx)
		return nil
	})
	if err != nil {
		f.Fatal(err)
	}
	return acknowledged
}

// runBehindStaleReplicas calls Transact when the replicas have applied "a/old" and not yet a later commit,
// which has replaced it by "a/new".
func (f *separatedFixture) runBehindStaleReplicas(function func(*quire.Tx, *quire.Listing) error) error {
	f.putObjects(map[string]string{"a/old": "1"})
	acknowledged := f.commitWithoutReplicas(func(tx *quire.Tx) {
		tx.Delete("a/old")
		tx.Put("a/new", []byte("2"))
	})
	var firstVersion quire.Version
	result, err := f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		listing, err := tx.List(f.Context(), "a/")
		if err != nil {
			return err
		}
		f.cluster.Heal()
		firstVersion = cmp.Or(firstVersion, listing.Version)
		return function(tx, listing)
	})
	if firstVersion >= acknowledged.Version {
		f.Fatalf("the first attempt read version %d, expected one below %d", firstVersion, acknowledged.Version)
	}
	if err == nil && result.Snapshot < acknowledged.Version {
		f.Errorf("Transact returned stale snapshot %d after version %d was acknowledged", result.Snapshot, acknowledged.Version)
	}
	return err
}

func TestTransactNeverReturnsFromAStaleSnapshot(t *testing.T) {
	var lastKey string
	for name, function := range map[string]func(*quire.Tx, *quire.Listing) error{
		"read only": func(*quire.Tx, *quire.Listing) error { return nil },
		"function error": func(_ *quire.Tx, listing *quire.Listing) error {
			if listing.Entries[0].Key != "a/new" {
				return errors.New("stale listing")
			}
			return nil
		},
		"precondition": func(tx *quire.Tx, _ *quire.Listing) error {
			tx.Copy("a/new", "b/new")
			return nil
		},
		"precondition of the function's own Commit": func(tx *quire.Tx, _ *quire.Listing) error {
			tx.Copy("a/new", "b/new")
			_, err := tx.Commit(context.Background())
			return err
		},
		"conflict of the function's own Commit": func(tx *quire.Tx, _ *quire.Listing) error {
			tx.Put("b/new", nil)
			_, err := tx.Commit(context.Background())
			return err
		},
		"write": func(tx *quire.Tx, listing *quire.Listing) error {
			tx.Copy(listing.Entries[0].Key, "b/new")
			return nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeparateRoles(t, func(f *separatedFixture) {
				err := f.runBehindStaleReplicas(func(tx *quire.Tx, listing *quire.Listing) error {
					lastKey = listing.Entries[0].Key
					return function(tx, listing)
				})
				if err != nil || lastKey != "a/new" {
					f.Errorf("the last attempt listed stale key %q, or returned %v", lastKey, err)
				}
			})
		})
	}
}

func TestAlteredSealedSourceIsRefused(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.commitWrites(newPut("a/1", "one"))
		version := f.commitWrites(newPut("a/2", "two"))
		var sealed []byte
		for _, peer := range f.peers {
			response, err := api.Read.Call(f.Context(), peer, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: "a/", Packed: true}}, TurnHoldMs: 1, MinSnapshot: version})
			if err != nil {
				f.Fatal(err)
			}
			// Only a forwarded read has seals here.
			_ = object.VisitDescriptors(response.Lists[0].PackedEntries, response.Lists[0].SealedTails, func(key, header, tail []byte, _ bool) {
				if string(key) == "a/1" {
					sealed = slices.Concat(header, tail)
				}
			})
		}
		moveSealed := func(from string, snapshot uint64, source []byte) error {
			request := newRequest(newMove(&quirev1.Transfer{From: from, To: "b", SealedSource: source}))
			request.Snapshot = snapshot
			_, err := api.Commit.Call(f.Context(), f.peers[0], request)
			return err
		}
		f.expectCode(moveSealed("a/2", version, sealed), errcode.InvalidArgument, "sealed_source")
		f.expectCode(moveSealed("a/1", version-1, sealed), errcode.InvalidArgument, "sealed_source")
		for index := range sealed {
			altered := slices.Clone(sealed)
			altered[index] ^= 1
			f.expectCode(moveSealed("a/1", version, altered), errcode.InvalidArgument, "sealed_source")
			f.expectCode(moveSealed("a/1", version, sealed[:max(index, 1)]), errcode.InvalidArgument, "sealed_source")
		}
		if err := moveSealed("a/1", version, sealed); err != nil {
			f.Fatal(err)
		}
		f.expectContents("a/2=two b=one")
	})
}
