package conformance

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The mock answers as release 0.4.0 does, without a lineage or a stated release. That release ignores the filter of a search.
func testLegacyNode(t *testing.T, s scenario) {
	var searchCount atomic.Int32
	endpoints, framed, mux := &quirev1.GetEndpointsResponse{ClusterId: "legacy"}, transport.NewServer(nil), http.NewServeMux()
	defer framed.Close()
	framed.SetIdentity(endpoints.ClusterId, 1)
	api.GetEndpoints.Handle(framed, func(context.Context, *quirev1.GetEndpointsRequest) (*quirev1.GetEndpointsResponse, error) {
		return endpoints, nil
	})
	api.Search.Handle(framed, func(context.Context, *quirev1.SearchRequest) (*quirev1.SearchResponse, error) {
		searchCount.Add(1)
		return &quirev1.SearchResponse{}, nil
	})
	mux.Handle(transport.ClientPath, framed)
	mux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "application/proto")
		if request.URL.Path == "/"+api.Search.GetName() {
			searchCount.Add(1)
			return
		}
		encoded, _ := proto.Marshal(endpoints)
		_, _ = writer.Write(encoded)
	})
	server := httptest.NewServer(mux)
	defer server.Close()

	// On a busy machine, the client's timeout may pass before the mock answers.
	config := clientConfig{Endpoints: []string{server.Listener.Addr().String()}}
	for config.TimeoutMs = 500; config.TimeoutMs < s.config.TimeoutMs; config.TimeoutMs *= 2 {
		d, result := startDriver(t, s.language, config)
		if result.Code == "" {
			result = d.tryCommand(command{Operation: "search", Text: "budget", ContentType: "text/plain"})
		}
		requireEqual(t, "number of searches at the node", searchCount.Load(), 0)
		if requireCode(t, result, "unavailable"); strings.Contains(result.Message, "release 0.4.0 or earlier") {
			return
		}
	}
	t.Fatal("no error names the release of the node")
}
