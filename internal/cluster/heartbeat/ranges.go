package heartbeat

import (
	"bytes"
	"math/rand/v2"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// reportedRanges is the part of a report that grows with the stripes. A voter receives it once for each change.
type reportedRanges struct {
	id                uint64
	held, journalGaps []*topologypb.KeyRange
	// decodedHeld is set only on a voter.
	decodedHeld keyspace.RangeSet
}

// buildRequests returns the heartbeat for report with and without its ranges.
func (r *reportedRanges) buildRequests(report *topologypb.NodeReport, logIndex uint64) (full, short *heartbeatpb.BeatRequest) {
	isEqual := func(a, b *topologypb.KeyRange) bool {
		return bytes.Equal(a.Start, b.Start) && bytes.Equal(a.End, b.End)
	}
	if r.id == 0 || !slices.EqualFunc(r.held, report.HeldRanges, isEqual) || !slices.EqualFunc(r.journalGaps, report.JournalGapRanges, isEqual) {
		*r = reportedRanges{id: rand.Uint64() | 1, held: report.HeldRanges, journalGaps: report.JournalGapRanges}
	}
	report.HeldRanges, report.JournalGapRanges = nil, nil
	short = &heartbeatpb.BeatRequest{Report: report.CloneVT(), LogIndex: logIndex, RangesId: r.id, OmitsRanges: true}
	report.HeldRanges, report.JournalGapRanges = r.held, r.journalGaps
	return &heartbeatpb.BeatRequest{Report: report, LogIndex: logIndex, RangesId: r.id}, short
}

// completeReport records the ranges of report, a copy of that of request, or restores those that it omits.
func (r *reportedRanges) completeReport(request *heartbeatpb.BeatRequest, report *topologypb.NodeReport) (isComplete bool) {
	if !request.OmitsRanges {
		*r = reportedRanges{request.RangesId, report.HeldRanges, report.JournalGapRanges, topology.DecodeRangeSet(report.HeldRanges)}
	}
	report.HeldRanges, report.JournalGapRanges = r.held, r.journalGaps
	return r.id == request.RangesId
}
