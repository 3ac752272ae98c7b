package consensus

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

const transferPollInterval = 2 * time.Millisecond

// leadership is the state of a leader in one term.
type leadership struct {
	fanOut        fanOut
	proposedBytes uint64
	term          uint64
	// firstIndex is that of the term's first entry.
	firstIndex uint64
	// previousCommitIndex is the commit index at the previous tick.
	previousCommitIndex uint64
	reads               reads
	deferral            deferral
	// elapsedTicks is the age of the leadership.
	elapsedTicks int
	// transferTicks is the age of the running transfer.
	transferTicks int
	// announcedTicks is the age by which heartbeats have carried the commit of the latest end of a dormancy.
	announcedTicks int
	// slowTransferDelayTicks counts down to the next attempt of transferIfSlow.
	slowTransferDelayTicks int
	// ctx ends with the leadership.
	ctx    context.Context
	cancel context.CancelFunc
}

// election holds the votes that a candidate has not yet given to Raft.
type election struct {
	term  uint64
	votes map[uint64]heldVote
}

type heldVote struct {
	message     *raftpb.Message
	incarnation uint64
}

// follower is the leader's view of another member.
type follower struct {
	id, matchIndex uint64
	isLive         bool
}

func (n *Node) startLeadership() {
	ctx, cancel := context.WithCancel(n.group.GetContext())
	lastIndex := n.log.GetLastIndex()
	n.leadership = &leadership{term: n.log.State.Term, firstIndex: lastIndex, previousCommitIndex: lastIndex, ctx: ctx, cancel: cancel}
	n.timer.recordLeader(n.log.State.Term)
	n.heldLog.addRecord(slog.LevelInfo, "became the Raft leader", "term", n.log.State.Term, "index", lastIndex)
}

func (n *Node) endLeadership() {
	if l := n.leadership; l != nil {
		n.leadership = nil
		l.cancel()
		l.reads.failRounds(n.newNotLeaderError())
		n.failProposalsAbove(n.log.State.Commit)
	}
}

// canCampaign reports whether the node is fit to lead. A log that ends below the applied index lacks
// committed entries.
func (n *Node) canCampaign() bool {
	return n.recovery.isComplete() && !n.isDiskStalled() && n.log.GetLastIndex() >= n.appliedIndex.Load() && !n.isDormant(n.config.NodeID)
}

// CanLead reports whether the node would accept a transfer of the leadership.
func (n *Node) CanLead() (canLead bool) {
	n.runLocked(func() { canLead = n.canCampaign() })
	return canLead
}

// campaignEagerly skips the election timeout for a sole voter, for the first voter of a cluster
// that has never had a leader, and after the loss of the leader.
func (n *Node) campaignEagerly() {
	voters := n.configuration.Voters
	isEager := voters[0] == n.config.NodeID && (len(voters) == 1 || n.log.State.Term == 1) || n.advanceEarlyElection()
	isWaiting := n.role == raft.StateCandidate || n.role == raft.StatePreCandidate && n.writes.isWriting || n.timer.yieldTicks > 0
	if isEager && !isWaiting && n.leaderID == 0 && n.canCampaign() {
		_ = n.raft.Campaign()
	}
}

// yieldToPreCandidate takes a pre-vote request. The node leaves the next term to a sender with a more recent log, or with an equal
// one unless the node is a pre-candidate with a lower id. Both would otherwise become candidates of one term and split the vote.
func (n *Node) yieldToPreCandidate(request *raftpb.Message) {
	if n.leaderID != 0 || request.GetTerm() != n.log.State.Term+1 {
		return
	}
	own, other, isPreCandidate := n.getOwnPosition(), LogPosition{request.GetLogTerm(), request.GetIndex()}, n.role == raft.StatePreCandidate
	if own.IsBefore(other) || own == other && (!isPreCandidate || request.GetFrom() < n.config.NodeID) {
		n.isYielding = isPreCandidate
		n.timer.yieldTo(request.GetTerm())
	}
}

// stepOwnResponse gives Raft the node's vote for itself, or its acknowledgement of its own entries.
func (n *Node) stepOwnResponse(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgPreVoteResp && !n.canCampaign() {
		return
	}
	if message.GetType() == raftpb.MsgVoteResp {
		n.metrics.elections.Inc()
	}
	n.stepRaft(message)
}

// holdVote keeps a granted vote from Raft until all votes of the quorum are known to have existed at
// one instant, and reports whether it did. Otherwise a voter could vote, return on an old image and
// recover before the rest of the quorum knows the term, and its forgotten vote would still count.
// One vote besides the candidate's own needs no check.
func (n *Node) holdVote(message *raftpb.Message) bool {
	neededCount := (len(n.configuration.Voters) - len(n.excludedVoters)) / 2
	term := n.log.State.Term
	if neededCount < 2 || n.role != raft.StateCandidate || message.GetTerm() != term {
		return false
	}
	if n.election.term != term {
		n.election = election{term: term, votes: map[uint64]heldVote{}}
	}
	if from := message.GetFrom(); n.isVoter(from) && len(n.election.votes) < neededCount {
		n.election.votes[from] = heldVote{message, n.getPeer(from).incarnation}
		if votes := n.election.votes; len(votes) == neededCount {
			n.group.Start(func(ctx context.Context) { n.confirmVotes(ctx, votes) })
		}
	}
	return true
}

