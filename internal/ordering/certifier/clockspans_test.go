package certifier

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// recordRandomTimes makes 300 commits whose wall times differ by a value from minStepMs to maxStepMs. Version i has timesMs[i-1].
func recordRandomTimes(t *testing.T, seed uint64, minStepMs, maxStepMs int64) (timesMs []uint64, repeated []*quirev1.RepeatedTime) {
	s, random := state{State: &certifierpb.State{Watermarks: &topologypb.Watermarks{}}}, rand.New(rand.NewPCG(seed, 0))
	timeMs := int64(1 << 40)
	for version := range uint64(300) {
		timeMs += (minStepMs + random.Int64N(maxStepMs-minStepMs)) >> random.IntN(12)
		timesMs, s.Watermarks.Version = append(timesMs, uint64(timeMs)), version+1
		if s.recordWallTime(uint64(timeMs), version) {
			repeated = findRepeatedTimes(s.ClockSpans)
		}
	}
	if len(s.ClockSpans) > maxClockSpanCount {
		t.Fatalf("seed %d: %d spans, expected at most %d", seed, len(s.ClockSpans), maxClockSpanCount)
	}
	return timesMs, repeated
}

func TestEveryTimeBeforeABackwardStepIsRepeated(t *testing.T) {
	for seed := range uint64(60) {
		timesMs, repeated := recordRandomTimes(t, seed, -10_000_000, []int64{-9_000_000, 100_000, 10_000_000}[seed%3])
		for laterIndex, laterMs := range timesMs {
			for _, earlierMs := range timesMs[:laterIndex] {
				if laterMs+clockToleranceMs < earlierMs && !slices.ContainsFunc(repeated, func(r *quirev1.RepeatedTime) bool {
					return r.LastVersion <= uint64(laterIndex) && r.FirstMs <= earlierMs && earlierMs <= r.LastMs
				}) {
					t.Fatalf("seed %d: version %d has time %d, and no range has the earlier version's time %d", seed, laterIndex+1, laterMs, earlierMs)
				}
			}
		}
	}
}

func TestForwardStepsRepeatNoTime(t *testing.T) {
	if _, repeated := recordRandomTimes(t, 1, 0, 10_000_000); len(repeated) != 0 {
		t.Errorf("the repeated times are %v, expected none", repeated)
	}
}
