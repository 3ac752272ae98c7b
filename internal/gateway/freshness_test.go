package gateway_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// commitWithoutReplicas partitions the storage nodes from the others, and commits the writes of addWrites.
// They then remain cut off from the voters.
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
	// A feed frame that waits behind the same partition as a forwarded read would reach the replica first.
	for gatewayIndex := 3; gatewayIndex < storageIndexes[0]; gatewayIndex++ {
		for _, storageIndex := range storageIndexes {
			f.cluster.Network.SetBlocked(f.cluster.GetAddress(gatewayIndex), f.cluster.GetAddress(storageIndex), false)
			f.cluster.Network.SetBlocked(f.cluster.GetAddress(storageIndex), f.cluster.GetAddress(gatewayIndex), false)
		}
	}
	// The gateways reconnect meanwhile.
	time.Sleep(300 * time.Millisecond)
	return acknowledged
}

// replaceWithoutReplicas commits the replacement of "a/old", which the replicas have applied, by "a/new".
func (f *separatedFixture) replaceWithoutReplicas() quire.Result {
	f.putObjects(map[string]string{"a/old": "1"})
	return f.commitWithoutReplicas(func(tx *quire.Tx) {
		tx.Delete("a/old")
		tx.Put("a/new", []byte("2"))
	})
}

func TestNoAttemptOfTransactReadsAStaleSnapshot(t *testing.T) {
	for name, function := range map[string]func(*quire.Tx) error{
		"read only": func(*quire.Tx) error { return nil },
		"precondition": func(tx *quire.Tx) error {
			tx.Copy("a/new", "b/new")
			return nil
		},
		"precondition of the function's own Commit": func(tx *quire.Tx) error {
			tx.Copy("a/new", "b/new")
			_, err := tx.Commit(context.Background())
			return err
		},
		"conflict of the function's own Commit": func(tx *quire.Tx) error {
			tx.Put("b/new", nil)
			_, err := tx.Commit(context.Background())
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeparateRoles(t, func(f *separatedFixture) {
				otherClient, acknowledged := f.cluster.Connect(), f.replaceWithoutReplicas()
				defer time.AfterFunc(100*time.Millisecond, f.cluster.Heal).Stop()
				result, err := otherClient.Transact(f.Context(), func(tx *quire.Tx) error {
					listing, err := tx.List(f.Context(), "a/")
					if err != nil {
						return err
					}
					if listing.Version < acknowledged.Version || listing.Entries[0].Key != "a/new" {
						f.Errorf("an attempt listed %q at stale version %d after version %d was acknowledged", listing.Entries[0].Key, listing.Version, acknowledged.Version)
					}
					return function(tx)
				})
				if err != nil || result.Snapshot < acknowledged.Version {
					f.Errorf("Transact returned snapshot %d and %v after version %d was acknowledged", result.Snapshot, err, acknowledged.Version)
				}
			})
		})
	}
}

func TestConfirmSnapshotRefusesAChangedFolder(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		older, newest := f.commitWrites(newPut("a/1", "")), f.commitWrites(newPut("a/2", ""))
		for snapshot, expected := range map[uint64]uint64{older: 0, newest: newest, newest + 1: 0} {
			response, err := api.ConfirmSnapshot.Call(f.Context(), f.peers[0], &quirev1.ConfirmSnapshotRequest{Snapshot: snapshot, Keys: []string{"a/"}})
			if err != nil || response.Snapshot != expected {
				f.Errorf("the confirmation of snapshot %d returned %v and error %v, expected %d", snapshot, response, err, expected)
			}
		}
	})
}

func (f *separatedFixture) openPeer(index int) *transport.Peer {
	pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.GetClientConfig().Dial, Path: transport.ClientPath})
	f.Cleanup(pool.Close)
	return pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(index)})
}

func TestReplicaBelowTheReadFloorReadsAfresh(t *testing.T) {
	options := quire.InitOptions{ConflictWindow: time.Second, ReadWindow: 2 * time.Second}
	runWithSeparateRolesAndOptions(t, options, func(f *separatedFixture) {
		f.putObjects(map[string]string{"a/key": "1"})
		time.Sleep(time.Second)
		for _, index := range []int{9, 10} {
			image := f.cluster.CopyDisk(index)
			for range 12 {
				f.putObjects(map[string]string{"a/key": "2"})
				time.Sleep(500 * time.Millisecond)
			}
			f.cluster.Kill(index)
			f.cluster.ReplaceDisk(index, image)
			// The read floor arrives from the leader, and the feed from a follower.
			leaderIndex := f.cluster.FindLeader()
			f.cluster.Partition([]int{index}, slices.DeleteFunc([]int{0, 1, 2}, func(voter int) bool { return voter == leaderIndex }))
			f.cluster.Restart(index)
			peers := []*transport.Peer{f.openPeer(index), f.openPeer(3), f.openPeer(4), f.openPeer(5)}
			var readers sync.WaitGroup
			for number := range 200 {
				readers.Go(func() {
					request := &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: fmt.Sprintf("%d/", number)}}, TurnHoldMs: 1}
					if _, err := api.Read.Call(f.Context(), peers[number%len(peers)], request); errcode.Has(err, errcode.SnapshotTooOld) {
						f.Errorf("a read without a snapshot returned %v", err)
					}
				})
				time.Sleep(5 * time.Millisecond)
			}
			readers.Wait()
			f.cluster.Heal()
		}
	})
}

func TestAlteredSealedSourceIsRefused(t *testing.T) {
	roles := []string{placement.RoleGateway, placement.RoleStorage, placement.RoleVoter}
	options := testcluster.Options{NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(0)}, ConfigureNode: func(index int, config *node.Config) { config.Role = roles[index] }}
	runWithOptions(t, options, func(f *fixture) {
		f.commitWrites(newPut("a/1", "one"))
		version := f.commitWrites(newPut("a/2", "two"))
		response, err := api.Read.Call(f.Context(), f.peers[0], &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: "a/", Packed: true}}, TurnHoldMs: 1})
		if err != nil {
			f.Fatal(err)
		}
		var sealed []byte
		_ = object.VisitDescriptors(response.Lists[0].PackedEntries, response.Lists[0].SealedTails, func(key, header, tail []byte, _ bool) {
			if string(key) == "a/1" {
				sealed = slices.Concat(header, tail, response.Lists[0].SealSuffix)
			}
		})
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
