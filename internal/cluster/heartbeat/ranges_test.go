package heartbeat

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestVoterRestoresOnlyTheRangesThatItHasReceived(t *testing.T) {
	var sender, voter reportedRanges
	first, second := keyspace.RangeSet{{Start: "a", End: "b"}}, keyspace.RangeSet{{Start: "a", End: "c"}}
	for _, state := range []struct{ held, gaps keyspace.RangeSet }{{first, nil}, {second, nil}, {second, first}, {nil, nil}} {
		expected := &topologypb.NodeReport{HeldRanges: topology.EncodeRangeSet(state.held), JournalGapRanges: topology.EncodeRangeSet(state.gaps)}
		full, short := sender.buildRequests(expected.CloneVT(), 0)
		if short.Report.SizeVT() > 0 || voter.completeReport(short, short.Report.CloneVT()) {
			t.Errorf("the short heartbeat for %v has ranges, or was accepted before the full one", state)
		}
		_, short = sender.buildRequests(expected.CloneVT(), 0)
		for _, request := range []*heartbeatpb.BeatRequest{full, short} {
			if report := request.Report.CloneVT(); !voter.completeReport(request, report) || report.String() != expected.String() || !voter.decodedHeld.IsEqual(state.held) {
				t.Errorf("the voter has report %v, expected %v", report, expected)
			}
		}
	}
}
