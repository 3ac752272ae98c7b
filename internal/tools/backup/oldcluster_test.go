package backup

import (
	"context"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestBackupOfAClusterWithoutOutcomeExportChangesNoFile(t *testing.T) {
	framed := transport.NewServer(nil)
	defer framed.Close()
	api.GetEndpoints.Handle(framed, func(context.Context, *quirev1.GetEndpointsRequest) (*quirev1.GetEndpointsResponse, error) {
		return &quirev1.GetEndpointsResponse{ClusterId: "old"}, nil
	})
	server := httptest.NewServer(framed)
	defer server.Close()
	client, err := quire.Connect(t.Context(), quire.Config{Endpoints: []string{server.Listener.Addr().String()}, DisableDiscovery: true})
	requireNoError(t, err)
	defer client.Close()
	fileSystem := vfs.NewMem()
	_, err = Create(t.Context(), client, newOptions(fileSystem))
	requireError(t, err, quire.ErrUnavailable)
	for _, expected := range []string{"release 0.4.0 or earlier", "use a client of its release"} {
		if !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %q, expected it to contain %q", err, expected)
		}
	}
	if names, _ := fileSystem.List(testDirectory); len(names) > 0 {
		t.Errorf("the refused backup created %q", names)
	}
}
