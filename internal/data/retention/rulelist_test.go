package retention

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestManyChangesOfADurationTakeBoundedMemory(t *testing.T) {
	const changeCount, startMs = 2000, 1 << 20
	var table Table
	// horizonsMs has the exact horizon just before each change.
	horizonsMs, random := []uint64{startMs}, rand.New(rand.NewPCG(1, 2))
	for index := range uint64(changeCount) {
		nowMs, durationMs := startMs+index, 500+random.Uint64N(500)
		table.ObserveWatermarks(&topologypb.Watermarks{CommitTimeMs: nowMs})
		table.ApplyCommits([]object.Commit{{Version: index + 1, TimeMs: nowMs, Mutations: []object.Mutation{newRuleMutation("a/", durationMs)}}})
		horizonsMs = append(horizonsMs, max(horizonsMs[index], nowMs+1-durationMs))
		changed := table.rules[0]
		if actualMs := changed.getHorizon(nowMs+1, nil).TimeMs; actualMs != horizonsMs[index+1] || len(changed.formerDurations) > 2*maxFormerDurationCount {
			t.Fatalf("change %d: the horizon is %d with %d former durations, expected %d", index, actualMs, len(changed.formerDurations), horizonsMs[index+1])
		}
		pastIndex := 1 + random.Uint64N(index+1)
		if earlier, isKnown := changed.rewindToTime(startMs + pastIndex); !isKnown || earlier.getHorizon(startMs+pastIndex, nil).TimeMs > horizonsMs[pastIndex] {
			t.Fatalf("change %d: before change %d, the rule is %+v, expected a horizon of at most %d", index, pastIndex, earlier, horizonsMs[pastIndex])
		}
	}
}
