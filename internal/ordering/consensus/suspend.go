package consensus

import (
	"go.etcd.io/raft/v3"

	"github.com/palisade-docs/quire/internal/base/clock"
)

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
	n.config.Logger.Warn("the process was suspended or the wall clock stepped forward; the voter recovers as after a restart", "gap", gap)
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
