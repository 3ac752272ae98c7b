package retention

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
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
		if actualMs := changed.getHorizon(nowMs+1, historyJumps{}).TimeMs; actualMs != horizonsMs[index+1] || len(changed.formerDurations) > 2*maxFormerDurationCount {
			t.Fatalf("change %d: the horizon is %d with %d former durations, expected %d", index, actualMs, len(changed.formerDurations), horizonsMs[index+1])
		}
		pastIndex := 1 + random.Uint64N(index+1)
		if earlier, isKnown := changed.rewindToTime(startMs + pastIndex); !isKnown || earlier.getHorizon(startMs+pastIndex, historyJumps{}).TimeMs > horizonsMs[pastIndex] {
			t.Fatalf("change %d: before change %d, the rule is %+v, expected a horizon of at most %d", index, pastIndex, earlier, horizonsMs[pastIndex])
		}
	}
}

func TestTransferRaisesTheHorizonOfARuleThatItsSourceLacks(t *testing.T) {
	var source, receiver Table
	applyRule := func(table *Table, version uint64, prefix string) {
		table.ApplyCommits([]object.Commit{{Version: version, TimeMs: version, Mutations: []object.Mutation{{Key: keyspace.RetentionInheritanceKey}, newRuleMutation(prefix, 100)}}})
	}
	for _, table := range []*Table{&source, &receiver} {
		applyRule(table, 1, "a/")
		applyRule(table, 2, "a/other/")
	}
	const erasedVersion = 50
	if !source.expireRow("a/moved/key", &row{version: erasedVersion, timeMs: erasedVersion}, 200) {
		t.Fatal("the source retains the row")
	}
	moved := keyspace.NewPrefixRange("a/moved/")
	horizons := source.ExportHorizons(moved)
	applyRule(&receiver, 300, "a/moved/")
	receiver.ImportHorizons(moved, horizons)
	for prefix, expected := range map[string]uint64{"a/": erasedVersion, "a/moved/": erasedVersion, "a/other/": 1} {
		if actual := receiver.rules.findRule(prefix).oldest.Version; actual != expected {
			t.Errorf("the horizon of %q is version %d, expected %d", prefix, actual, expected)
		}
	}
}

func TestTransferKeepsAHorizonThatALaterCommitHasInherited(t *testing.T) {
	var source, receiver Table
	for _, table := range []*Table{&source, &receiver} {
		table.ApplyCommits([]object.Commit{
			{Version: 10, TimeMs: 10, Mutations: []object.Mutation{newRuleMutation("a/", 1000)}},
			{Version: 20, TimeMs: 20, Mutations: []object.Mutation{newRuleMutation("a/legal/", 1000)}},
		})
	}
	receiver.ApplyCommits([]object.Commit{{Version: 30, TimeMs: 30, Mutations: []object.Mutation{{Key: keyspace.RetentionInheritanceKey}, {Key: keyspace.RetentionRulePrefix + "a/"}}}})
	receiver.ImportHorizons(keyspace.FullRange, source.ExportHorizons(keyspace.FullRange))
	if covered, err := receiver.findCoverage(GetKeyRange("a/legal/key"), 40); err != nil || covered.Version != 10 {
		t.Fatalf("the history begins at version %d (error %v), expected 10", covered.Version, err)
	}
}

func TestChangeOfARetentionStopsTheRunningSweepOfHistoryBeforeTheVersioning(t *testing.T) {
	const sweepTimeMs = 500
	earlier, versioned := row{version: 20, timeMs: 20}, row{version: 40, timeMs: 40}
	for _, change := range []struct{ previousMs, nextMs uint64 }{{100, 1000}, {1000, 100}, {100, 100}} {
		var table Table
		versioning := newRuleMutation("b/", 10_000)
		versioning.Key = keyspace.VersioningRulePrefix + "b/"
		table.ApplyCommits([]object.Commit{
			{Version: 10, TimeMs: 10, Mutations: []object.Mutation{newRuleMutation("b/", change.previousMs)}},
			{Version: 30, TimeMs: 30, Mutations: []object.Mutation{{Key: keyspace.VersioningStartKey}, versioning}},
			{Version: 600, TimeMs: 600, Mutations: []object.Mutation{newRuleMutation("b/", change.nextMs)}},
		})
		if isExpired := table.expireRow("b/a", &earlier, sweepTimeMs); isExpired != (change.previousMs == change.nextMs) {
			t.Errorf("after the change %+v, the earlier row has isExpired=%t", change, isExpired)
		}
		if !table.expireRow("b/a", &earlier, 2000) || table.expireRow("b/a", &versioned, 2000) {
			t.Errorf("after the change %+v, a later sweep does not erase exactly the earlier row", change)
		}
	}
}
