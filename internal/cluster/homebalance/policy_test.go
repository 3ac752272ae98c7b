package homebalance

import (
	"math/rand/v2"
	"testing"
	"time"
)

const nodeCount = 12

type fixture struct {
	policy Policy
	now    time.Time
}

// runSteps reports callCount calls to each node for each step, and returns the last penalties.
func (f *fixture) runSteps(stepCount, callCount int, getLatency func(nodeID uint64) time.Duration) (penalties Penalties) {
	var meter Meter
	for range stepCount {
		f.now = f.now.Add(stepInterval)
		for index := range callCount * nodeCount {
			nodeID := uint64(1 + index%nodeCount)
			meter.RecordCall(nodeID, getLatency(nodeID))
		}
		for _, latency := range meter.TakeLatencies() {
			f.policy.AddLatency(latency, f.now)
		}
		penalties = f.policy.UpdatePenalties(f.now)
	}
	return penalties
}

func getLatencyWithSlowNode(nodeID uint64) time.Duration {
	if nodeID == 7 {
		return 43 * time.Millisecond
	}
	return 3 * time.Millisecond
}

func TestSlowNodeLosesHomesUntilItRecovers(t *testing.T) {
	for name, callCount := range map[string]int{"under load": minCallCount, "idle": 0} {
		f := fixture{now: time.Unix(1000, 0)}
		if penalties := f.runSteps(2, minCallCount, getLatencyWithSlowNode); len(penalties) != 1 || penalties.GetLevel(7) != LevelCount-1 {
			t.Fatalf("%s: penalties are %v, expected the highest level for node 7 alone", name, penalties)
		}
		getLatency := func(uint64) time.Duration { return 3 * time.Millisecond }
		if level := f.runSteps(2, callCount, getLatency).GetLevel(7); level != LevelCount-1 {
			t.Errorf("%s: the level fell to %d within a second", name, level)
		}
		if penalties := f.runSteps(int(LevelCount*idleDuration/stepInterval), callCount, getLatency); len(penalties) != 0 {
			t.Errorf("%s: penalties %v remain after the recovery", name, penalties)
		}
	}
}

func TestUniformSlownessAndFewCallsMoveNothing(t *testing.T) {
	f, random := fixture{now: time.Unix(1000, 0)}, rand.New(rand.NewPCG(1, 2))
	if penalties := f.runSteps(1, minCallCount-1, getLatencyWithSlowNode); len(penalties) != 0 {
		t.Errorf("%d calls gave penalties %v", minCallCount-1, penalties)
	}
	f.policy = Policy{}
	for _, mean := range []time.Duration{time.Millisecond, 80 * time.Millisecond, 5 * time.Millisecond} {
		for range 20 {
			if penalties := f.runSteps(1, 100, func(uint64) time.Duration { return time.Duration(random.ExpFloat64() * float64(mean)) }); len(penalties) != 0 {
				t.Fatalf("a mean of %v on every node gave penalties %v", mean, penalties)
			}
		}
	}
}

func TestEachLevelKeepsFewerHomes(t *testing.T) {
	const folderCount = 30_000
	random := rand.New(rand.NewPCG(3, 4))
	for level := range uint64(LevelCount) {
		penalties, homeCount := Penalties{2*LevelCount + level}, 0
		for range folderCount {
			if penalties.ScaleScore(2, random.Uint64()) > max(penalties.ScaleScore(1, random.Uint64()), penalties.ScaleScore(3, random.Uint64())) {
				homeCount++
			}
		}
		if expected := folderCount / 3 * int((LevelCount-level)*(LevelCount-level)) / (LevelCount * LevelCount); 10*homeCount < 8*expected || 10*homeCount > 12*expected {
			t.Errorf("level %d keeps %d homes, expected about %d", level, homeCount, expected)
		}
	}
}
