package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestDeletedObjectsExcludeErasedOnes(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
		defer pool.Close()
		f.enableVersioning("b/", time.Hour)
		f.putText("b/kept", "kept")
		replaced, erased := f.putText("b/kept", "erased"), f.putText("b/erased", "erased")
		requireValue(f.client.Delete(f.Context(), "b/kept"))
		requireValue(f.client.Delete(f.Context(), "b/erased"))
		requireValue(0, f.eraseVersion("b/erased", erased))
		requireValue(0, f.eraseVersion("b/kept", replaced))
		peer := pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(0)})
		changes := requireValue(api.ListChanges.Call(f.Context(), peer, &quirev1.ListChangesRequest{Prefix: "b/", DeletedOnly: true})).Changes
		if len(changes) != 1 || changes[0].Object.Key != "b/kept" {
			f.Fatalf("the deleted objects are %v, expected only b/kept", changes)
		}
	})
}

// listChanges sends request to the node at nodeIndex.
func (f *fixture) listChanges(nodeIndex int, request *quirev1.ListChangesRequest) (*quirev1.ListChangesResponse, error) {
	pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
	defer pool.Close()
	return api.ListChanges.Call(f.Context(), pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(nodeIndex)}), request)
}

func TestFirstPageOfChangesAtAStatedSnapshotAppliesLaterErasures(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		after, erased := f.putText("b/other", "other"), f.putText("b/a", "erased")
		deleted := requireValue(f.client.Delete(f.Context(), "b/a")).Version
		requireValue(0, f.eraseVersion("b/a", erased))
		request := &quirev1.ListChangesRequest{Prefix: "b/", After: after, Snapshot: erased}
		if page, err := f.listChanges(0, request); !errcode.Has(err, errcode.SnapshotTooOld) {
			f.Errorf("the first page is %v with error %v, expected snapshot_too_old", page, err)
		}
		if page := requireValue(f.listChanges(0, &quirev1.ListChangesRequest{Prefix: "b/", DeletedOnly: true, Snapshot: deleted})); len(page.Changes) > 0 {
			f.Errorf("the deleted objects are %v, expected none", page.Changes)
		}
		request.Start = []byte("b/a")
		if page := requireValue(f.listChanges(0, request)); len(page.Changes) != 1 {
			f.Errorf("a later page has the changes %v, expected b/a", page.Changes)
		}
	})
}

func TestFirstPageOfChangesAtAStatedSnapshotAppliesAPurgeThatTheReplicaLacks(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.setRetention("b/", time.Hour)
		request := &quirev1.ListChangesRequest{Prefix: "b/", After: f.putText("b/a", "first"), Snapshot: f.putText("b/a", "purged")}
		f.putText("b/a", "current")
		time.Sleep(time.Second)
		leaderIndex := f.cluster.FindLeader()
		followerIndex := (leaderIndex + 1) % 3
		leaderClient := f.cluster.Connect(leaderIndex)
		requireValue(f.listChanges(followerIndex, request))
		f.cluster.Partition([]int{leaderIndex, (leaderIndex + 2) % 3}, []int{followerIndex})
		requireValue(leaderClient.Purge(f.Context(), "b/"))
		defer time.AfterFunc(100*time.Millisecond, f.cluster.Heal).Stop()
		if page, err := f.listChanges(followerIndex, request); !errcode.Has(err, errcode.SnapshotTooOld) {
			f.Errorf("the first page is %v with error %v, expected snapshot_too_old", page, err)
		}
	})
}
