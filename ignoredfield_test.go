package quire_test

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var baseSupport = release.Support{Release: "v0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}

func TestClientSendsNoRequestToANodeThatIgnoresUnknownFields(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 1, baseSupport)
		_, err := mock.connectClient(t).Put(t.Context(), "key", nil)
		requireError(t, err, quire.ErrUnavailable)
		for _, expected := range []string{"release v0.5.0", "upgrade the cluster, or use a client of its release"} {
			requireEqual(t, "presence of "+expected+" in "+err.Error(), strings.Contains(err.Error(), expected), true)
		}
		requireEqual(t, "count of commit requests", len(selectRequests[quirev1.CommitRequest](mock.takeCalls())), 0)
	})
}

func TestRequestGoesToTheUpgradedNode(t *testing.T) {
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
