package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

// absentVoterID is the id of no node. It is the highest id that Raft does not reserve.
const absentVoterID = raft.LocalApplyThread - 1

// SetDesiredVoters sets the voters that the configuration converges to while this node leads. Call it
// on every member. An empty list suspends the convergence.
func (n *Node) SetDesiredVoters(ids []uint64) {
	ids = slices.DeleteFunc(slices.Sorted(slices.Values(ids)), func(id uint64) bool { return id == 0 || id >= absentVoterID })
	n.runLocked(func() { n.desiredVoters = slices.Compact(ids) })
}

// membershipView is the input of planMembershipChange.
type membershipView struct {
	leaderID      uint64
	configuration *consensuspb.Configuration
	desiredVoters []uint64
	// currentIDs are the members that are live and caught up, including the leader.
	currentIDs []uint64
}

// planMembershipChange returns the next change toward the desired voters, or node id 0 if there is
// none for now. A voter is removed only after its replacement is promoted, and only if the current
// ones among the rest are a quorum.
func planMembershipChange(view membershipView) (raftpb.ConfChangeType, uint64) {
	voters, learners := view.configuration.Voters, view.configuration.Learners
	for _, id := range learners {
		if !slices.Contains(view.desiredVoters, id) {
			return raftpb.ConfChangeRemoveNode, id
		}
	}
	for _, id := range view.desiredVoters {
		if !slices.Contains(voters, id) && !slices.Contains(learners, id) {
			return raftpb.ConfChangeAddLearnerNode, id
		}
	}
	if id := chooseVoterToRemove(view); id != 0 {
		return raftpb.ConfChangeRemoveNode, id
	}
	for _, id := range learners {
		if slices.Contains(view.currentIDs, id) {
			return raftpb.ConfChangeAddNode, id
		}
	}
	return 0, 0
}

// chooseVoterToRemove prefers a dead or lagging voter, and chooses the leader last.
func chooseVoterToRemove(view membershipView) uint64 {
	voters := view.configuration.Voters
	if len(voters) <= len(view.desiredVoters) {
		return 0
	}
	var chosenID uint64
	currentCount := 0
	for _, id := range voters {
		isCurrent := slices.Contains(view.currentIDs, id)
		if isCurrent {
			currentCount++
		}
		if !slices.Contains(view.desiredVoters, id) && (!isCurrent || chosenID == 0 || chosenID == view.leaderID) {
			chosenID = id
		}
	}
	if slices.Contains(view.currentIDs, chosenID) {
		currentCount--
	}
	if currentCount <= (len(voters)-1)/2 {
		return 0
	}
	return chosenID
}

func (n *Node) reconcileMembership() {
	l, commitIndex := n.leadership, n.log.State.Commit
	caughtUpIndex := l.previousCommitIndex
	l.previousCommitIndex = max(commitIndex, l.firstIndex)
	isSettled := slices.Equal(n.desiredVoters, n.configuration.Voters) && len(n.configuration.Learners) == 0
	isChanging := n.log.GetConfiguration(n.log.GetLastIndex()).Index > commitIndex
	if len(n.desiredVoters) == 0 || isSettled || isChanging || commitIndex < l.firstIndex {
		return
	}
	view := membershipView{n.config.NodeID, n.configuration, n.desiredVoters, []uint64{n.config.NodeID}}
	for _, f := range n.listFollowers() {
		if f.isLive && f.matchIndex >= caughtUpIndex {
			view.currentIDs = append(view.currentIDs, f.id)
		}
	}
	changeType, id := planMembershipChange(view)
	if id == n.config.NodeID {
		n.startTransfer(caughtUpIndex)
	} else if id != 0 {
		n.proposeMembershipChange(changeType, id)
	}
}

func (n *Node) proposeMembershipChange(changeType raftpb.ConfChangeType, id uint64) {
	updateIDs := func(ids []uint64, isIncluded bool) []uint64 {
		ids = slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
		if isIncluded {
			ids = append(ids, id)
			slices.Sort(ids)
		}
		return ids
	}
	result := &consensuspb.Configuration{
		Voters:   updateIDs(n.configuration.Voters, changeType == raftpb.ConfChangeAddNode),
		Learners: updateIDs(n.configuration.Learners, changeType == raftpb.ConfChangeAddLearnerNode),
	}
	change, err := logstore.NewConfigurationChange(changeType, id, result)
	if err != nil {
		n.fail(err)
		return
	}
	// Raft refuses the change during a leadership transfer; a later tick repeats it.
	if n.raft.ProposeConfChange(change) == nil {
		n.config.Logger.Info("proposed a Raft configuration", "voters", result.Voters, "learners", result.Learners)
	}
}

// resetProgress makes the leader forget what a restarted member has acknowledged. Raft never lowers
// a match index within a term, so the member is removed and added again, in this node's memory only.
// An absent voter takes its seat meanwhile, so that the quorum never shrinks.
func (n *Node) resetProgress(id uint64) {
	addition := raftpb.ConfChangeAddNode
	if slices.Contains(n.configuration.Learners, id) {
		addition = raftpb.ConfChangeAddLearnerNode
	} else if !n.isVoter(id) {
		return
	}
	applyChange := func(changeType raftpb.ConfChangeType, id uint64) {
		n.raft.ApplyConfChange(&raftpb.ConfChange{Type: &changeType, NodeId: &id})
	}
	applyChange(raftpb.ConfChangeAddNode, absentVoterID)
	applyChange(raftpb.ConfChangeRemoveNode, id)
	applyChange(addition, id)
	applyChange(raftpb.ConfChangeRemoveNode, absentVoterID)
	n.getPeer(id).snapshotIndex = 0
}
