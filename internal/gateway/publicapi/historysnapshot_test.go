package publicapi_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestRawReadAppliesEarlierPurgesByDefault(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		purged, err := f.root.Put(f.Context(), "acme/key", []byte("purged"))
		f.requireNoError(err)
		f.putText("acme/key", "new")
		_, err = f.root.Purge(f.Context(), "acme/")
		f.requireNoError(err)
		for method, fields := range map[string]string{"Read": `"gets": [{"key": "acme/key"}]`, "ReadBody": `"key": "acme/key"`} {
			for historySnapshot, expectedStatus := range map[uint64]int{0: http.StatusBadRequest, purged.Version: http.StatusOK} {
				body := fmt.Sprintf(`{"snapshot": %d, "history_snapshot": %d, %s}`, purged.Version, historySnapshot, fields)
				f.expectStatus(expectedStatus, http.MethodPost, "/quire.v1.StoreService/"+method, body, "Content-Type: application/json")
			}
		}
		// This is the request of a Python client of release 0.5.0 whose snapshot is open.
		lineage := f.getField(f.expectStatus(http.StatusOK, http.MethodPost, "/"+api.GetEndpoints.GetName(), "{}", "Content-Type: application/json"), "lineage")
		encoded, err := (&quirev1.ReadRequest{Snapshot: purged.Version, Gets: []*quirev1.Get{{Key: "acme/key"}}}).MarshalVT()
		f.requireNoError(err)
		f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/Read", string(encoded), "Content-Type: application/proto", api.LineageHeader+": "+lineage)
	})
}

func TestRawReadOfAnOpenSnapshotIgnoresALaterPurge(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		expectStatus := func(expected int, method, body string) reply {
			f.Helper()
			return f.expectStatus(expected, http.MethodPost, "/quire.v1.StoreService/"+method, body, "Content-Type: application/json")
		}
		// The node has not given out this version, as if the caller had it from another node.
		foreign, err := f.root.Put(f.Context(), "acme/key", []byte("purged"))
		f.requireNoError(err)
		f.putText("other", "")
		opened := f.getField(expectStatus(http.StatusOK, "Read", "{}"), "snapshot")
		f.putText("acme/key", "new")
		_, err = f.root.Purge(f.Context(), "acme/")
		f.requireNoError(err)
		expectStatus(http.StatusOK, "ReadBody", fmt.Sprintf(`{"snapshot": %s, "key": "acme/key"}`, opened))
		expectStatus(http.StatusOK, "ReadBody", fmt.Sprintf(`{"snapshot": %d, "key": "acme/key", "offset": 1}`, foreign.Version))
		expectStatus(http.StatusOK, "Read", fmt.Sprintf(`{"snapshot": %d, "lists": [{"prefix": "acme/", "start": "YWNtZS9h"}]}`, foreign.Version))
	})
}
