package sequencer

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
)

const (
	// entryInterval is the spacing of entries under load. It bounds the messages and syncs of the log, whatever
	// the number of gateways. See journal/merged-entries.md.
	entryInterval = time.Millisecond
	// A proposal above maxMergedEntryBytes is an entry of its own.
	maxMergedEntryBytes = 256 << 10
	// maxHeldChainBytes bounds the records that a folder lease holds.
	maxHeldChainBytes = 64 << 10
)

// proposal is the records of one call at the leader, or one held chain.
type proposal struct {
	chains         []chain
	byteCount      int
	appendDeadline *sequencerpb.LeaderTime
	isResend       bool
	// trace may be nil.
	trace *tracing.Trace
	// done is closed when the fields below and the outcomes of the chains are set. version is 0 unless an entry was appended.
	done         chan struct{}
	refusalTime  *sequencerpb.LeaderTime
	version      keyspace.Version
	err          error
	hasHeldChain bool
}

// chain is a record with those that are chained to it. They enter the log together or not at all.
type chain struct {
	run          certifier.Run
	rangeLeaseID lease.ID
	folders      lease.Record
	// Exactly one of these is set in the end: outcomes by the certifier, status for records that are in no log, or heldID.
	outcomes []certifier.Outcome
	status   certifier.Status
	heldID   uint64
}

func newProposal(chains []chain) *proposal {
	return &proposal{chains: chains, done: make(chan struct{})}
}

func (c *chain) getFirstRecord() certifier.EncodedRecord { return c.run.Records[0] }

func (s *Server) certify(ctx context.Context, request *sequencerpb.ProposeRequest) (response *sequencerpb.ProposeResponse, err error) {
	if err := s.checkMembership(); err != nil {
		return nil, err
	}
	if err := s.checkVersions(); err != nil {
		return nil, err
	}
	if held := s.leases.claimHeld(request.HeldId); held != nil {
		defer tracing.StartSpan(ctx, "leader.held").End()
		return s.awaitResponse(ctx, held, 0)
	}
	precheckSpan := tracing.StartSpan(ctx, "leader.precheck")
	err = s.machine.PrecheckBatch(ctx, request.Body, func(body []byte) (err error) {
		runs, hasRecords := certifier.SplitChains(body)
		if !hasRecords {
			_, err = s.appendEntry(ctx, body, &appendOrder{})
			return err
		}
		own, err := s.validateRecords(ctx, runs, request)
		if precheckSpan.End(); err != nil {
			return err
		}
		defer own.trace.AddSpanSinceLast("leader.reply")
		s.submitProposal(own)
		response, err = s.awaitResponse(ctx, own, request.SummaryAfter)
		return err
	})
	return response, err
}

// validateRecords performs the absence checks of request, and all work on its runs that needs no lock.
func (s *Server) validateRecords(ctx context.Context, runs []certifier.Run, request *sequencerpb.ProposeRequest) (*proposal, error) {
	own := newProposal(make([]chain, len(runs)))
	own.byteCount, own.appendDeadline, own.isResend, own.trace = len(request.Body), request.AppendDeadline, request.IsResend, tracing.GetTrace(ctx)
	checks, folderIDs, recordIndex := request.AbsenceChecks, request.Order.GetFolderLeaseIds(), 0
	hashes := make([]lease.FolderHash, 0, 2*len(runs))
	for index, run := range runs {
		c := &own.chains[index]
		c.run, c.rangeLeaseID = run, lease.ID(request.Order.GetLeaseIds()[uint32(recordIndex)])
		if len(checks) > 0 && int(checks[0].RecordIndex) == recordIndex {
			if !s.confirmAbsence(ctx, c.getFirstRecord(), checks[0]) {
				c.status = certifier.StatusUnconfirmedAbsence
			}
			checks = checks[1:]
		}
		firstHashIndex := len(hashes)
		hashes = appendWrittenFolders(hashes, c.getFirstRecord())
		c.folders.Folders, c.folders.ChainedCount = slices.Clip(hashes[firstHashIndex:]), len(run.Records)-1
		for _, record := range run.Records {
			c.folders.ByteCount += len(record)
		}
		if recordIndex < len(folderIDs) {
			// The holder of a folder may be waiting for this record's range lease.
			c.folders.ID = lease.ID(folderIDs[recordIndex])
			c.folders.MayBeHeld = !own.isResend && c.rangeLeaseID == 0 && c.folders.ByteCount <= maxHeldChainBytes && !c.getFirstRecord().IsBulk()
		}
		recordIndex += len(run.Records)
	}
	if len(checks) > 0 {
		return nil, errcode.New(errcode.InvalidArgument, "an absence check has record_index %d, at which no chain begins", checks[0].RecordIndex)
	}
	return own, nil
}

