package retentiontest

import (
	"testing"
	"time"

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
