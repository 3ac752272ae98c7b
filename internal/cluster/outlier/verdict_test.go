package outlier

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// newInput returns healthy nodes with the ids 1 to nodeCount, in zones that are 30 ms apart. The first
// voterCount are voters and commit gateways.
func newInput(nodeCount, voterCount, zoneCount uint64) Input {
	input := Input{Map: &topologypb.ClusterMap{}, Signals: map[topology.NodeID]*topologypb.NodeSignals{}, Now: time.Unix(0, 0)}
	for id := uint64(1); id <= nodeCount; id++ {
		input.Map.Nodes = append(input.Map.Nodes, &topologypb.Node{Id: id, Zone: fmt.Sprint(id % zoneCount), IsVoter: id <= voterCount, IsCommitGateway: id <= voterCount})
		signals := &topologypb.NodeSignals{SyncLatencyMs: 1}
		for voterID := uint64(1); voterID <= voterCount; voterID++ {
			roundTrip := &topologypb.RoundTrip{VoterId: voterID, MinimumMs: 2}
			if voterID%zoneCount != id%zoneCount {
				roundTrip.MinimumMs = 30
			}
			if voterID != id {
				signals.RoundTrips = append(signals.RoundTrips, roundTrip)
			}
		}
		input.Signals[id] = signals
	}
	return input
}

func addSendDelay(input Input, delayMs float32, delayedIDs ...topology.NodeID) {
	for _, delayedID := range delayedIDs {
		for id, signals := range input.Signals {
			for _, roundTrip := range signals.RoundTrips {
				if id == delayedID || roundTrip.VoterId == delayedID {
					roundTrip.MinimumMs += delayMs
				}
			}
		}
	}
}

func setSyncLatency(input Input, latencyMs float32, ids ...topology.NodeID) {
	for _, id := range ids {
		input.Signals[id].SyncLatencyMs = latencyMs
	}
}

func TestComputeVerdictMarksOnlyOutliers(t *testing.T) {
	for _, test := range []struct {
		name        string
		input       Input
		changeInput func(Input)
		expected    []topology.NodeID
	}{
		{"delayed voter", newInput(3, 3, 1), func(input Input) { addSendDelay(input, 40, 2) }, []uint64{2}},
		{"delayed busy voter", newInput(3, 3, 1), func(input Input) { addSendDelay(input, 40, 2); input.Signals[2].CpuUtilization = 1 }, []uint64{2}},
		{"scheduler delay of a busy voter", newInput(3, 3, 1), func(input Input) { addSendDelay(input, 30, 2); input.Signals[2].CpuUtilization = 1 }, nil},
		{"overloaded voter", newInput(3, 3, 1), func(input Input) {
			addSendDelay(input, 150, 2)
			setSyncLatency(input, 40, 2)
			input.Signals[2].SchedulerDelayMs = 40
		}, nil},
		{"delayed node that is alone in its zone", newInput(3, 3, 3), func(input Input) { addSendDelay(input, 40, 2) }, []uint64{2}},
		{"delayed node whose only zone peer is a voter", newInput(6, 3, 3), func(input Input) { addSendDelay(input, 40, 5) }, []uint64{5}},
		{"zone without a voter", newInput(12, 3, 4), func(Input) {}, nil},
		{"distant zone", newInput(9, 3, 3), func(input Input) { addSendDelay(input, 80, 3, 6, 9) }, nil},
		{"all delayed", newInput(3, 3, 1), func(input Input) { addSendDelay(input, 40, 1, 2, 3) }, nil},
		{"all disks slow", newInput(3, 3, 1), func(input Input) { setSyncLatency(input, 200, 1, 2, 3) }, nil},
		{"most disks slow", newInput(3, 3, 1), func(input Input) { setSyncLatency(input, 200, 1, 2) }, nil},
		{"disks of one role slow", newInput(7, 5, 1), func(input Input) { setSyncLatency(input, 200, 6, 7) }, nil},
		{"two of five disks slow", newInput(5, 5, 1), func(input Input) { setSyncLatency(input, 20, 1, 4) }, []uint64{1, 4}},
		{"voter that the quorum needs", newInput(9, 3, 1), func(input Input) { setSyncLatency(input, 200, 1); delete(input.Signals, 2) }, nil},
		{"two replicas of a shard", newInput(9, 3, 1), func(input Input) {
			input.Map.Shards = []*topologypb.Shard{{Replicas: []uint64{5, 6, 7}}}
			setSyncLatency(input, 100, 5)
			setSyncLatency(input, 200, 6)
		}, []uint64{6}},
		{"single node", newInput(1, 1, 1), func(input Input) { input.Signals[1].PausedFraction = 0.5 }, nil},
	} {
		test.changeInput(test.input)
		if actual := ComputeVerdict(Verdict{}, test.input).SlowNodes; !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the slow nodes are %v, expected %v", test.name, actual, test.expected)
		}
	}
}

