package consensus

import (
	"cmp"
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

const (
	queryTimeout = time.Second
	// confirmationTimeout is how long a leader waits for a quorum, beyond the usual round trip, before it answers unconfirmed.
	confirmationTimeout = 250 * time.Millisecond
	minQueryInterval    = 10 * time.Millisecond
	maxQueryInterval    = 250 * time.Millisecond
	// forcedTermIncrement moves a forced recovery past the terms that absent voters may have used.
	forcedTermIncrement = 1000
)

// recovery is the node's progress through the rule in recoveryrule.go.
type recovery struct {
	startTime time.Time
	// restartTerm is Status.RestartTerm.
	restartTerm uint64
	// isAdmitted is false while the node ignores Raft messages.
	isAdmitted bool
	// closedTerm is the highest term in which the node may have voted before Open.
	closedTerm uint64
	// floor is zero before admission, and again once the log has reached it at reachedIndex.
	floor        LogPosition
	reachedIndex uint64
	// repairPeers is not empty while damage to the log is unrepaired.
	repairPeers []uint64
	// answers are those of the latest round, including the node's own.
	answers answerSet
	// heard holds the latest answer of each peer in any round.
	heard answerSet
	loss  lossRecovery
}

func (r *recovery) isComplete() bool { return r.isAdmitted && r.floor == LogPosition{} }

func (r *recovery) allowsVote(term uint64, candidatePosition LogPosition) bool {
	return term > r.closedTerm && !candidatePosition.IsBefore(r.floor)
}

// findRetainedPosition returns the floor of a forced recovery, which lets dormant voters campaign too.
func (r *recovery) findRetainedPosition() LogPosition {
	return r.answers.findNewestPosition(r.answers.findCommittedConfiguration().GetVoters())
}

// startRecovery begins a new incarnation.
func (n *Node) startRecovery(repairPeers []uint64, isFirstStart bool) {
	incarnation := rand.Uint64() | 1
	n.incarnation.Store(incarnation)
	n.peerSessions.revokeAll()
	r := &n.recovery
	*r = recovery{startTime: time.Now(), restartTerm: r.restartTerm, repairPeers: repairPeers, heard: answerSet{}}
	r.answers = answerSet{n.config.NodeID: n.describeState()}
	if r.isAdmitted = isFirstStart && len(repairPeers) == 0; !r.isAdmitted {
		n.group.Start(func(ctx context.Context) { n.runRecovery(ctx, incarnation) })
	}
}

// isSufficient reports whether answers admit the node. A damaged log that names the node as the only
// voter may merely have lost the later configurations.
func (n *Node) isSufficient(answers, previous answerSet) bool {
	if answers.isConclusive(n.config.NodeID) {
		return true
	}
	isAlone := slices.Equal(answers.listRequiredVoters(), []uint64{n.config.NodeID})
	absentIDs := n.listAbsentVoters(answers)
	return answers.isStableSince(previous, absentIDs) && (!isAlone || len(n.recovery.repairPeers) == 0) &&
		answers.findVoterWithLostCommit() == 0 && n.describeMapWait() == "" && n.advanceLossRecovery(answers, absentIDs)
}

// listAbsentVoters returns the voters whose answers are missing or worthless.
func (n *Node) listAbsentVoters(answers answerSet) []uint64 {
	return slices.Sorted(slices.Values(append(n.listMissingVoters(answers), answers.listUncountedVoters(n.listForcedDormantVoters(answers)...)...)))
}

func (n *Node) describeMapWait() string {
	if n.config.DescribeMapWait == nil || n.recovery.isAdmitted {
		return ""
	}
	return n.config.DescribeMapWait(n.recovery.startTime)
}

// listMissingVoters returns the required voters without an answer. The voters of the node's map are
// required too, since the answers may predate their promotion. One that is leaving is exempt, if the
// logs in answers have every entry that the node knows as committed. So is a dormant one, unless a forced recovery may have counted it.
func (n *Node) listMissingVoters(answers answerSet) []uint64 {
	ids, members := append(answers.listRequiredVoters(), n.listForcedDormantVoters(answers)...), n.config.View.GetState().Map.Nodes
	_, floor := answers.getBounds()
	isMapInLog := n.config.View.Observed.GetPosition().IsInLog(floor.Term, floor.Index)
	dormantIDs := answers.findCommittedConfiguration().GetDormantVoters()
	for _, member := range members {
		if member.IsVoter && (!member.IsLeavingVoter || !isMapInLog) && !slices.Contains(dormantIDs, member.Id) {
			ids = append(ids, member.Id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return answers[id] != nil })
}

// runRecovery queries peers until the node is admitted. It goes on while there is no leader and the
// floor is not reached, because the log that set the floor may since have lost an unsynced tail.
func (n *Node) runRecovery(ctx context.Context, incarnation uint64) {
	for interval := minQueryInterval; ; interval = min(2*interval, maxQueryInterval) {
		isComplete, needsAnswers := true, false
		n.runLocked(func() {
			isComplete = n.recovery.isComplete() || n.incarnation.Load() != incarnation
			needsAnswers = !n.recovery.isAdmitted || n.leaderID == 0 && n.isVoter(n.config.NodeID)
		})
		if isComplete {
			return
		}
		if needsAnswers {
			n.runQueryRound(ctx)
		}
		if !lifetime.Sleep(ctx, interval) {
			return
		}
	}
}

func (n *Node) runQueryRound(ctx context.Context) {
	var peerIDs []uint64
	var own *consensuspb.QueryResponse
	var startTime time.Time
	var loss lossRecovery
	isRunning := n.runLocked(func() {
		peerIDs, own, startTime, loss = n.listQueryTargets(), n.describeState(), n.recovery.startTime, n.recovery.loss
	})
	if !isRunning {
		return
	}
	claim := &consensuspb.SessionClaim{NodeId: n.config.NodeID, SessionId: own.SessionId, WriteCount: own.WriteCount}
	request := &consensuspb.QueryRequest{ShouldConfirmLeadership: true, MinTerm: loss.fenceTerm, Claim: claim}
	answers := n.queryPeers(ctx, peerIDs, request, func(answers answerSet) bool {
		answers[n.config.NodeID] = own
		// A dormant voter that runs may know that its dormancy has ended.
		isPending := slices.ContainsFunc(answers.findCommittedConfiguration().DormantVoters, func(id uint64) bool { return answers[id] == nil })
		return answers.isConclusive(n.config.NodeID) || len(answers.listRequiredVoters()) > 1 && len(n.listMissingVoters(answers)) == 0 && !isPending
	})
	if time.Duration(own.UptimeMs)*time.Millisecond >= forwardingDelay {
		n.addForwardedAnswers(ctx, answers, request)
	}
	answers[n.config.NodeID] = own
	evidence := n.collectLossEvidence(ctx, startTime, loss, answers)
	isResumptionDue := false
	n.runLocked(func() {
		r := &n.recovery
		if n.incarnation.Load() != own.Incarnation {
			return
		}
		answers[n.config.NodeID], r.loss.evidence, r.loss.needsResumption = n.describeState(), evidence, false
		if !r.isComplete() && n.isSufficient(answers, r.answers) {
			term, floor := answers.findBounds()
			if _, activeFloor := answers.getBounds(); activeFloor.IsBefore(floor) && n.getOwnPosition() == floor {
				// No active voter reaches the floor, so this one must campaign.
				n.suspendOwnDormancy(floor.Index, answers)
			}
			if !r.isAdmitted && !answers.isConclusive(n.config.NodeID) {
				r.restartTerm = term
			}
			n.adoptBounds(term, floor)
		}
		r.answers = answers
		maps.Copy(r.heard, answers)
		isResumptionDue = n.scheduleResumption(answers)
		n.publishStatus()
	})
	if isResumptionDue {
		n.resumeWithoutLostVoters(ctx, evidence)
	}
}

// listQueryTargets returns every peer that may be a required voter or the leader.
func (n *Node) listQueryTargets() []uint64 {
	ids := slices.Concat(n.recovery.answers.listRequiredVoters(), n.recovery.repairPeers, n.config.View.GetState().Map.GetVoterIDs())
	for id, p := range n.peers {
		if n.isLive(p) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == n.config.NodeID })
}

// queryPeers is collectAnswers within queryTimeout.
func (n *Node) queryPeers(ctx context.Context, ids []uint64, request *consensuspb.QueryRequest, isEnough func(answerSet) bool) answerSet {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answers, _ := n.collectAnswers(ctx, ids, request, isEnough)
	return answers
}

// collectAnswers asks the peers concurrently, and returns once all have answered or failed, or once
// isEnough returns true for the answers so far. stoppedIDs are the peers whose errors satisfy isVoterStopped.
func (n *Node) collectAnswers(ctx context.Context, ids []uint64, request *consensuspb.QueryRequest, isEnough func(answerSet) bool) (_ answerSet, stoppedIDs []uint64) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	answers := answerSet{}
	var mutex sync.Mutex
	var waitGroup sync.WaitGroup
	for _, id := range ids {
		waitGroup.Go(func() {
			peer := n.config.Peers.GetPeer(id)
			answer, err := queryMethod.Call(ctx, peer, request)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil && isVoterStopped(peer, err) {
				stoppedIDs = append(stoppedIDs, id)
			}
			if err != nil || len(answer.Configurations) == 0 {
				return
			}
			if answers[id] = answer; isEnough(answers) {
				cancel()
			}
		})
	}
	waitGroup.Wait()
	return answers, stoppedIDs
}

