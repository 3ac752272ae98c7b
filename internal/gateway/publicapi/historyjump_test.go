package publicapi_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestWriteThatStallsAcrossAVersionJumpIsRefusedWithoutEffect(t *testing.T) {
	for method, path := range map[string]string{http.MethodPut: objects + "acme/new", http.MethodPost: "/quire.v1.StoreService/Commit"} {
		runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
			tx := f.root.Begin()
			tx.DeletePrefix("", quire.AllowWholeStore())
			_, err := tx.Commit(f.Context())
			f.requireNoError(err)
			body, sender := io.Pipe()
			go func() {
				defer sender.Close()
				_, _ = io.WriteString(sender, `{"writes": [{"put": {"key": "acme/new"}}`)
				time.Sleep(2 * time.Second)
				_, err := f.root.BeginRestore(f.Context(), 1000, true)
				f.expectError("BeginRestore", err, nil)
				_, _ = io.WriteString(sender, "]}")
			}()
			if response := f.sendRequest(f.newRequest(method, path, body, "Content-Type: application/json")); response.status != http.StatusServiceUnavailable {
				f.Errorf("%s returned %d with %s, expected 503", method, response.status, response.body)
			}
			f.expectStatus(http.StatusNotFound, http.MethodGet, objects+"acme/new", "")
		})
	}
}