func TestHoldTimeDoublesAtEachRecurrence(t *testing.T) {
	input, verdict := newInput(3, 3, 1), Verdict{}
	measureHoldSeconds := func() (seconds int) {
		setSyncLatency(input, 50, 2)
		verdict = ComputeVerdict(verdict, input)
		for setSyncLatency(input, 1, 2); len(verdict.SlowNodes) > 0; seconds++ {
			input.Now = input.Now.Add(time.Second)
			verdict = ComputeVerdict(verdict, input)
		}
		return seconds
	}
	for _, expected := range []int{10, 20, 40, 80, 160, 320, 320} {
		if actual := measureHoldSeconds(); actual != expected {
			t.Fatalf("the hold time is %d s, expected %d s", actual, expected)
		}
	}
	input.Now = input.Now.Add(recurrenceWindow)
	verdict = ComputeVerdict(verdict, input)
	if actual := measureHoldSeconds(); actual != 10 {
		t.Errorf("the hold time after recurrenceWindow is %d s, expected 10 s", actual)
	}
}

func TestNextLeaderRetainsMarkBelowMarkScore(t *testing.T) {
	input := newInput(3, 3, 1)
	addSendDelay(input, 20, 2)
	if slowNodes := ComputeVerdict(Verdict{}, input).SlowNodes; len(slowNodes) > 0 {
		t.Fatalf("the slow nodes are %v, expected none", slowNodes)
	}
	verdict := FollowVerdict(Verdict{}, []topology.NodeID{2}, input)
	input.Now = input.Now.Add(time.Hour)
	if evidence := ComputeVerdict(verdict, input).FindEvidence(2); evidence == nil || evidence.Cause != CauseNetwork || evidence.Value != 22 || evidence.PeerValue != 2 {
		t.Errorf("the evidence is %+v, expected round trips of 22 ms against 2 ms", evidence)
	}
}

func TestMarksNeverCoverMostOfASet(t *testing.T) {
	random, markCount := rand.New(rand.NewPCG(1, 0)), 0
	for range 200 {
		input, verdict, sets := newInput(15, 5, 3), Verdict{}, [][]uint64{{1, 2, 3, 4, 5}}
		for range 4 {
			shard := &topologypb.Shard{}
			for _, index := range random.Perm(15)[:3] {
				shard.Replicas = append(shard.Replicas, uint64(index+1))
			}
			input.Map.Shards, sets = append(input.Map.Shards, shard), append(sets, shard.Replicas)
		}
		for range 20 {
			setSyncLatency(input, []float32{1, 30, 300}[random.IntN(3)], 1+random.Uint64N(15))
			input.Now = input.Now.Add(3 * time.Second)
			verdict = ComputeVerdict(verdict, input)
			markCount += len(verdict.SlowNodes)
			for _, set := range sets {
				unmarked := slices.DeleteFunc(slices.Clone(set), func(id uint64) bool { return slices.Contains(verdict.SlowNodes, id) })
				if 2*len(unmarked) < len(set) {
					t.Fatalf("the slow nodes %v are most of %v", verdict.SlowNodes, set)
				}
			}
		}
	}
	if markCount == 0 {
		t.Error("no node was marked")
	}
}

func BenchmarkComputeVerdict(b *testing.B) {
	input := newInput(300, 5, 3)
	addSendDelay(input, 40, 100)
	for b.Loop() {
		ComputeVerdict(Verdict{}, input)
	}
}
