package sequencer

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// roundInterval is the spacing of read rounds under load; see journal/batching.md.
	roundInterval = time.Millisecond
	// maxRoundsPerSecond bounds the rounds of all gateways together.
	maxRoundsPerSecond = 7000
	maxRunningRounds   = 8
	// After the leader's answer, a round waits for the followers' answers for minWitnessTimeout, and for the two
	// round trips that the leader's own round would take.
	minWitnessTimeout = 2 * time.Millisecond
)

// ReadRound is one request for a fresh version, shared by the callers that arrived before it began.
type ReadRound struct {
	round *pacing.Round[*sequencerpb.FolderRequest, roundResult]
	// index is that of the caller's item, which is nil without a request for a folder.
	index  int
	leader *leaderTracker
}

type roundResult struct {
	version keyspace.Version
	// folders has an element for each item, or none if the leader has answered none.
	folders []*sequencerpb.FolderAnswer
}

// ReadVersion returns a version that includes every commit acknowledged before the call.
// The first caller of a round runs it, so that a lone caller pays for no goroutine handoff. A caller
// with a deadline does not, because a round cannot be canceled.
func (c *Client) ReadVersion(ctx context.Context) (keyspace.Version, error) {
	if _, hasDeadline := ctx.Deadline(); hasDeadline {
		return c.BeginReadVersion().WaitForVersion(ctx)
	}
	round, index := c.rounds.AddItem(nil, 0)
	if index == 0 {
		c.rounds.RunRound(c.tasks.GetContext(), round, c.GetSpacing(c.getRoundInterval()), c.fetchVersion)
	}
	return ReadRound{round, index, c.leader}.WaitForVersion(ctx)
}

// ReadNextBlobGroupID returns an id above those of all blob groups that were created before the call.
func (c *Client) ReadNextBlobGroupID(ctx context.Context) (uint64, error) {
	position, err := c.readPosition(ctx, nil)
	return position.GetNextBlobGroupId(), err
}

// ReadLogPosition returns a version and a log time that were the newest at a moment after the call began.
func (c *Client) ReadLogPosition(ctx context.Context) (version keyspace.Version, logTimeMs uint64, err error) {
	position, err := c.readPosition(ctx, nil)
	return position.GetVersion(), position.GetLogTimeMs(), err
}

// BeginReadVersion is ReadVersion for a caller that has other work to do meanwhile.
func (c *Client) BeginReadVersion() ReadRound { return c.joinRound(nil) }

func (c *Client) joinRound(request *sequencerpb.FolderRequest) ReadRound {
	round, index := c.rounds.SubmitItem(c.tasks, request, 0, c.GetSpacing(c.getRoundInterval()), c.fetchVersion)
	return ReadRound{round, index, c.leader}
}

// WaitForVersion returns the round's version.
func (r ReadRound) WaitForVersion(ctx context.Context) (keyspace.Version, error) {
	if !r.round.WaitUntilDone(ctx) {
		refusal := errcode.New(errcode.Unavailable, "waiting for a fresh snapshot: %v", ctx.Err())
		return 0, r.leader.describeOutage(refusal)
	}
	result, err := r.round.GetResult()
	return result.version, err
}

func (c *Client) getRoundInterval() time.Duration {
	return c.ScaleInterval(roundInterval, maxRoundsPerSecond)
}

func (c *Client) fetchVersion(ctx context.Context, items []*sequencerpb.FolderRequest) (result roundResult, err error) {
	startedAt := c.clock.ReadInstant()
	requests := slices.DeleteFunc(slices.Clone(items), func(item *sequencerpb.FolderRequest) bool { return item == nil })
	position, err := c.readPosition(ctx, requests)
	if err != nil {
		return result, err
	}
	c.applySummary(position)
	c.recordPosition(position, startedAt)
	if answers := position.Folders; len(answers) > 0 && len(answers) == len(requests) {
		result.folders = make([]*sequencerpb.FolderAnswer, len(items))
		for index, item := range items {
			if item != nil {
				result.folders[index], answers = answers[0], answers[1:]
			}
		}
	}
	result.version = position.Version
	return result, nil
}

