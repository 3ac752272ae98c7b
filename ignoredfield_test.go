package quire_test

import (
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Like a node of release 0.5.0, the mock neither applies nor confirms history_snapshot.
func TestKnownIssueClientAcceptsAReadThatIgnoredItsHistorySnapshot(t *testing.T) {
	const message = "the client accepted a response that ignored history_snapshot"
	knownissue.ExpectFailure(t, message)
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		_, err := client.SnapshotAt(t.Context(), mockSnapshot)
		if err == nil && selectRequests[quirev1.ReadRequest](mock.takeCalls())[0].HistorySnapshot != 0 {
			t.Error(message)
		}
	})
}
