package publicapi_test

import (
	"net/http"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The response could not be encoded once it had a hidden key, and the watch would never pass that commit.
func TestWatchOfHiddenKeysIsRefusedOverHTTP(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const path, contentType = "/quire.v1.SearchService/Watch", "Content-Type: application/json"
		f.expectStatus(http.StatusBadRequest, http.MethodPost, path, `{"includes_hidden": true}`, contentType)
		f.expectStatus(http.StatusOK, http.MethodPost, path, `{}`, contentType)
	})
}