func (c *Client) readPosition(ctx context.Context, folders []*sequencerpb.FolderRequest) (*sequencerpb.Position, error) {
	return CallLeader(ctx, c, false, func(ctx context.Context, leader *transport.Peer) (*sequencerpb.Position, error) {
		return c.readConfirmedPosition(ctx, leader, folders)
	})
}

// readConfirmedPosition asks the leader for its position and, at the same time, enough followers for their
// leader and term. If a majority is still in the leader's term after the round began, no later
// leader had committed anything before, which is what the leader's own heartbeat round would prove
// one round trip later. Otherwise the leader runs that round.
func (c *Client) readConfirmedPosition(ctx context.Context, leader *transport.Peer, folders []*sequencerpb.FolderRequest) (*sequencerpb.Position, error) {
	leaderID := leader.GetTarget().NodeID
	if witnesses := c.chooseWitnesses(leaderID); len(witnesses) > 0 {
		answers, startTime := make(chan witnessAnswer, len(witnesses)), time.Now()
		for _, id := range witnesses {
			c.tasks.Start(func(ctx context.Context) { answers <- c.askWitness(ctx, id, leaderID) })
		}
		position, err := readPositionMethod.Call(ctx, leader, &sequencerpb.ReadPositionRequest{SummaryAfter: c.getSummaryAfter(), Folders: folders, IsUnconfirmed: true})
		if err != nil || isConfirmed(position, leaderID, answers, minWitnessTimeout+2*time.Since(startTime)) {
			return position, err
		}
	}
	return readPositionMethod.Call(ctx, leader, &sequencerpb.ReadPositionRequest{SummaryAfter: c.getSummaryAfter(), Folders: folders})
}

// chooseWitnesses returns the fastest healthy followers that form a majority with the leader, or none if there are too few.
func (c *Client) chooseWitnesses(leaderID topology.NodeID) []topology.NodeID {
	voters := c.leader.view.GetState().Map.GetVoterIDs()
	followers := slices.DeleteFunc(slices.Clone(voters), func(id topology.NodeID) bool {
		return id == leaderID || id != c.nodeID && !c.leader.peers.IsPreferred(id)
	})
	if len(followers) < len(voters)/2 {
		return nil
	}
	now := time.Now()
	slices.SortStableFunc(followers, func(a, b topology.NodeID) int {
		return cmp.Compare(c.getWitnessLatency(a).GetEstimate(now), c.getWitnessLatency(b).GetEstimate(now))
	})
	return followers[:len(voters)/2]
}

func (c *Client) getWitnessLatency(id topology.NodeID) *hedge.Latency {
	latency, isKnown := c.witnessLatencies.Load(id)
	if !isKnown {
		latency, _ = c.witnessLatencies.LoadOrStore(id, new(hedge.Latency))
	}
	return latency.(*hedge.Latency)
}

func (c *Client) askWitness(ctx context.Context, id, leaderID topology.NodeID) witnessAnswer {
	latency, startTime := c.getWitnessLatency(id), time.Now()
	latency.BeginCall(startTime)
	answer := witnessAnswer{id: id, response: c.leader.askVoter(ctx, id)}
	if answer.response.GetLeaderId() == leaderID && answer.response.WaitReason == "" {
		latency.EndCall(time.Since(startTime))
	} else {
		latency.FailCall()
	}
	return answer
}

type witnessAnswer struct {
	id topology.NodeID
	// response is nil after a failure.
	response *sequencerpb.FindLeaderResponse
}

// isConfirmed counts the answers against the leader's own configuration, since the map may differ.
func isConfirmed(position *sequencerpb.Position, leaderID topology.NodeID, answers <-chan witnessAnswer, witnessTimeout time.Duration) bool {
	timeout := time.NewTimer(witnessTimeout)
	defer timeout.Stop()
	confirmedCount := 0
	if slices.Contains(position.Voters, leaderID) {
		confirmedCount++
	}
	for range cap(answers) {
		select {
		case answer := <-answers:
			// A recovering voter may have forgotten a vote in a later term.
			if answer.response.GetLeaderId() == leaderID && answer.response.Term == position.Term && answer.response.WaitReason == "" &&
				slices.Contains(position.Voters, answer.id) {
				confirmedCount++
			}
		case <-timeout.C:
			return false
		}
	}
	return 2*confirmedCount > len(position.Voters)
}