func (s *Server) confirmAbsence(ctx context.Context, record certifier.EncodedRecord, check *sequencerpb.AbsenceCheck) bool {
	// A new leader may not have applied the snapshot yet.
	if record.GetSnapshot() > s.machine.GetVersion() && s.log.ReadIndex(ctx) != nil {
		return false
	}
	return s.machine.IsUnwrittenSince(record, check.KeyMask, check.Version)
}

// submitProposal adds own to the next entry.
func (s *Server) submitProposal(own *proposal) {
	s.entries.SubmitItem(s.tasks, own, own.byteCount, pacing.Spacing{Interval: entryInterval}, s.appendRecords)
}

// appendRecords appends the records that the leases admit as one entry, and ends their proposals.
func (s *Server) appendRecords(ctx context.Context, proposals []*proposal) (struct{}, error) {
	var traces tracing.Group
	for _, own := range proposals {
		own.trace.AddSpanSinceLast("leader.entry")
		traces.AddMember(own.trace)
	}
	ctx, cancel := context.WithTimeout(traces.Attach(ctx), callTimeout)
	defer cancel()
	span := tracing.StartSpan(ctx, "leader.lease_check")
	closed := s.leases.closeEntry(proposals, s.readLeaderTime())
	span.End()
	result, err := &certifier.Result{}, error(nil)
	if len(closed.chains) > 0 {
		result, err = s.appendEntry(ctx, closed.encodeBody(), &closed.order)
	}
	s.leases.endEntry(closed, result)
	closed.endProposals(result, err)
	return struct{}{}, nil
}

// awaitResponse returns the decisions of own.
func (s *Server) awaitResponse(ctx context.Context, own *proposal, summaryAfter keyspace.Version) (*sequencerpb.ProposeResponse, error) {
	select {
	case <-own.done:
	case <-ctx.Done():
		return nil, errcode.New(errcode.OutcomeUnknown, "the proposal was accepted but not yet applied: %v", ctx.Err())
	}
	switch {
	case own.refusalTime != nil:
		return &sequencerpb.ProposeResponse{RefusalTime: own.refusalTime}, nil
	case own.err != nil && own.hasHeldChain:
		return nil, errcode.New(errcode.OutcomeUnknown, "the leader holds a record of the proposal, and its entry has failed: %v", own.err)
	case own.err != nil:
		return nil, own.err
	}
	response := &sequencerpb.ProposeResponse{Outcomes: make([]*sequencerpb.Outcome, 0, len(own.chains))}
	// Only an appended entry confirms the leadership.
	if own.version != 0 {
		response.Position = s.buildPosition(own.version, summaryAfter)
	}
	messages := make([]sequencerpb.Outcome, len(own.chains))
	for index := range own.chains {
		c := &own.chains[index]
		for offset := range c.run.Records {
			message := &messages[index]
			if offset > 0 {
				message = new(sequencerpb.Outcome)
			}
			if message.Status, message.HeldId = uint32(c.status), c.heldID; c.outcomes != nil {
				encodeOutcome(&c.outcomes[offset], message)
			}
			response.Outcomes = append(response.Outcomes, message)
		}
	}
	return response, nil
}
