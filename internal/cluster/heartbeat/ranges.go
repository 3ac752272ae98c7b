package heartbeat

import (
	"math/rand/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// reportedRanges is the part of a report that grows with the stripes. A voter receives only its changes. It is
// immutable, and the zero value is the base that every voter knows.
type reportedRanges struct {
	id                uint64
	held, journalGaps keyspace.RangeSet
}

// extractRanges removes the ranges from report and returns them, with the id of r if they are equal.
func (r reportedRanges) extractRanges(report *topologypb.NodeReport) reportedRanges {
	next := reportedRanges{rand.Uint64() | 1, topology.DecodeRangeSet(report.HeldRanges), topology.DecodeRangeSet(report.JournalGapRanges)}
	report.HeldRanges, report.JournalGapRanges = nil, nil
	if next.held.IsEqual(r.held) && next.journalGaps.IsEqual(r.journalGaps) {
		return r
	}
	return next
}

// encodeUpdate returns the update that turns base into r.
func (r reportedRanges) encodeUpdate(base reportedRanges) *heartbeatpb.RangesUpdate {
	return &heartbeatpb.RangesUpdate{
		Id: r.id, BaseId: base.id, ToggledHeld: topology.EncodeRangeSet(toggleRanges(base.held, r.held)),
		ToggledJournalGaps: topology.EncodeRangeSet(toggleRanges(base.journalGaps, r.journalGaps)),
	}
}

// applyUpdate reverses encodeUpdate, unless the base of update is neither r nor the zero value.
func (r reportedRanges) applyUpdate(update *heartbeatpb.RangesUpdate) (next reportedRanges, hasBase bool) {
	if update.GetBaseId() == 0 {
		r = reportedRanges{}
	}
	return reportedRanges{
		id: update.GetId(), held: toggleRanges(r.held, topology.DecodeRangeSet(update.GetToggledHeld())),
		journalGaps: toggleRanges(r.journalGaps, topology.DecodeRangeSet(update.GetToggledJournalGaps())),
	}, r.id == update.GetBaseId()
}

// toggleRanges returns the symmetric difference of base and toggled.
func toggleRanges(base, toggled keyspace.RangeSet) keyspace.RangeSet {
	if len(toggled) == 0 {
		return base
	}
	return base.Subtract(toggled).Union(toggled.Subtract(base))
}
