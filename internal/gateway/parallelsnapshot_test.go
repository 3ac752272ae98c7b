package gateway_test

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// countStorageSnapshots returns the number of fresh snapshots that the storage nodes have taken.
func (f *separatedFixture) countStorageSnapshots() (snapshotCount int) {
	for index, role := range separateMachines.roles {
		if role == placement.RoleStorage {
			snapshotCount += f.readMetric(index, `quire_gateway_stage_seconds_count{stage="snapshot"}`)
		}
	}
	return snapshotCount
}

// runWithEachRoute runs test with a client that discovers the gateways, one with a prefix token, and one that knows a single gateway.
func runWithEachRoute(t *testing.T, test func(f *separatedFixture, client *quire.Client)) {
	const gatewayIndex = 3
	for name, connectClient := range map[string]func(*separatedFixture) *quire.Client{
		"discovery":   func(f *separatedFixture) *quire.Client { return f.cluster.Connect() },
		"one gateway": func(f *separatedFixture) *quire.Client { return f.cluster.Connect(gatewayIndex) },
		"prefix token": func(f *separatedFixture) *quire.Client {
			token, err := f.client.CreateToken(f.Context(), quire.TokenOptions{Prefix: "a/"})
			if err != nil {
				f.Fatal(err)
			}
			config := f.cluster.GetClientConfig()
			config.Token = token.Secret
			client, err := quire.Connect(f.Context(), config)
			if err != nil {
				f.Fatal(err)
			}
			f.Cleanup(func() { _ = client.Close() })
			return client
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithSeparateRoles(t, func(f *separatedFixture) {
				routed := &separatedFixture{T: f.T, client: connectClient(f)}
				// The first transaction makes the client locate the shards.
				routed.requireOneAttempt(routed.transactInFolder("a/", 0, func(tx *quire.Tx) { tx.Put("a/old", []byte("1")) }))
				time.Sleep(2 * time.Second)
				test(f, routed.client)
			})
		})
	}
}

func TestStorageNodesTakeNoSnapshotsForTransactions(t *testing.T) {
	runWithEachRoute(t, func(f *separatedFixture, client *quire.Client) {
		const transactionCount = 200
		f.client = client
		initialCount := f.countStorageSnapshots()
		var clients sync.WaitGroup
		for index := range transactionCount {
			folder := fmt.Sprintf("a/%d/", index)
			clients.Go(func() {
				f.requireOneAttempt(f.transactInFolder(folder, 0, func(tx *quire.Tx) { tx.Put(folder+"key", nil) }))
			})
			time.Sleep(5 * time.Millisecond)
		}
		clients.Wait()
		if count := f.countStorageSnapshots() - initialCount; count > transactionCount/10 {
			f.Errorf("the storage nodes took %d snapshots for %d transactions, expected at most a tenth as many", count, transactionCount)
		}
	})
}

func TestReplicaThatIsBehindReadsAgain(t *testing.T) {
	runWithEachRoute(t, func(f *separatedFixture, client *quire.Client) {
		// The commit lies in a subfolder, so that the turn on "a/" does not wait for it.
		acknowledged := f.commitWithoutReplicas(func(tx *quire.Tx) { tx.Put("a/child/new", nil) })
		defer time.AfterFunc(100*time.Millisecond, f.cluster.Heal).Stop()
		_, err := client.Transact(f.Context(), func(tx *quire.Tx) error {
			listing, err := tx.List(f.Context(), "a/")
			if err == nil && (listing.Version < acknowledged.Version || len(listing.Prefixes) != 1) {
				f.Errorf("an attempt listed prefixes %q at stale version %d after version %d was acknowledged", listing.Prefixes, listing.Version, acknowledged.Version)
			}
			return err
		})
		if err != nil {
			f.Error(err)
		}
	})
}

func TestSealFromBeforeAnOverwriteMovesTheNewBody(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		f.putObjects(map[string]string{"a/source": "old"})
		peer := f.openPeer(3)
		listing, err := api.Read.Call(f.Context(), peer, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: "a/", Packed: true}}, TurnHoldMs: 1})
		if err != nil {
			f.Fatal(err)
		}
		transfer := &quirev1.Transfer{From: "a/source", To: "b/destination"}
		err = object.VisitDescriptors(listing.Lists[0].PackedEntries, listing.Lists[0].SealedTails, func(_, header, tail []byte, _ bool) {
			transfer.SealedSource = slices.Concat(header, tail, listing.Lists[0].SealSuffix)
		})
		if err != nil || len(listing.Lists[0].SealedTails) == 0 {
			f.Fatalf("the listing has no sealed descriptor (error %v)", err)
		}
		overwrite, err := f.client.Put(f.Context(), "a/source", []byte("new"))
		if err != nil {
			f.Fatal(err)
		}
		if _, err := api.Commit.Call(f.Context(), peer, &quirev1.CommitRequest{Snapshot: overwrite.Version, Writes: []*quirev1.Write{newMove(transfer)}}); err != nil {
			f.Fatal(err)
		}
		f.requireBodies(map[string]string{"b/destination": "new"})
	})
}
