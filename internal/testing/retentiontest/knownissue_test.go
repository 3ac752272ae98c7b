package retentiontest

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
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

func TestKnownIssueOverAThousandOutagesExpireHistoryEarly(t *testing.T) {
	knownissue.ExpectFailure(t, "the horizon has passed the version")
	// Each outage of 90 ms follows 10 ms of uptime. The version is replaced 5 ms after the first.
	const outageCount, replacedMs = 1025, 1005
	var jumps topology.TimeJumps
	for index := range uint64(outageCount) {
		jumps = jumps.AddJump(1000+100*index, 90, release.ClusterVersion6)
	}
	if horizonMs := jumps.SubtractDuration(1000+100*(outageCount-1), 10*(outageCount-1)-4); horizonMs > replacedMs {
		t.Fatalf("the horizon has passed the version: it is %d, expected at most %d", horizonMs, replacedMs)
	}
}
