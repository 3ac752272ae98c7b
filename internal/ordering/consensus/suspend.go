package consensus

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

const peerSampleInterval = time.Second

// detectSuspend restarts the recovery if the node has not run for clock.MaxInactiveDuration. It precedes every input.
func (n *Node) detectSuspend() {
	now := n.config.Clock.ReadInstant()
	gap := now.Sub(*n.activeAt.Load())
	if gap >= tickInterval {
		// GetCurrentStatus must not see the new time with the old status.
		defer n.activeAt.Store(new(now))
	}
	if gap <= clock.MaxInactiveDuration {
		return
	}
	n.heldLog.addRecord(slog.LevelWarn, "the process was suspended or the wall clock stepped forward; the voter recovers as after a restart", "gap", gap)
	n.restartRecovery()
}

func (n *Node) getUptimeMs() uint64 { return uint64(time.Since(n.recovery.startTime).Milliseconds()) }

// compareClocks restarts the recovery if the clock of a peer has gained clock.MaxInactiveDuration on this node's
// since samplePeers. That exposes a machine snapshot whose clocks were restored too. A delay of the message
// only lowers the gain.
func (n *Node) compareClocks(p *peer, incarnation, uptimeMs uint64) {
	if incarnation != p.clockIncarnation {
		return
	}
	if gap := time.Duration(uptimeMs)*time.Millisecond - time.Since(p.clockStart); gap > clock.MaxInactiveDuration {
		n.heldLog.addRecord(slog.LevelWarn, "the clock fell behind that of another voter; the voter recovers as after a restart", "gap", gap)
		// The node may have written to its log since the revert.
		n.session.id = newSessionID()
		n.restartRecovery()
	}
}

// runPeerSampler begins with short intervals, so that the node can soon confirm the sessions of voters that start with it.
func (n *Node) runPeerSampler(ctx context.Context) {
	for delay, isRunning := tickInterval, true; isRunning; delay = min(2*delay, peerSampleInterval) {
		n.samplePeers(ctx)
		hasAllSessions := true
		n.runLocked(func() { hasAllSessions = len(n.peerSessions.byNodeID) >= len(n.configuration.Voters)-1 })
		if delay < peerSampleInterval && !hasAllSessions {
			isRunning = lifetime.Sleep(ctx, delay)
		} else {
			isRunning = lifetime.SleepUntilTick(ctx, peerSampleInterval)
		}
	}
}

// samplePeers queries the other voters, because followers send each other no Raft messages.
func (n *Node) samplePeers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	n.runLocked(func() { n.peerSessions.beginSample(n.config.Clock.ReadInstant()) })
	startTime := time.Now()
	ids := slices.DeleteFunc(slices.Clone(n.GetStatus().Voters), func(id uint64) bool { return id == n.config.NodeID })
	var quorumRoundTrip time.Duration
	answers, stoppedIDs := n.collectAnswers(ctx, ids, &consensuspb.QueryRequest{}, func(answers answerSet) bool {
		if len(answers) == (len(ids)+1)/2 {
			quorumRoundTrip = time.Since(startTime)
		}
		return false
	})
	n.runLocked(func() {
		n.timer.roundTrips.addSample(convertToTicks(quorumRoundTrip))
		n.recordReachableVoters(answers)
		for id, answer := range answers {
			p := n.getPeer(id)
			n.compareClocks(p, answer.Incarnation, answer.UptimeMs)
			p.clockStart, p.clockIncarnation = startTime.Add(-time.Duration(answer.UptimeMs)*time.Millisecond), answer.Incarnation
		}
		// A leader of release 0.6.0 forwards no claim.
		if n.hasClusterVersion7() {
			n.peerSessions.finishSample(n.configuration.Voters, n.config.NodeID, answers, stoppedIDs)
		}
	})
}

func (n *Node) restartRecovery() {
	for _, p := range n.peers {
		p.clockIncarnation = 0
	}
	if n.role == raft.StateLeader || n.role == raft.StateCandidate {
		n.adoptTerm(n.log.State.Term + 1)
	}
	_ = n.raft.ForgetLeader()
	n.processReady()
	n.startRecovery(n.recovery.repairPeers, false)
	n.publishStatus()
}

// GetCurrentStatus is GetStatus for a caller that counts the node toward a quorum. It never returns a
// status from before a suspend.
func (n *Node) GetCurrentStatus() Status {
	if n.config.Clock.GetAge(*n.activeAt.Load()) > clock.MaxInactiveDuration {
		n.runLocked(func() {})
	}
	return n.GetStatus()
}
