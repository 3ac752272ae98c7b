package consensus

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

const (
	queryTimeout = time.Second
	// confirmationTimeout is how long a leader waits for a quorum before it answers unconfirmed.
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
}

func (r *recovery) isComplete() bool { return r.isAdmitted && r.floor == LogPosition{} }

func (r *recovery) allowsVote(term uint64, candidatePosition LogPosition) bool {
	return term > r.closedTerm && !candidatePosition.IsBefore(r.floor)
}

// findRetainedPosition returns the floor of a forced recovery, which lets dormant voters campaign too.
func (r *recovery) findRetainedPosition() LogPosition {
	return r.answers.findNewestPosition(r.answers.findCommittedConfiguration().GetVoters())
}

// ReplicaState is what one node has reported about its log.
type ReplicaState struct {
	NodeID, Term uint64
	LastPosition LogPosition
	// IsReachable means that the node answered the latest query.
	IsReachable bool
}

// RecoveryReport is what a node knows for an operator's decision to force its recovery.
type RecoveryReport struct {
	IsRecovering bool
	// Replicas are this node and the peers that it has heard from since Open, by ascending node id.
	Replicas []ReplicaState
	// MissingVoters did not answer the latest query.
	MissingVoters []uint64
	// DamagedVoters have answered, but may have acknowledged entries after RetainedPosition.
	DamagedVoters []uint64
	// StoredCommit is what the files of this node show as committed, while its log is damaged. It is otherwise zero.
	StoredCommit LogPosition
	// DormantVoters do not count toward a quorum until a recovery is forced.
	DormantVoters []uint64
	// RetainedPosition is the most recent log among the reachable voters. A forced recovery loses the
	// committed entries after it, which only MissingVoters can hold.
	RetainedPosition LogPosition
}

// startRecovery begins a new incarnation.
func (n *Node) startRecovery(repairPeers []uint64, isFirstStart bool) {
	incarnation := rand.Uint64() | 1
	n.incarnation.Store(incarnation)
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
	if answers.findConfirmedLeader() != nil {
		return true
	}
	isAlone := slices.Equal(answers.listRequiredVoters(), []uint64{n.config.NodeID})
	return answers.isStableSince(previous) && len(answers.listUncountedVoters()) == 0 && (!isAlone || len(n.recovery.repairPeers) == 0) &&
		answers.findVoterWithLostCommit() == 0 && n.describeMapWait() == "" && len(n.listMissingVoters(answers)) == 0
}

func (n *Node) describeMapWait() string {
	if n.config.DescribeMapWait == nil || n.recovery.isAdmitted {
		return ""
	}
	return n.config.DescribeMapWait(n.recovery.startTime)
}

// listMissingVoters returns the required voters without an answer. The voters of the node's map are
// required too, since the answers may predate their promotion. One that is leaving is exempt, if the
// logs in answers have every entry that the node knows as committed.
func (n *Node) listMissingVoters(answers answerSet) []uint64 {
	ids, members := answers.listRequiredVoters(), n.config.View.GetState().Map.Nodes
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
	request := &consensuspb.QueryRequest{ShouldConfirmLeadership: true}
	if !n.runLocked(func() { peerIDs, own = n.listQueryTargets(), n.describeState() }) {
		return
	}
	answers := n.queryPeers(ctx, peerIDs, request, func(answers answerSet) bool {
		answers[n.config.NodeID] = own
		// A dormant voter that runs may know that its dormancy has ended.
		isPending := slices.ContainsFunc(answers.findCommittedConfiguration().DormantVoters, func(id uint64) bool { return answers[id] == nil })
		return answers.findConfirmedLeader() != nil || len(answers.listRequiredVoters()) > 1 && len(n.listMissingVoters(answers)) == 0 && !isPending
	})
	if time.Duration(own.UptimeMs)*time.Millisecond >= forwardingDelay {
		n.addForwardedAnswers(ctx, answers)
	}
	n.runLocked(func() {
		r := &n.recovery
		if n.incarnation.Load() != own.Incarnation {
			return
		}
		answers[n.config.NodeID] = n.describeState()
		if !r.isComplete() && n.isSufficient(answers, r.answers) {
			term, floor := answers.getBounds()
			if !r.isAdmitted && answers.findConfirmedLeader() == nil {
				r.restartTerm = term
			}
			n.adoptBounds(term, floor)
		}
		r.answers = answers
		maps.Copy(r.heard, answers)
		n.publishStatus()
	})
}

// listQueryTargets returns every peer that may be a required voter or the leader.
func (n *Node) listQueryTargets() []uint64 {
	ids := slices.Concat(n.recovery.answers.listRequiredVoters(), n.recovery.repairPeers, n.config.View.GetState().Map.GetVoterIDs())
	for id, p := range n.peers {
		if p.silentTicks < electionTicks {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id uint64) bool { return id == n.config.NodeID })
}

