package heartbeat

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestVoterRestoresOnlyTheRangesThatItHasReceived(t *testing.T) {
	rangeGenerator := rapid.Custom(func(t *rapid.T) keyspace.Range {
		return keyspace.Range{Start: rapid.StringMatching("[a-f]").Draw(t, "start"), End: rapid.StringMatching("[a-f]").Draw(t, "end")}
	})
	rapid.Check(t, func(t *rapid.T) {
		var sender, voter reportedRanges
		bases := []reportedRanges{{}}
		for range 8 {
			held, gaps := keyspace.NewRangeSet(rapid.SliceOf(rangeGenerator).Draw(t, "held")...), keyspace.NewRangeSet(rapid.SliceOf(rangeGenerator).Draw(t, "gaps")...)
			report := &topologypb.NodeReport{HeldRanges: topology.EncodeRangeSet(held), JournalGapRanges: topology.EncodeRangeSet(gaps)}
			if sender = sender.extractRanges(report); report.SizeVT() > 0 {
				t.Fatalf("report %v still has ranges", report)
			}
			base := rapid.SampledFrom(bases).Draw(t, "base")
			restored, hasBase := voter.applyUpdate(sender.encodeUpdate(base))
			if expected := base.id == 0 || base.id == voter.id; hasBase != expected {
				t.Fatalf("hasBase is %v for base %v at voter %v", hasBase, base, voter)
			}
			if bases = append(bases, sender); !hasBase {
				continue
			}
			if voter = restored; voter.id != sender.id || !voter.held.IsEqual(held) || !voter.journalGaps.IsEqual(gaps) {
				t.Fatalf("the voter has %v, expected held ranges %v and gaps %v", voter, held, gaps)
			}
		}
	})
}

func TestRangesUpdateGrowsWithTheChangeOnly(t *testing.T) {
	var held keyspace.RangeSet
	for index := range 1000 {
		held = append(held, keyspace.NewPrefixRange(fmt.Sprintf("%04d/", index)))
	}
	base := reportedRanges{}.extractRanges(&topologypb.NodeReport{HeldRanges: topology.EncodeRangeSet(held)})
	for removedCount := range 2 {
		update := base.extractRanges(&topologypb.NodeReport{HeldRanges: topology.EncodeRangeSet(held[removedCount:])}).encodeUpdate(base)
		if len(update.ToggledHeld) != removedCount {
			t.Errorf("the update has %d ranges, expected %d", len(update.ToggledHeld), removedCount)
		}
	}
}
