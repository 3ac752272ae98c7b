package collector

import (
	"errors"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

type memberResponses = map[topology.NodeID]*collectorpb.ErasureResponse

// barrierScenario has the inputs of two polls and a cycle after a purge at time 1000.
type barrierScenario struct {
	responses memberResponses
	state     *topology.State
	result    cycleResult
	// pollDuringCycle is nil, or the responses of a third poll.
	pollDuringCycle memberResponses
}

func newBarrierScenario() *barrierScenario {
	return &barrierScenario{
		responses: memberResponses{1: {Incarnation: 11, IsReleased: true}, 2: {Incarnation: 22, IsReleased: true}},
		state: &topology.State{
			Map:        &topology.Map{ClusterMap: &topologypb.ClusterMap{BlobGroups: []*topologypb.BlobGroup{{}}}},
			Watermarks: &topologypb.Watermarks{Version: 5, CommitTimeMs: 1001, LogTimeMs: 7000, LeaseFloor: 8},
		},
	}
}

func (s *barrierScenario) runTracker() *erasureTracker {
	tracker := &erasureTracker{lastPurgeTimeMs: 1000}
	for range 2 {
		tracker.addResponses(s.responses, s.state.Watermarks)
	}
	selected := tracker.selectBarrier(s.state)
	if s.pollDuringCycle != nil {
		tracker.addResponses(s.pollDuringCycle, s.state.Watermarks)
	}
	tracker.endCycle(selected, s.result, s.state)
	return tracker
}

func TestBarrierNeedsEveryMemberAndACompleteSweep(t *testing.T) {
	if request := newBarrierScenario().runTracker().buildRequest(1); request.BarrierTimeMs != 1000 {
		t.Fatalf("the request is %v, expected the barrier of time 1000", request)
	}
	for name, change := range map[string]func(s *barrierScenario){
		"unreleased member": func(s *barrierScenario) { s.responses[2].IsReleased = false },
		"silent member":     func(s *barrierScenario) { s.responses[2] = nil },
		"restart during a cycle": func(s *barrierScenario) {
			s.pollDuringCycle = memberResponses{1: s.responses[1], 2: {Incarnation: 23, IsReleased: true}}
		},
		"purge in the current ms": func(s *barrierScenario) { s.state.Watermarks.CommitTimeMs = 1000 },
		"open lease":              func(s *barrierScenario) { s.state.Watermarks.LeaseFloor = 7 },
		"held epoch":              func(s *barrierScenario) { s.state.Watermarks.HeldEpochs = []uint64{7, 8} },
		"hold of a backup":        func(s *barrierScenario) { s.state.Watermarks.Holds = []*topologypb.Pin{{Version: 4, EpochBound: 7}} },
		"hold during the sweep":   func(s *barrierScenario) { s.result.holdBound = 7 },
		"moving group":            func(s *barrierScenario) { s.state.Map.BlobGroups[0].MoveEpoch = 1 },
		"failed cycle":            func(s *barrierScenario) { s.result.err = errors.New("injected failure") },
		"different replicas":      func(s *barrierScenario) { s.result.difference = "different" },
		"missed holder":           func(s *barrierScenario) { s.result.missedHolders = []topology.NodeID{2} },
	} {
		scenario := newBarrierScenario()
		if change(scenario); scenario.runTracker().passed != nil {
			t.Errorf("%s: the barrier has passed", name)
		}
	}
}

func TestBarrierDoesNotApplyAfterARestartOnAnOldImage(t *testing.T) {
	scenario := newBarrierScenario()
	tracker := scenario.runTracker()
	tracker.addResponses(memberResponses{1: {Incarnation: 11, ErasedTimeMs: 1000}, 2: {Incarnation: 23}}, scenario.state.Watermarks)
	if request := tracker.buildRequest(2); request.BarrierTimeMs != 0 || request.PurgeTimeMs != 1000 || len(tracker.listNotices(scenario.state)) != 1 {
		t.Errorf("the request is %v, expected a new barrier and a notice", request)
	}
}

func TestNewLeaderKnowsWhatAnAbsentMemberHasErased(t *testing.T) {
	scenario := newBarrierScenario()
	scenario.responses = memberResponses{1: {Incarnation: 11, ErasedTimeMs: 1000, ClusterErasedTimeMs: 1000}, 2: nil}
	if notices := scenario.runTracker().listNotices(scenario.state); len(notices) > 0 {
		t.Errorf("the notices are %q, expected none", notices)
	}
}
