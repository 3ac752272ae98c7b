package consensus

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// A recovery without a leader waits for every voter that may hold a commit. So the leader records in the
// configuration that a long-silent voter is dormant. No node counts the votes or acknowledgements of that voter from
// the moment that its log has this entry, until it knows the entry that ends the dormancy as committed. The size of
// a quorum is unchanged, so a whole quorum of the others has both entries and every commit between them, and a recovery
// need not wait for the dormant voter.

// dormancyTicks is the silence after which a voter becomes dormant.
const dormancyTicks = int(time.Minute / tickInterval)

// reachabilityTicks is the time for which a voter's report that it reaches another one prevents that one's dormancy.
const reachabilityTicks = int(5 * time.Second / tickInterval)

// dormantQueryTimeout bounds the time for which a dead voter delays a handover. It exceeds the transport's dial backoff.
const dormantQueryTimeout = 350 * time.Millisecond

// isDormant reports whether the node must not count the voter id toward a quorum.
func (n *Node) isDormant(id uint64) bool {
	for index := n.log.GetLastIndex(); ; {
		configuration := n.log.GetConfiguration(index)
		if slices.Contains(configuration.DormantVoters, id) && (configuration.Index > n.forcedIndex || len(n.forcedVoters) > 0 && !slices.Contains(n.forcedVoters, id)) {
			return true
		}
		if configuration.Index <= max(n.log.State.Commit, n.log.GetBaseIndex()) {
			return false
		}
		index = configuration.Index - 1
	}
}

// suspendDormancies makes the node count the voters of the stored recovery in spite of any dormancy through index.
func (n *Node) suspendDormancies(index uint64) {
	if n.forcedIndex = index; n.config.GetLastForcedRecovery != nil {
		n.forcedVoters, _ = n.config.GetLastForcedRecovery()
	}
}

// suspendOwnDormancy makes the node count itself in spite of any dormancy through index. Of the other dormant
// voters it counts only those that a forced recovery counts, since a restart waits for no further one.
func (n *Node) suspendOwnDormancy(index uint64, answers answerSet) {
	if n.forcedIndex == 0 {
		n.forcedVoters = append(n.listForcedDormantVoters(answers), n.config.NodeID)
	} else if len(n.forcedVoters) > 0 && !slices.Contains(n.forcedVoters, n.config.NodeID) {
		n.forcedVoters = append(slices.Clone(n.forcedVoters), n.config.NodeID)
	}
	n.forcedIndex = max(n.forcedIndex, index)
}

// reconcileDormancy proposes the start or the end of one dormancy, and reports whether one is due. The caller
// leads, and has no uncommitted configuration.
func (n *Node) reconcileDormancy() bool {
	for _, id := range n.configuration.Voters {
		if slices.Contains(n.excludedVoters, id) {
			continue
		}
		p := n.getPeer(id)
		isDue := id != n.config.NodeID && p.reachableTicks == 0 && min(p.unresponsiveTicks, n.leadership.elapsedTicks) >= dormancyTicks
		if slices.Contains(n.configuration.DormantVoters, id) {
			isDue = p.unresponsiveTicks < minSilenceTicks || !n.isDormant(id)
		}
		if isDue {
			n.proposeMembershipChange(raftpb.ConfChangeUpdateNode, id)
			return true
		}
	}
	return false
}

// recordReachableVoters takes the answers to a periodic query of the other voters. A voter that only the leader
// cannot reach must not become dormant, since the others need it if that leader fails.
func (n *Node) recordReachableVoters(answers answerSet) {
	n.reachableVoters = nil
	for id, answer := range answers {
		n.reachableVoters = append(n.reachableVoters, id)
		for _, reachableID := range answer.ReachableVoters {
			n.getPeer(reachableID).reachableTicks = reachabilityTicks
		}
	}
}

// describeDormancy returns why the dormant voters do not help a node without a leader, or "".
func (n *Node) describeDormancy() string {
	ids := n.listDormantVoters()
	if n.leaderID != 0 || len(ids) == 0 {
		return ""
	}
	return fmt.Sprintf("voters %v were silent for over a minute, and count again only once a leader has heard them. Start or reconnect the other voters. "+
		"If they will not return, %s", ids, resumeAdvice)
}

func (n *Node) listDormantVoters() []uint64 {
	return slices.DeleteFunc(slices.Clone(n.configuration.Voters), func(id uint64) bool { return !n.isDormant(id) })
}

// listForcedDormantVoters returns the dormant voters that a leader may have counted after a forced recovery. The exemption from
// a recovery's answers applies to them again once a later configuration is committed.
func (n *Node) listForcedDormantVoters(answers answerSet) []uint64 {
	committed := answers.findCommittedConfiguration()
	if n.config.GetLastForcedRecovery == nil || len(committed.GetDormantVoters()) == 0 {
		return nil
	}
	voterIDs, retainedIndex := n.config.GetLastForcedRecovery()
	if committed.Index > retainedIndex {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(committed.DormantVoters), func(id uint64) bool { return !slices.Contains(voterIDs, id) })
}

// waitForDormancyEnds returns once a leader has ended the dormancy of each voter that answers, and has had the time
// to tell the others of that commit. Without this node they could not end it.
func (n *Node) waitForDormancyEnds(ctx context.Context) {
	var dormantIDs []uint64
	if n.IsLeader() {
		n.runLocked(func() { dormantIDs = n.listDormantVoters() })
	}
	queryContext, cancel := context.WithTimeout(ctx, dormantQueryTimeout)
	defer cancel()
	answers := answerSet{}
	for len(answers) < len(dormantIDs) && lifetime.Sleep(queryContext, minQueryInterval) {
		maps.Copy(answers, n.queryPeers(queryContext, dormantIDs, &consensuspb.QueryRequest{}, func(answerSet) bool { return false }))
	}
	for {
		isPending := false
		n.runLocked(func() {
			isPending = n.leadership != nil && (n.leadership.elapsedTicks < n.leadership.announcedTicks ||
				slices.ContainsFunc(dormantIDs, func(id uint64) bool { return answers[id] != nil && n.isDormant(id) }))
		})
		if !isPending || !lifetime.Sleep(ctx, transferPollInterval) {
			return
		}
	}
}

// waitForSuccessorToEndDormancies follows a transfer of the leadership. The successor needs this node's acknowledgement
// to end the dormancy of a voter that only others reach.
func (n *Node) waitForSuccessorToEndDormancies(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	for {
		isPending := false
		n.runLocked(func() {
			isPending = slices.ContainsFunc(n.listDormantVoters(), func(id uint64) bool { return n.getPeer(id).reachableTicks > 0 })
		})
		if !isPending || !lifetime.Sleep(ctx, transferPollInterval) {
			return
		}
	}
}
