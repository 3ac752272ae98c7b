package publicapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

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

// The delete of an absent key conflicts with the purge, and is no write of the history.
func TestConflictTurnsNoEmptyPurgeIntoAWholeOne(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		_, err := f.root.SetRetention(f.Context(), "acme/", time.Hour)
		f.requireNoError(err)
		put, err := f.root.Put(f.Context(), "acme/kept", nil)
		f.requireNoError(err)
		_, err = f.root.Delete(f.Context(), "acme/unused/absent")
		f.requireNoError(err)
		body := fmt.Sprintf(`{"prefix": "acme/unused/", "snapshot": %d}`, put.Version)
		f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.HistoryService/PurgeHistory", body, "Content-Type: application/json")
		body = fmt.Sprintf(`{"snapshot": %d, "lists": [{"prefix": "acme/"}]}`, put.Version)
		f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/Read", body, "Content-Type: application/json")
	})
}
