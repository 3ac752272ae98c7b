package publicapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestPurgeNeedsAFolderOrAFlag(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const path = "/quire.v1.HistoryService/PurgeHistory"
		for prefix, flagName := range map[string]string{"acme": "allow_partial_name", "": "allow_whole_store"} {
			refusal := f.expectStatus(http.StatusBadRequest, http.MethodPost, path, `{"prefix":"`+prefix+`"}`, "Content-Type: application/json")
			if !strings.Contains(f.getField(refusal, "message"), flagName) {
				f.Errorf("the refusal of prefix %q does not name %s", prefix, flagName)
			}
			f.expectStatus(http.StatusOK, http.MethodPost, path, `{"prefix":"`+prefix+`","`+flagName+`":true}`, "Content-Type: application/json")
		}
	})
}
