package quire_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var baseSupport = release.Support{Release: "v0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}

func TestClientSendsNoFieldThatANodeWouldIgnore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), startMockCluster(t, 1, baseSupport).connectClient(t)
		_, snapshotErr := client.SnapshotAt(ctx, mockSnapshot)
		_, putErr := client.Put(api.WithVersioningDependency(ctx), "key", nil)
		for field, err := range map[string]error{
			"ReadRequest.history_snapshot": snapshotErr, "CommitRequest.depends_on_versioning": putErr,
			"SetRestoreFenceRequest.snapshot": client.BeginRestoreFenceAt(ctx, "acme/", "source", mockSnapshot),
		} {
			requireError(t, err, quire.ErrUnavailable)
			requireEqual(t, "presence of "+field+" in "+err.Error(), strings.Contains(err.Error(), field), true)
		}

		_, err := client.Transact(ctx, func(tx *quire.Tx) error {
			for range 2 {
				if _, err := tx.List(ctx, "acme/"); err != nil {
					return err
				}
			}
			tx.Put("key", nil, quire.WithMetadata(map[string]string{"name": "value"}))
			return nil
		})
		requireNoError(t, err)
	})
}

func TestRequestWithANewFieldGoesToTheUpgradedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 3, baseSupport, baseSupport)
		for range 10 {
			snapshot, err := mock.connectClient(t).SnapshotAt(t.Context(), mockSnapshot)
			requireNoError(t, err)
			requireNoError(t, snapshot.Close())
		}
		for _, call := range mock.takeCalls() {
			if read, isRead := call.request.(*quirev1.ReadRequest); isRead && read.HistorySnapshot != 0 {
				requireEqual(t, "index of the gateway", call.gatewayIndex, 2)
			}
		}
	})
}

func TestPinOfAnOpenSnapshotReachesANodeOfThePreviousRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 1, baseSupport)
		snapshot, err := mock.connectClient(t).SnapshotAt(api.WithHistorySnapshot(t.Context(), mockSnapshot), mockSnapshot)
		requireNoError(t, err)
		requireEqual(t, "count of pin requests", len(selectRequests[quirev1.PinSnapshotRequest](mock.takeCalls())), 1)
		requireNoError(t, snapshot.Close())
	})
}