// confirmVotes counts votes if none of their voters has restarted since. If one has, the election
// times out.
func (n *Node) confirmVotes(ctx context.Context, votes map[uint64]heldVote) {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(maxBackoffTicks)*tickInterval)
	defer cancel()
	answers, _ := n.collectAnswers(ctx, slices.Collect(maps.Keys(votes)), &consensuspb.QueryRequest{}, func(answerSet) bool { return false })
	for id, vote := range votes {
		if answers[id].GetIncarnation() != vote.incarnation {
			return
		}
	}
	n.runLocked(func() {
		for _, vote := range votes {
			n.stepRaft(vote.message)
		}
	})
}

// isLive reports whether p has sent a message within the timeout.
func (n *Node) isLive(p *peer) bool { return p.silentTicks < n.timer.getSilenceTicks() }

// listFollowers returns the other members, or nil unless the node is the leader.
func (n *Node) listFollowers() []follower {
	if n.leadership == nil {
		return nil
	}
	var followers []follower
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != n.config.NodeID {
			followers = append(followers, follower{id, progress.Match, n.isLive(n.getPeer(id))})
		}
	})
	return followers
}

// isDesiredVoter is true for every id while the desired voters are unknown.
func (n *Node) isDesiredVoter(id uint64) bool {
	return len(n.desiredVoters) == 0 || slices.Contains(n.desiredVoters, id)
}

// findTransferTarget returns a live voter whose log reaches minIndex, or 0. It prefers desired voters,
// then those that are not slow, then those with disk space, and then the longest log.
func (n *Node) findTransferTarget(minIndex uint64) uint64 {
	state := n.config.View.GetState()
	var best follower
	for _, f := range n.listFollowers() {
		isEligible := f.isLive && n.isVoter(f.id) && f.matchIndex >= minIndex
		isBetter := f.matchIndex > best.matchIndex
		if isDesired := n.isDesiredVoter(f.id); isDesired != n.isDesiredVoter(best.id) {
			isBetter = isDesired
		} else if isSlow := state.IsSlow(f.id); isSlow != state.IsSlow(best.id) {
			isBetter = !isSlow
		} else if isFull(state, f.id) != isFull(state, best.id) {
			isBetter = !isFull(state, f.id)
		}
		if isEligible && (best.id == 0 || isBetter) {
			best = f
		}
	}
	return best.id
}

// startTransfer hands leadership to findTransferTarget(minIndex), and reports whether a transfer is in progress.
func (n *Node) startTransfer(minIndex uint64) bool {
	if n.raft.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	target := n.findTransferTarget(minIndex)
	if target != 0 {
		n.raft.TransferLeader(target)
	}
	return target != 0
}

// leaveIfStalled transfers leadership if the disk is stalled and another voter's disk is ahead.
func (n *Node) leaveIfStalled() {
	if n.isDiskStalled() {
		n.startTransfer(n.log.GetSyncedIndex() + 1)
	}
}

// TransferLeadership returns once another voter leads, or at once if the node is not the leader or is
// the only voter. It fails with errcode.Unavailable if no other voter is live, or when ctx ends.
func (n *Node) TransferLeadership(ctx context.Context) error {
	n.waitForDormancyEnds(ctx)
	for hasStarted := false; ; hasStarted = true {
		isDone, hasTarget := true, true
		n.runLocked(func() {
			if n.leadership == nil {
				isDone = !hasStarted || n.leaderID != 0
			} else if len(n.configuration.Voters) > 1 {
				isDone, hasTarget = false, n.startTransfer(0)
			}
		})
		switch {
		case isDone:
			if hasStarted {
				n.waitForSuccessorToEndDormancies(ctx)
			}
			return nil
		case !hasTarget:
			return errcode.New(errcode.Unavailable, "node %d has no live voter to transfer its leadership to", n.config.NodeID)
		case !lifetime.Sleep(ctx, transferPollInterval):
			return errcode.New(errcode.Unavailable, "the leadership transfer did not finish: %v", ctx.Err())
		}
	}
}

// TransferLeadershipTo starts a transfer to the voter id, if the node leads and that voter is live.
func (n *Node) TransferLeadershipTo(id uint64) {
	n.runLocked(func() {
		if n.leadership != nil && n.isVoter(id) && n.isLive(n.getPeer(id)) {
			n.raft.TransferLeader(id)
		}
	})
}
