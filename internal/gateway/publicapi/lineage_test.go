package publicapi_test

import (
	"net/http"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestNodeRefusesTheLineageOfAnotherCluster(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		lineage := topology.EncodeClientLineage(&topologypb.ClusterMap{ClusterId: "other"})
		header := api.LineageHeader + ": " + lineage
		f.expectStatus(http.StatusServiceUnavailable, http.MethodPut, "/v1/objects/acme/a", "foreign", header)
		f.expectStatus(http.StatusServiceUnavailable, http.MethodGet, "/v1/objects/acme/a", "", header, "Authorization: Bearer of-the-other-cluster")
		f.expectStatus(http.StatusServiceUnavailable, http.MethodPost, "/quire.v1.StoreService/Read", "{}", header, "Content-Type: application/json")
		f.expectCallStatus(http.StatusServiceUnavailable, f.createToken(quire.TokenOptions{Prefix: "acme/"}), "ClusterService/GetEndpoints", `{"lineage": "`+lineage+`"}`)
		f.expectStatus(http.StatusOK, http.MethodGet, "/v1/objects/acme/a", "", api.LineageHeader+": "+f.root.GetLineage())
		f.expectStored("acme/a", "shared word")
	})
}
