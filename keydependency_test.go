package quire_test

import (
	"errors"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKeyDependencyInsideAReadRangeConflictsWithARecursiveDelete(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		putText(t, client, "acme/readme", "text")
		tx := client.Begin()
		_, err := tx.List(t.Context(), "acme/inbox/")
		requireNoError(t, err)
		tx.Put("acme/inbox/report", nil, quire.WithKeyDependency())
		_, err = client.DeletePrefix(t.Context(), "acme/")
		requireNoError(t, err)
		if _, err := tx.Commit(t.Context()); !errors.Is(err, quire.ErrConflict) {
			t.Errorf("Commit returned %v, expected ErrConflict", err)
		}
	})
}
