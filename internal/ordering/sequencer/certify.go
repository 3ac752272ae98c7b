package sequencer

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
)

const (
	// entryInterval is the spacing of entries under load. It bounds the messages and syncs of the log, whatever
	// the number of gateways. See journal/merged-entries.md.
	entryInterval = time.Millisecond
	// A proposal above maxMergedEntryBytes is an entry of its own.
	maxMergedEntryBytes = 256 << 10
)

// entryPart is the proposal of one gateway within a merged entry.
type entryPart struct {
	body           []byte
	recordCount    int
	appendDeadline *sequencerpb.LeaderTime
	order          *sequencerpb.Order
	isResend       bool
	// trace may be nil.
	trace *tracing.Trace
	// blockedIndexes lists the records that a range lease has removed from body.
	blockedIndexes []int
	// When the entry is decided, either refusalTime or outcomes is set.
	refusalTime *sequencerpb.LeaderTime
	outcomes    []certifier.Outcome
}

func (s *Server) certify(ctx context.Context, request *sequencerpb.ProposeRequest) (response *sequencerpb.ProposeResponse, err error) {
	if err := s.checkMembership(); err != nil {
		return nil, err
	}
	if err := s.checkVersions(); err != nil {
		return nil, err
	}
	precheckSpan := tracing.StartSpan(ctx, "leader.precheck")
	err = s.machine.PrecheckBatch(ctx, request.Body, func(body []byte) (err error) {
		recordCount, hasRecords := certifier.CountRecords(body)
		if !hasRecords {
			_, err = s.appendEntry(ctx, body, &appendOrder{})
			return err
		}
		part := &entryPart{body: body, recordCount: recordCount, appendDeadline: request.AppendDeadline, order: request.Order, isResend: request.IsResend, trace: tracing.GetTrace(ctx)}
		precheckSpan.End()
		response, err = s.certifyPart(ctx, part, request)
		return err
	})
	return response, err
}

// certifyPart adds part to the next entry, and returns its decisions.
func (s *Server) certifyPart(ctx context.Context, part *entryPart, request *sequencerpb.ProposeRequest) (*sequencerpb.ProposeResponse, error) {
	defer part.trace.AddSpanSinceLast("leader.reply")
	var entry *pacing.Round[*entryPart, keyspace.Version]
	s.arrivals.submitInOrder(ctx, request.Order, func() {
		part.trace.AddSpanSinceLast("leader.predecessors")
		entry, _ = s.entries.SubmitItem(s.tasks, part, len(part.body), pacing.Spacing{Interval: entryInterval}, s.appendParts)
	})
	if !entry.WaitUntilDone(ctx) {
		return nil, errcode.New(errcode.OutcomeUnknown, "the proposal was accepted but not yet applied: %v", ctx.Err())
	}
	version, err := entry.GetResult()
	if part.refusalTime != nil {
		return &sequencerpb.ProposeResponse{RefusalTime: part.refusalTime}, nil
	} else if err != nil {
		return nil, err
	}
	response := &sequencerpb.ProposeResponse{Outcomes: make([]*sequencerpb.Outcome, part.recordCount)}
	// Only an appended entry confirms the leadership.
	if part.body != nil {
		response.Position = s.buildPosition(version, request.SummaryAfter)
	}
	messages := make([]sequencerpb.Outcome, part.recordCount)
	for index := range part.outcomes {
		response.Outcomes[index] = encodeOutcome(&part.outcomes[index], &messages[index])
	}
	return response, nil
}

// appendParts appends the records that meet their deadlines and that no lease blocks as one entry, and returns the version after it.
func (s *Server) appendParts(ctx context.Context, parts []*entryPart) (keyspace.Version, error) {
	var traces tracing.Group
	for _, part := range parts {
		part.trace.AddSpanSinceLast("leader.entry")
		traces.AddMember(part.trace)
	}
	ctx = traces.Attach(ctx)
	appendSpan := tracing.StartSpan(ctx, "leader.lease_check")
	now, bodies := s.readLeaderTime(), make([][]byte, 0, len(parts))
	parts = slices.DeleteFunc(parts, func(part *entryPart) bool {
		if deadline := part.appendDeadline; deadline != nil && (deadline.ClockId != now.ClockId || deadline.ElapsedMs < now.ElapsedMs) {
			part.refusalTime = now
		}
		return part.refusalTime != nil
	})
	order, endAppend := s.leases.beginAppend(parts)
	defer endAppend()
	appendSpan.End()
	for _, part := range parts {
		if part.body != nil {
			bodies = append(bodies, part.body)
		}
	}
	result := &certifier.Result{}
	if len(bodies) > 0 {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		var err error
		if result, err = s.appendEntry(ctx, certifier.MergeBodies(bodies), order); err != nil {
			return 0, err
		}
	}
	outcomes := result.Outcomes
	for _, part := range parts {
		count := part.recordCount - len(part.blockedIndexes)
		part.outcomes, outcomes = outcomes[:count:count], outcomes[count:]
		for _, index := range part.blockedIndexes {
			part.outcomes = slices.Insert(part.outcomes, index, certifier.Outcome{Status: certifier.StatusBlocked})
		}
	}
	return result.Version, nil
}