// ListUnreadyVoters queries the other voters among voterIDs, and returns those that are recovering or dormant or do not answer
// within queryTimeout. Such a voter may be unable to vote if the leader fails.
func (n *Node) ListUnreadyVoters(ctx context.Context, voterIDs []uint64) []uint64 {
	ids := slices.DeleteFunc(slices.Sorted(slices.Values(voterIDs)), func(id uint64) bool { return id == n.config.NodeID })
	answers := n.queryPeers(ctx, ids, &consensuspb.QueryRequest{}, func(answerSet) bool { return false })
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.DeleteFunc(ids, func(id uint64) bool { return answers[id] != nil && !answers[id].IsRecovering && !n.isDormant(id) })
}

func (n *Node) handleQuery(ctx context.Context, request *consensuspb.QueryRequest) (*consensuspb.QueryResponse, error) {
	if request.TargetId != 0 {
		return n.forwardQuery(ctx, request)
	}
	if request.MinTerm > 0 {
		n.runLocked(func() { n.adoptTerm(request.MinTerm) })
	}
	var answer *consensuspb.QueryResponse
	var round *readRound
	timeout := confirmationTimeout
	isRunning := n.runLocked(func() {
		if answer = n.describeState(); !request.ShouldConfirmLeadership {
			return
		}
		claim := cmp.Or(request.Claim, &consensuspb.SessionClaim{})
		answer.IsClaimConfirmed = n.peerSessions.applyClaim(claim, n.config.Clock.ReadInstant()) && n.recovery.isComplete()
		if n.leadership != nil {
			round, _ = n.joinReadRound(claim)
			timeout = min(timeout+time.Duration(n.timer.roundTrips.getRecurring())*tickInterval, queryTimeout/2)
		}
	})
	if !isRunning {
		return nil, errStopped
	}
	if round != nil {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		select {
		case <-round.confirmed:
			answer.IsConfirmedLeader = true
		case <-ctx.Done():
		}
	}
	return answer, nil
}

