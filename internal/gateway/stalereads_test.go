package gateway_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// describeReads lists "a/" first, so that it takes a turn, and then reads outside that folder.
func describeReads(ctx context.Context, reader quire.Reader) (string, quire.Version, error) {
	listing, err := reader.List(ctx, "a/")
	if err != nil {
		return "", 0, err
	}
	description := fmt.Sprint(len(listing.Entries), listing.Prefixes)
	for _, key := range []string{"m/key", "m/absent/key"} {
		info, err := reader.Stat(ctx, key)
		if err != nil && !errors.Is(err, quire.ErrNotFound) {
			return "", 0, err
		}
		description += fmt.Sprint(" ", info.Version)
	}
	for item, err := range reader.Scan(ctx, "s/part", quire.Recursive()) {
		if err != nil {
			return "", 0, err
		}
		description += " " + item.Key
	}
	return description, listing.Version, nil
}

// Each case is a commit that the replicas have not applied when a read-only Transact begins.
func TestReadOnlyTransactSeesEveryKindOfUnappliedCommit(t *testing.T) {
	putAmongOthers := func(format string, otherKeyCount int) func(*quire.Tx) {
		return func(tx *quire.Tx) {
			for index := range otherKeyCount {
				tx.Put(fmt.Sprintf(format, index), nil)
			}
			tx.Put("m/absent/key", nil)
		}
	}
	for name, addWrites := range map[string]func(*quire.Tx){
		"new child prefix":     func(tx *quire.Tx) { tx.Put("a/new/deep/key", nil) },
		"deleted child prefix": func(tx *quire.Tx) { tx.Delete("a/child/key") },
		"other folder":         func(tx *quire.Tx) { tx.Put("m/key", nil) },
		"partial prefix":       func(tx *quire.Tx) { tx.Put("s/partial/deep/key", nil) },
		"between two keys of the parent folder": func(tx *quire.Tx) {
			tx.Put("m/a", nil)
			tx.Put("m/absent/key", nil)
			tx.Put("m/z", nil)
		},
		"large record": putAmongOthers("c/%d", 3000),
		"many folders": putAmongOthers("c/%d/key", 5000),
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeparateRoles(t, func(f *separatedFixture) {
				f.putObjects(map[string]string{"a/old": "1", "a/child/key": "1", "m/key": "1"})
				acknowledged := f.commitWithoutReplicas(addWrites)
				defer time.AfterFunc(100*time.Millisecond, f.cluster.Heal).Stop()
				var actual string
				var firstVersion quire.Version
				_, err := f.client.Transact(f.Context(), func(tx *quire.Tx) (err error) {
					var version quire.Version
					actual, version, err = describeReads(f.Context(), tx)
					firstVersion = cmp.Or(firstVersion, version)
					return err
				})
				if err != nil || firstVersion < acknowledged.Version {
					f.Fatalf("the first attempt read version %d, expected at least %d; Transact returned %v", firstVersion, acknowledged.Version, err)
				}
				if expected, _, err := describeReads(f.Context(), f.client); err != nil || actual != expected {
					f.Errorf("the last attempt read %q, expected %q (error %v)", actual, expected, err)
				}
				stale := &quirev1.ConfirmSnapshotRequest{Snapshot: acknowledged.Version - 1, Keys: []string{"a/", "m/key", "m/absent/key", "s/part"}}
				if response, err := api.ConfirmSnapshot.Call(f.Context(), f.openPeer(3), stale); err != nil || response.Snapshot != 0 {
					f.Errorf("the confirmation of the stale snapshot returned %v and error %v, expected snapshot 0", response, err)
				}
			})
		})
	}
}

func TestSealedMovesKeepEveryKindOfBody(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		bodies := map[string][]byte{}
		for index, size := range []int{0, 1, 64, 65, 127, 128, 129, 2048, 300 << 10, 5 << 20} {
			for _, isInline := range []bool{false, true} {
				name := fmt.Sprint(size, isInline)
				bodies[name] = bytes.Repeat([]byte{byte(index)}, size)
				if _, err := f.client.Transact(f.Context(), func(tx *quire.Tx) error {
					if isInline {
						tx.DependOnKey("a/" + name)
					}
					tx.Put("a/"+name, bodies[name], quire.WithMetadata(map[string]string{"name": name}))
					tx.Put("a/"+name+"/child", nil)
					return nil
				}); err != nil {
					f.Fatal(err)
				}
			}
		}
		// More destination folders than a commit registers, so that both kinds of absence check run.
		moveAll := func(tx *quire.Tx) {
			for name := range bodies {
				tx.Move("a/"+name, "z/"+name+"/key")
			}
		}
		for name := range bodies {
			f.putObjects(map[string]string{"z/" + name + "/key": "occupied"})
			if _, err := f.transactInFolder("a/", 0, moveAll); !errors.Is(err, quire.ErrAlreadyExists) {
				f.Fatalf("the move onto the occupied destination of %q returned %v, expected already_exists", name, err)
			}
			f.requireOneAttempt(f.client.Delete(f.Context(), "z/"+name+"/key"))
		}
		if _, err := f.transactInFolder("a/", 0, moveAll); err != nil {
			f.Fatal(err)
		}
		for name, expected := range bodies {
			moved, err := f.client.Get(f.Context(), "z/"+name+"/key")
			if err != nil || !bytes.Equal(moved.Body, expected) || !maps.Equal(moved.Metadata, map[string]string{"name": name}) {
				f.Errorf("the body or metadata of %q differs after its move (error %v)", name, err)
			}
		}
	})
}