// queryPeers asks the peers concurrently, and returns once all have answered or failed, or once
// isEnough returns true for the answers so far.
func (n *Node) queryPeers(ctx context.Context, ids []uint64, request *consensuspb.QueryRequest, isEnough func(answerSet) bool) answerSet {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answers := answerSet{}
	var mutex sync.Mutex
	var waitGroup sync.WaitGroup
	for _, id := range ids {
		waitGroup.Go(func() {
			answer, err := queryMethod.Call(ctx, n.config.Peers.GetPeer(id), request)
			if err != nil || len(answer.Configurations) == 0 {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if answers[id] = answer; isEnough(answers) {
				cancel()
			}
		})
	}
	waitGroup.Wait()
	return answers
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
	var answer *consensuspb.QueryResponse
	var round *readRound
	isRunning := n.runLocked(func() {
		if answer = n.describeState(); request.ShouldConfirmLeadership && n.leadership != nil {
			round, _ = n.joinReadRound(true)
		}
	})
	if !isRunning {
		return nil, errStopped
	}
	if round != nil {
		ctx, cancel := context.WithTimeout(ctx, confirmationTimeout)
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

// describeWait returns Status.WaitReason.
func (n *Node) describeWait() string {
	r := &n.recovery
	if r.isComplete() || r.isAdmitted && !n.isVoter(n.config.NodeID) {
		return ""
	}
	reason := "the disk may be an old image: waiting for a leader with a quorum, or for answers from all other voters"
	if r.isAdmitted {
		reason = fmt.Sprintf("waiting for a leader to replicate the log through index %d of term %d", r.floor.Index, r.floor.Term)
	}
	missingVoters := n.listMissingVoters(r.answers)
	if mismatch := n.config.Peers.CheckReleases(missingVoters); mismatch != nil && n.leaderID == 0 {
		return mismatch.Error()
	}
	if mapWait := n.describeMapWait(); mapWait != "" && len(missingVoters) == 0 {
		return "the disk may be an old image: " + mapWait
	}
	// The voters of a newer map may have replaced the damaged ones.
	requiredVoters := r.answers.listRequiredVoters()
	isMapNewer := slices.ContainsFunc(missingVoters, func(id uint64) bool { return !slices.Contains(requiredVoters, id) })
	if !r.isAdmitted && r.answers.hasDamagedQuorum() && !isMapNewer {
		return "the files of a majority of the voters are damaged, so commits may be lost. Restore a backup into a new cluster"
	}
	if id := r.answers.findVoterWithLostCommit(); id != 0 && !r.isAdmitted && len(missingVoters) == 0 {
		return fmt.Sprintf("the damaged log of voter %d had commits that no other voter has, so one of those may run on an old image. "+
			"Start it on its current disk, or restore a backup into a new cluster", id)
	}
	if ids := r.answers.listUncountedVoters(); len(ids) > 0 && !r.isAdmitted && len(missingVoters) == 0 {
		return fmt.Sprintf("the damaged logs of voters %v may have had entries that no other voter has. If a voter runs on an old image, start it on its current disk. "+
			"Otherwise those entries were not committed, and `quire cluster recover` continues without them", ids)
	}
	if n.leaderID != 0 || len(missingVoters) == 0 {
		return reason
	}
	return fmt.Sprintf("%s; voters %v have not answered. If they will not return, `quire cluster recover` "+
		"continues without them and may lose commits", reason, missingVoters)
}

// GetRecoveryReport returns what the node's recovery has learned.
func (n *Node) GetRecoveryReport() RecoveryReport {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	r := &n.recovery
	r.answers[n.config.NodeID] = n.describeState()
	maps.Copy(r.heard, r.answers)
	report := RecoveryReport{IsRecovering: n.describeWait() != "", DormantVoters: n.listDormantVoters()}
	if report.IsRecovering {
		report.MissingVoters = n.listMissingVoters(r.answers)
		report.DamagedVoters = r.answers.listUncountedVoters()
	}
	if len(r.repairPeers) > 0 && !r.isAdmitted {
		report.StoredCommit = LogPosition{n.storedCommit.Term, n.storedCommit.Index}
	}
	report.RetainedPosition = r.findRetainedPosition()
	for _, id := range slices.Sorted(maps.Keys(r.heard)) {
		answer := r.heard[id]
		report.Replicas = append(report.Replicas, ReplicaState{id, answer.Term, getLastPosition(answer), r.answers[id] != nil})
	}
	return report
}

// ForceRecovery makes a node rely on the voters that it can reach, dormant ones included. It is the operator's
// override: if the others hold the only copies of committed entries, those are lost. Call it on every
// voter; a quorum of the configuration must still be running. It does nothing on a node
// that has a leader. It fails if every reachable log is before retained, which the caller has promised to
// keep, or behind the node's state machine, since later entries would contradict that state.
func (n *Node) ForceRecovery(retained LogPosition) (err error) {
	n.runLocked(func() {
		r := &n.recovery
		if n.leaderID != 0 {
			return
		}
		if n.forcedIndex = retained.Index; r.isComplete() {
			return
		}
		r.answers[n.config.NodeID] = n.describeState()
		term, _ := r.answers.getBounds()
		floor := r.findRetainedPosition()
		if appliedIndex := n.appliedIndex.Load(); appliedIndex > floor.Index || floor.IsBefore(retained) {
			err = errcode.New(errcode.Unavailable, "voter %d reaches no log beyond index %d of term %d, but has applied index %d and must retain index %d of term %d",
				n.config.NodeID, floor.Index, floor.Term, appliedIndex, retained.Index, retained.Term)
			return
		}
		n.config.Logger.Warn("forced the recovery", "missing_voters", n.listMissingVoters(r.answers), "last_index", floor.Index)
		n.adoptBounds(term+forcedTermIncrement, floor)
		n.publishStatus()
	})
	return err
}