func (n *Node) getOwnPosition() LogPosition {
	return LogPosition{n.log.GetTerm(n.log.GetLastIndex()), n.log.GetLastIndex()}
}

func (n *Node) describeState() *consensuspb.QueryResponse {
	position := n.getOwnPosition()
	return &consensuspb.QueryResponse{
		Incarnation: n.incarnation.Load(), Term: n.log.State.Term, LastTerm: position.Term, LastIndex: position.Index,
		Configurations: n.log.ListConfigurations(), IsDamaged: len(n.recovery.repairPeers) > 0, IsRecovering: !n.recovery.isComplete(), UptimeMs: n.getUptimeMs(),
		RepairBound: n.files.GetRepairBound(), ReachableVoters: n.reachableVoters, StoredCommit: n.storedCommit,
		SyncedTerm: n.log.GetSyncedTerm(), AwaitsPatches: n.awaitsPatches, CommitIndex: n.commitIndex.Load(),
		SessionId: n.session.id, WriteCount: n.session.writeCount, IsSessionEstablished: n.isSessionEstablished(),
	}
}

// adoptBounds admits the node, or replaces the floor of an admitted one.
func (n *Node) adoptBounds(term uint64, floor LogPosition) {
	r := &n.recovery
	if len(r.repairPeers) > 0 {
		n.files.LimitRepairBound(&consensuspb.Position{Term: floor.Term, Index: floor.Index})
	}
	if !r.isAdmitted {
		r.isAdmitted, r.closedTerm = true, term
		n.adoptTerm(term)
	}
	r.floor = floor
	n.checkFloorReached()
}

// adoptTerm raises the node's term to term, if it is lower.
func (n *Node) adoptTerm(term uint64) {
	if term > n.log.State.Term {
		// Raft adopts the term of any message, and this type has no other effect.
		n.stepRaft(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: new(n.config.NodeID), Term: &term})
	}
}

// checkFloorReached completes the recovery if the log has just reached the floor, and reports that.
func (n *Node) checkFloorReached() bool {
	r := &n.recovery
	if r.floor == (LogPosition{}) || n.getOwnPosition().IsBefore(r.floor) {
		return false
	}
	r.floor, r.reachedIndex = LogPosition{}, n.log.GetLastIndex()
	return true
}
