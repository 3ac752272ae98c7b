package consensus

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/palisade-docs/quire/internal/base/processor"
)

// ticks keeps the node's own delays out of its timeouts. A paused process drops ticks, and one that is short of
// processors does not count a tick while an overdue message may wait for its reader.
type ticks struct {
	ticker *time.Ticker
	probe  processor.Probe
	// tickTime is the time of the last tick, and countedTime that of the last one that has counted.
	tickTime, countedTime time.Time
}

func (n *Node) runTicker(ctx context.Context) {
	defer n.ticks.ticker.Stop()
	for {
		select {
		case <-n.ticks.ticker.C:
			n.runLocked(n.advanceTick)
		case <-n.notifySignal:
			n.runLocked(n.sendNotifications)
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) advanceTick() {
	now := time.Now()
	n.isYielding = false
	n.sendNotifications()
	for _, p := range n.peers {
		p.lastSent = messageKey{}
	}
	if n.leadership != nil {
		// The library's ticks only pace heartbeats, so a late tick makes one due at once.
		for range min(max(convertToTicks(now.Sub(n.ticks.tickTime)), 1), heartbeatTicks) {
			n.raft.Tick()
		}
	}
	if n.ticks.tickTime = now; n.ticks.probe.IsWaiting() {
		return
	}
	n.timer.recordGap(convertToTicks(now.Sub(n.ticks.countedTime)))
	n.ticks.countedTime = now
	for _, p := range n.peers {
		p.silentTicks++
		p.unresponsiveTicks++
		p.reachableTicks = max(0, p.reachableTicks-1)
	}
	if n.writes.isWriting {
		n.writes.elapsedTicks++
	}
	if !n.recovery.isAdmitted {
		return
	}
	n.abortIncomingSnapshot(n.log.State.Term)
	n.timer.advanceTick(n.writes.isWriting)
	if n.leadership != nil && n.timer.takeQuorumCheck() {
		checkRaftQuorum(n.raft)
	}
	n.processReady()
	n.handovers.advanceTick(n.leaderID, n.config.View.GetState().IsSlow(n.leaderID))
	silenceTicks := n.timer.elapsedTicks
	if n.leadership != nil {
		silenceTicks = n.measureQuorumSilence()
		n.timer.recordQuorumSilence(silenceTicks)
		n.advanceLeaderTick()
	} else {
		n.advanceFollowerTick()
	}
	if silenceTicks > heartbeatTicks {
		n.ticks.probe.Start()
	}
}

func (n *Node) advanceLeaderTick() {
	l := n.leadership
	l.elapsedTicks++
	if l.transferTicks++; n.raft.BasicStatus().LeadTransferee == raft.None {
		l.transferTicks = 0
	} else if l.transferTicks >= n.timer.getTransferTicks() {
		l.transferTicks = 0
		abortRaftTransfer(n.raft)
	}
	n.updateFanOut()
	n.leaveIfStalled()
	n.transferIfSlow()
	n.reconcileMembership()
}

func (n *Node) advanceFollowerTick() {
	// Raft ignores vote requests while it knows a leader.
	if n.leaderID != 0 && n.timer.isLeaderSuspected() {
		_ = n.raft.ForgetLeader()
		n.processReady()
	}
	if n.timer.isCampaignDue() && n.isVoter(n.config.NodeID) && n.canCampaign() {
		n.timer.recordPreVote(rand.Float64())
		n.earlyElection.beginRepeats(n.log.State.Term)
		_ = n.raft.Campaign()
	} else {
		n.campaignEagerly()
	}
}

// measureQuorumSilence returns the age, in ticks of the leadership, of the latest response that completes a quorum.
func (n *Node) measureQuorumSilence() int {
	ages := make([]int, 0, 8)
	for _, id := range n.configuration.Voters {
		if id == n.config.NodeID {
			ages = append(ages, 0)
		} else {
			ages = append(ages, min(n.getPeer(id).unresponsiveTicks, n.leadership.elapsedTicks))
		}
	}
	slices.Sort(ages)
	return ages[len(ages)/2]
}
