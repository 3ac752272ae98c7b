package outlier

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// simulateNoise makes one storage node after another a moderate outlier, and returns healthy signals for the next instant.
func simulateNoise() (verdict Verdict, next Input, changeCount int) {
	random, next := rand.New(rand.NewPCG(1, 0)), newInput(59, 5, 1)
	for index := range uint64(40) {
		input := next
		if signals := input.Signals[6+index]; index%8 == 7 {
			signals.PausedFraction = 0.2 + 0.08*random.Float32()
		} else {
			signals.SyncLatencyMs = 13 + 95*random.Float32()
		}
		for range 1 + random.IntN(18) {
			previous := verdict
			if verdict = ComputeVerdict(previous, input); !slices.Equal(previous.SlowNodes, verdict.SlowNodes) {
				changeCount++
			}
			input.Now = input.Now.Add(time.Second)
		}
		next = newInput(59, 5, 1)
		next.Now = input.Now
	}
	return verdict, next, changeCount
}

func TestNoisyStorageNodesRarelyChangeTheVerdict(t *testing.T) {
	_, _, changeCount := simulateNoise()
	if t.Logf("the verdict changed %d times", changeCount); changeCount > 4 {
		t.Error("expected at most 4 changes")
	}
}

func TestNoiseDelaysOnlyMarksThatAreNotUrgent(t *testing.T) {
	for name, test := range map[string]struct {
		id              topology.NodeID
		changeInput     func(Input)
		expectedSeconds int
	}{
		"network delay":      {59, func(input Input) { addSendDelay(input, 40, 59) }, 0},
		"pauses":             {59, func(input Input) { input.Signals[59].PausedFraction = 0.4 }, 0},
		"throttled disk":     {59, func(input Input) { setSyncLatency(input, 400, 59) }, 0},
		"disk of a voter":    {2, func(input Input) { setSyncLatency(input, 20, 2) }, 0},
		"moderate sync time": {59, func(input Input) { setSyncLatency(input, 20, 59) }, 20},
	} {
		quietInput := newInput(59, 5, 1)
		if test.changeInput(quietInput); ComputeVerdict(Verdict{}, quietInput).FindEvidence(test.id) == nil {
			t.Errorf("%s: node %d is not marked at once in a cluster without noise", name, test.id)
		}
		verdict, input, _ := simulateNoise()
		test.changeInput(input)
		for seconds := range test.expectedSeconds + 1 {
			verdict = ComputeVerdict(verdict, input)
			if isMarked := verdict.FindEvidence(test.id) != nil; isMarked != (seconds == test.expectedSeconds) {
				t.Fatalf("%s: isMarked is %t after %d s, expected the mark after %d s", name, isMarked, seconds, test.expectedSeconds)
			}
			input.Now = input.Now.Add(time.Second)
		}
	}
}

func TestNoiseOfAllVotersOutlastsALeaderChange(t *testing.T) {
	verdict, now := Verdict{}, time.Unix(0, 0)
	pauseVoter := func(id topology.NodeID, fraction float32, seconds int, update func(Verdict, Input) Verdict) {
		for range seconds {
			input := newInput(9, 5, 1)
			input.Now, input.Signals[id].PausedFraction = now, fraction
			verdict, now = update(verdict, input), now.Add(time.Second)
		}
	}
	for id := range uint64(5) {
		pauseVoter(id+1, 0.3, 4, func(previous Verdict, input Input) Verdict { return FollowVerdict(previous, nil, input) })
	}
	for index := range uint64(20) {
		if pauseVoter(index%5+1, 0.4, 5, ComputeVerdict); len(verdict.SlowNodes) > 0 {
			t.Fatalf("episode %d marked nodes %v, expected none", index, verdict.SlowNodes)
		}
	}
	if pauseVoter(1, 0.4, 10, ComputeVerdict); verdict.FindEvidence(1) == nil {
		t.Error("pauses that last twice as long as those of the peers caused no mark")
	}
	if pauseVoter(2, 0.9, 1, ComputeVerdict); verdict.FindEvidence(2) == nil {
		t.Error("pauses of over twice the fraction of the peers caused no immediate mark")
	}
}

func TestEarlierFaultsDoNotDelayAnUrgentMark(t *testing.T) {
	for name, test := range map[string]struct{ firstSeconds, secondSeconds, gapSeconds int }{
		"two faults within minutes":   {10, 10, 30},
		"one fault and a short burst": {10, 1, 1},
	} {
		verdict, now := Verdict{}, time.Unix(0, 0)
		delayNodes := func(seconds int, ids ...topology.NodeID) {
			for range seconds {
				input := newInput(59, 5, 1)
				input.Now = now
				addSendDelay(input, 40, ids...)
				verdict, now = ComputeVerdict(verdict, input), now.Add(time.Second)
			}
		}
		delayNodes(test.firstSeconds, 20)
		delayNodes(test.gapSeconds)
		delayNodes(test.secondSeconds, 21)
		delayNodes(test.gapSeconds)
		if delayNodes(1, 1); verdict.FindEvidence(1) == nil {
			t.Errorf("%s: SlowNodes is %v, expected it to include voter 1 at once", name, verdict.SlowNodes)
		}
	}
}
