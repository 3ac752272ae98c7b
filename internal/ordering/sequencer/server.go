package sequencer

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
)

// tickInterval is the longest that a leader lets log time stand still.
const tickInterval = time.Second

// Server is a voter's side of the sequencer.
type Server struct {
	log             *consensus.Node
	machine         *certifier.Machine
	feed            *feed.Server
	checkMembership func() error
	checkVersions   func() error
	tasks           *lifetime.Group
	wallClock       clock.Clock
	entries         pacing.Queue[*proposal, struct{}]
	leases          *leaseTable
	// voters samples the wall clocks of the voters.
	voters *leaderTracker
	// clockID and startTime define the clock of append deadlines.
	clockID   uint64
	startTime time.Time
	logClock  logClock
}

// NewServer registers the sequencer's calls. checkMembership returns an error while the voter must
// certify nothing, for example because it has not heard from a majority of all members. checkVersions
// returns one while it must not report its version or an outcome either.
func NewServer(env environment.Environment, log *consensus.Node, machine *certifier.Machine, feedServer *feed.Server, checkMembership, checkVersions func() error) *Server {
	s := &Server{log: log, machine: machine, feed: feedServer, checkMembership: checkMembership, checkVersions: checkVersions, tasks: lifetime.NewGroup()}
	s.wallClock, s.clockID, s.startTime = env.Clock, rand.Uint64(), time.Now()
	s.voters = startLeaderTracker(env, s.tasks)
	s.entries.MaxWeight = maxMergedEntryBytes
	s.leases = newLeaseTable(env.GetMemoryBytes(), machine.GetVersion, func() { s.submitProposal(newProposal(nil)) })
	requestLeaseMethod.Handle(env.Server, s.serveLeaseRequest)
	releaseLeaseMethod.HandleInOrder(env.Server, func(request *sequencerpb.LeaseRequest) { s.leases.endLease(lease.ID(request.Id)) })
	awaitFolderMethod.Handle(env.Server, s.awaitFolder)
	certifyMethod.Handle(env.Server, s.certify)
	awaitRecordMethod.Handle(env.Server, s.certify)
	commandMethod.Handle(env.Server, s.propose)
	readPositionMethod.Handle(env.Server, s.readPosition)
	lookupMethod.Handle(env.Server, s.lookupOutcome)
	repeatedTimesMethod.Handle(env.Server, s.listRepeatedTimes)
	exportMethod.Handle(env.Server, s.exportOutcomes)
	findLeaderMethod.HandleInline(env.Server, s.findLeader)
	checkMembershipMethod.Handle(env.Server, s.serveMembershipCheck)
	s.tasks.StartPeriodic(tickInterval/4, s.tickIfIdle)
	return s
}

// Close stops the log clock.
func (s *Server) Close() { s.tasks.Stop() }

// ApplyCommand proposes command on this voter, which must be the leader.
func (s *Server) ApplyCommand(ctx context.Context, command *certifierpb.Command) error {
	_, err := s.propose(ctx, &sequencerpb.ProposeRequest{Body: certifier.EncodeCommand(command)})
	return err
}

// propose appends the body of request as an entry of its own.
func (s *Server) propose(ctx context.Context, request *sequencerpb.ProposeRequest) (*sequencerpb.ProposeResponse, error) {
	_, err := s.appendEntry(ctx, request.Body, &appendOrder{})
	return &sequencerpb.ProposeResponse{}, err
}

// appendEntry stamps body, and returns its result once this voter has applied it.
func (s *Server) appendEntry(ctx context.Context, body []byte, order *appendOrder) (*certifier.Result, error) {
	span := tracing.StartSpan(ctx, "leader.append_order")
	body = certifier.CompressBody(body)
	order.waitForPredecessor()
	entryTime := certifier.EntryTime{WallTimeMs: s.voters.readEntryTimeMs(ctx, s.log.IsLeader()), ElapsedMs: s.logClock.beginEntry(s.log.GetStatus().Term)}
	defer s.logClock.endEntry()
	span.End()
	applied, err := s.log.ProposeAndNotify(ctx, certifier.StampEntry(entryTime, body), order.releaseSuccessors)
	if err != nil {
		return nil, err
	}
	result := applied.(*certifier.Result)
	return result, result.Err
}

func (s *Server) tickIfIdle(ctx context.Context) {
	if s.logClock.getUncountedDuration() >= tickInterval && s.log.IsLeader() {
		// A lost tick only slows log time, which is safe.
		_ = s.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_Tick{Tick: &certifierpb.Tick{}}})
	}
}

func (s *Server) readPosition(ctx context.Context, request *sequencerpb.ReadPositionRequest) (*sequencerpb.Position, error) {
	var status consensus.Status
	var err error
	if request.IsUnconfirmed {
		status, err = s.log.ReadUnconfirmedIndex(ctx)
	} else {
		err = s.log.ReadIndex(ctx)
	}
	if err != nil {
		return nil, err
	}
	if err := s.checkVersions(); err != nil {
		return nil, err
	}
	answers := s.leases.requestFolders(request.Folders)
	position := s.buildPosition(s.machine.GetVersion(), request.SummaryAfter)
	position.Term, position.Voters, position.Folders = status.Term, status.Voters, answers
	position.NextBlobGroupId = s.machine.GetMap().GetNextBlobGroupId()
	return position, nil
}

func (s *Server) buildPosition(version, summaryAfter uint64) *sequencerpb.Position {
	marks := s.machine.GetWatermarks()
	position := &sequencerpb.Position{Version: version, LogTimeMs: marks.LogTimeMs, LastGapEnd: marks.LastGapEnd, SummaryAfter: version, LeaderTime: s.readLeaderTime()}
	position.CommitTerm, position.CommitIndex = s.log.GetCommitPosition()
	position.RestoreFenceEpoch = s.machine.GetMap().GetRestoreFenceEpoch()
	position.QuotaVersion = marks.QuotaVersion
	position.SummarySeed = uint64(s.feed.SummarySeed)
	if summaryAfter != 0 && summaryAfter < version {
		position.Summary, position.SummaryAfter = s.feed.SummarizeWrites(summaryAfter, version)
	}
	return position
}

func (s *Server) lookupOutcome(ctx context.Context, request *sequencerpb.LookupRequest) (*sequencerpb.Outcome, error) {
	id := certifier.TransactionID{Snapshot: request.Snapshot}
	if copy(id.Hash[:], request.Hash) != len(id.Hash) {
		return nil, errcode.New(errcode.InvalidArgument, "transaction id hash has %d bytes, expected %d", len(request.Hash), len(id.Hash))
	}
	if err := s.log.ReadIndex(ctx); err != nil {
		return nil, err
	}
	if err := s.checkVersions(); err != nil {
		return nil, err
	}
	outcome, err := s.machine.LookupOutcome(id)
	if err != nil {
		return nil, err
	}
	return encodeOutcome(&outcome, &sequencerpb.Outcome{}), nil
}

func (s *Server) findLeader(context.Context, *sequencerpb.FindLeaderRequest) (*sequencerpb.FindLeaderResponse, error) {
	status := s.log.GetCurrentStatus()
	return &sequencerpb.FindLeaderResponse{LeaderId: status.LeaderID, Term: status.Term, WaitReason: status.WaitReason, WallTimeMs: s.wallClock.ReadInstant().GetUnixMilli()}, nil
}
