package publicapi_test

import (
	"net/http"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestUnfinishedRestoreIsUnavailableOverHTTP(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		_, err := f.root.BeginRestoreFence(f.Context(), "acme/", "backup")
		f.requireNoError(err)
		for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPut, http.MethodDelete} {
			f.expectStatus(http.StatusServiceUnavailable, method, "/v1/objects/acme/absent", "")
		}
		f.expectStatus(http.StatusNotFound, http.MethodGet, "/v1/objects/other/absent", "")
		_, err = f.root.EndRestoreFence(f.Context(), "acme/", "backup")
		f.requireNoError(err)
		f.expectStatus(http.StatusNotFound, http.MethodGet, "/v1/objects/acme/absent", "")
	})
}
