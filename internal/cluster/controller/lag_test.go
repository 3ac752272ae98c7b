package controller

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// newLagInput returns a cluster at version whose nodes 1 to 3 are voters and replicas. Node 3 is at thirdVersion.
func newLagInput(version, thirdVersion uint64) placement.Input {
	input := placement.Input{
		Map: &topologypb.ClusterMap{}, Watermarks: &topologypb.Watermarks{Version: version}, Health: placement.Health{},
		RaftVoters: []uint64{1, 2, 3}, LeaderID: 1,
	}
	for id, applied := range map[uint64]uint64{1: version, 2: version, 3: thirdVersion} {
		input.Health[id] = placement.NodeHealth{
			IsUp: true, ArrivalVersion: version, HeldRanges: keyspace.RangeSet{keyspace.FullRange},
			Report: &topologypb.NodeReport{VoterVersion: applied, AppliedVersion: applied},
		}
	}
	return input
}

func TestVoterWithConstantLagIsReportedOnce(t *testing.T) {
	var monitor lagMonitor
	var output strings.Builder
	logger, second := slog.New(slog.NewTextHandler(&output, nil)), uint64(100)
	for _, phase := range []struct {
		lagSeconds        uint64
		expectedIDs       []uint64
		expectedLog       string
		expectedTolerance int
	}{{3, nil, "", 1}, {20, []uint64{3}, `"a voter is lagging" id=3 lag_commits=20000`, 0}, {0, nil, `no longer lagging" id=3`, 1}} {
		output.Reset()
		for range 60 {
			second++
			input := newLagInput(1000*second, 1000*(second-phase.lagSeconds))
			monitor.recordVersion(input.Watermarks.Version, time.Unix(int64(second), 0))
			monitor.logChanges(logger, input)
			ids, assessment := monitor.listLaggingVoters(input), placement.Assessment{ToleratedFailures: 1}
			assessment.AddLaggingVoters(input, ids, maxVoterLag)
			if !slices.Equal(ids, phase.expectedIDs) || len(assessment.Problems) != len(ids) || assessment.ToleratedFailures != phase.expectedTolerance {
				t.Fatalf("got lagging voters %v and %+v in phase %+v", ids, assessment, phase)
			}
		}
		if logged := output.String(); !strings.Contains(logged, phase.expectedLog) || strings.Count(logged, "\n") != min(1, len(phase.expectedLog)) {
			t.Errorf("a lag of %d s logged %q, expected only %q", phase.lagSeconds, logged, phase.expectedLog)
		}
	}
}

func TestCountLagCommits(t *testing.T) {
	for name, test := range map[string]struct {
		change                               func(*placement.Input, *placement.NodeHealth)
		expectedVoterLag, expectedReplicaLag uint64
	}{
		"commits after the report": {func(input *placement.Input, _ *placement.NodeHealth) { input.Watermarks.Version += 50 }, 900, 900},
		"down node": {func(input *placement.Input, health *placement.NodeHealth) {
			input.Watermarks.Version, health.IsUp = 1050, false
		}, 950, 950},
		"no report":           {func(_ *placement.Input, health *placement.NodeHealth) { *health = placement.NodeHealth{} }, 0, 0},
		"no ranges":           {func(_ *placement.Input, health *placement.NodeHealth) { health.HeldRanges = nil }, 900, 0},
		"no vote":             {func(input *placement.Input, _ *placement.NodeHealth) { input.RaftVoters = []uint64{1} }, 0, 900},
		"ahead of the leader": {func(_ *placement.Input, health *placement.NodeHealth) { health.ArrivalVersion = 99 }, 0, 0},
		"version gap": {func(input *placement.Input, _ *placement.NodeHealth) {
			input.Map.VersionGaps = []*topologypb.VersionGap{{LastAssigned: 10, End: 50}, {LastAssigned: 103, End: 996}}
		}, 7, 7},
	} {
		input := newLagInput(1000, 100)
		health := input.Health[3]
		test.change(&input, &health)
		input.Health[3] = health
		if voterLag, replicaLag := countLagCommits(input, 3); voterLag != test.expectedVoterLag || replicaLag != test.expectedReplicaLag {
			t.Errorf("%s: got lags %d and %d, expected %d and %d", name, voterLag, replicaLag, test.expectedVoterLag, test.expectedReplicaLag)
		}
	}
}
