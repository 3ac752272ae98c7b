package consensus

import (
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

// SetDesiredVoters sets the voters that the configuration converges to while this node leads. Call it
// on every member. An empty list suspends the convergence.
func (n *Node) SetDesiredVoters(ids []uint64) {
	ids = slices.DeleteFunc(slices.Sorted(slices.Values(ids)), func(id uint64) bool { return id == 0 || id >= absentVoterID })
	n.runLocked(func() { n.desiredVoters = slices.Compact(ids) })
}

// SetRetiredVoters names the voters that have left the cluster. The leader removes them before any other
// voter, and does not rely on them meanwhile, since their processes are about to stop.
func (n *Node) SetRetiredVoters(ids []uint64) {
	n.runLocked(func() { n.retiredVoters = ids })
}

// FreezeVoters suspends the convergence until the next SetDesiredVoters. It reports whether expected are
// the voters both of the committed configuration and of the newest one in the log.
func (n *Node) FreezeVoters(expected []uint64) (isExpected bool) {
	n.runLocked(func() {
		n.desiredVoters = nil
		isExpected = slices.Equal(n.configuration.Voters, expected) && slices.Equal(n.log.GetConfiguration(n.log.GetLastIndex()).Voters, expected)
	})
	return isExpected
}

// ExcludeLostVoters makes a node without a leader form its quorums without the voters ids, until a leader
// has removed them from the configuration. It is the operator's override for a configuration that has lost
// the disks of exactly half of its voters: every quorum included one of the others. Call it on all of those.
func (n *Node) ExcludeLostVoters(ids []uint64) {
	n.runLocked(func() {
		for _, id := range ids {
			if n.leaderID == 0 && n.isVoter(id) && !slices.Contains(n.excludedVoters, id) && 2*(len(n.excludedVoters)+1) <= len(n.configuration.Voters) {
				n.excludedVoters = append(n.excludedVoters, id)
				removeRaftMember(n.raft, id)
			}
		}
	})
}

// membershipView is the input of planMembershipChange.
type membershipView struct {
	leaderID      uint64
	configuration *consensuspb.Configuration
	desiredVoters []uint64
	// currentIDs are the members that are live and caught up, including the leader.
	currentIDs []uint64
	// retiredIDs will not vote again.
	retiredIDs []uint64
	// hosts is keyed by node id.
	hosts map[uint64]string
}

// planMembershipChange returns the next change toward the desired voters, or node id 0 if there is
// none for now. A voter is removed only if it is retired or its replacement is promoted, and only if the
// current ones among the rest are a quorum.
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

// chooseVoterToRemove prefers a retired voter, then one that shares its host with the most voters, and then
// a dead or lagging one. Among equals it chooses the leader last.
func chooseVoterToRemove(view membershipView) (chosenID uint64) {
	voters := view.configuration.Voters
	var chosenRank []int
	for _, id := range voters {
		isRetired := slices.Contains(view.retiredIDs, id)
		if !isRetired && (len(voters) <= len(view.desiredVoters) || slices.Contains(view.desiredVoters, id)) {
			continue
		}
		currentCount, sameHostCount := 0, 0
		for _, other := range voters {
			if other != id && slices.Contains(view.currentIDs, other) && !slices.Contains(view.retiredIDs, other) {
				currentCount++
			}
			if view.hosts[other] == view.hosts[id] {
				sameHostCount++
			}
		}
		rank := []int{0, sameHostCount, currentCount, 0}
		if isRetired {
			rank[0] = 1
		}
		if id != view.leaderID {
			rank[3] = 1
		}
		if 2*currentCount > len(voters)-1 && slices.Compare(rank, chosenRank) > 0 {
			chosenID, chosenRank = id, rank
		}
	}
	return chosenID
}

func (n *Node) reconcileMembership() {
	l, commitIndex := n.leadership, n.log.State.Commit
	caughtUpIndex := l.previousCommitIndex
	l.previousCommitIndex = max(commitIndex, l.firstIndex)
	isSettled := slices.Equal(n.desiredVoters, n.configuration.Voters) && len(n.configuration.Learners) == 0 && len(n.excludedVoters) == 0
	isChanging := n.log.GetConfiguration(n.log.GetLastIndex()).Index > commitIndex
	if isChanging || commitIndex < l.firstIndex || n.reconcileDormancy() || len(n.desiredVoters) == 0 || isSettled {
		return
	}
	view := membershipView{
		leaderID: n.config.NodeID, configuration: n.configuration, desiredVoters: n.desiredVoters, currentIDs: []uint64{n.config.NodeID},
		retiredIDs: slices.Concat(n.retiredVoters, n.excludedVoters), hosts: map[uint64]string{},
	}
	for _, id := range n.configuration.Voters {
		view.hosts[id] = n.config.View.GetState().Map.FindNode(id).GetHost()
	}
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

// proposeMembershipChange takes ConfChangeUpdateNode as the start or the end of the dormancy of id.
func (n *Node) proposeMembershipChange(changeType raftpb.ConfChangeType, id uint64) {
	updateIDs := func(ids []uint64, isIncluded bool) []uint64 {
		ids = slices.DeleteFunc(slices.Clone(ids), func(other uint64) bool { return other == id })
		if isIncluded {
			ids = append(ids, id)
			slices.Sort(ids)
		}
		return ids
	}
	isUpdate := changeType == raftpb.ConfChangeUpdateNode
	result := &consensuspb.Configuration{
		Voters:        updateIDs(n.configuration.Voters, changeType == raftpb.ConfChangeAddNode || isUpdate),
		DormantVoters: updateIDs(n.listDormantVoters(), isUpdate && !slices.Contains(n.configuration.DormantVoters, id)),
		Learners:      updateIDs(n.configuration.Learners, changeType == raftpb.ConfChangeAddLearnerNode),
	}
	change, err := logstore.NewConfigurationChange(changeType, id, result)
	if err != nil {
		n.fail(err)
		return
	}
	// Raft refuses the change during a leadership transfer; a later tick repeats it.
	if n.raft.ProposeConfChange(change) == nil {
		n.heldLog.addRecord(slog.LevelInfo, "proposed a Raft configuration", "voters", result.Voters, "learners", result.Learners, "dormant_voters", result.DormantVoters)
	}
}
