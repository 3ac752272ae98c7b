package retention

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestHorizonSkipsOwnAndImportedJumps(t *testing.T) {
	jumps := historyJumps{own: topology.TimeJumps{{EndMs: 900, LengthMs: 100}}, imported: topology.TimeJumps{{EndMs: 300, LengthMs: 100}, {EndMs: 600, LengthMs: 200}}}
	for durationMs, expectedMs := range map[uint64]uint64{50: 950, 150: 750, 300: 600, 350: 350, 450: 150, 1000: 0} {
		if actualMs := jumps.SubtractDuration(1000, durationMs); actualMs != expectedMs {
			t.Errorf("SubtractDuration(1000, %d) is %d, expected %d", durationMs, actualMs, expectedMs)
		}
	}
}

func TestEstimatedJumpKeepsTheHorizonsOfAnExportWithoutJumps(t *testing.T) {
	page := &retentionpb.Archive{TimeMs: 1000, Rules: []*retentionpb.Rule{{DurationMs: 100, OldestTimeMs: 900}, {OldestTimeMs: 10}}}
	if jumps := EstimateTimeJumps(page); jumps != nil {
		t.Fatalf("the jumps of unextended horizons are %v, expected none", jumps)
	}
	page.Rules = append(page.Rules, &retentionpb.Rule{DurationMs: 200, OldestTimeMs: 300})
	if horizonMs := (historyJumps{imported: EstimateTimeJumps(page)}).SubtractDuration(1050, 200); horizonMs != 350 {
		t.Fatalf("the horizon 50 ms after the export is %d, expected 350", horizonMs)
	}
}

// The retention began at time 100, and an outage lasted from 110 to 990.
func TestKnownIssueExportOfRelease050HidesAPartOfAnOutage(t *testing.T) {
	knownissue.ExpectFailure(t, "expected the start of the retention")
	const startMs, durationMs = 100, 200
	page := &retentionpb.Archive{TimeMs: 1000, Rules: []*retentionpb.Rule{{DurationMs: durationMs, OldestTimeMs: startMs}}}
	if horizonMs := (historyJumps{imported: EstimateTimeJumps(page)}).SubtractDuration(1050, durationMs); horizonMs > startMs {
		t.Fatalf("the horizon after 70 ms of uptime is %d, expected the start of the retention", horizonMs)
	}
}
