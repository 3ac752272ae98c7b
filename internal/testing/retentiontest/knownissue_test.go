package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueReadWithoutAHistorySnapshotSeesAnErasedObject(t *testing.T) {
	knownissue.ExpectFailure(t, "the erased object is readable")
	runFixture(t, 1, func(f *fixture) {
		f.enableVersioning("b/", time.Hour)
		erased := f.putText("b/a", "erased")
		f.replaceVersion(erased, "new")
		if _, err := f.client.Begin(quire.AtSnapshot(erased)).Get(f.Context(), "b/a"); err == nil {
			f.Fatal("the erased object is readable")
		}
	})
}
