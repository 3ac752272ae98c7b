package consensus

import "go.etcd.io/raft/v3"

// leaderCheckTicks is the silence of the leader from which a follower checks its port.
const leaderCheckTicks = heartbeatTicks + 1

// earlyElection is the period after the loss of the leader of term in which a follower repeats its pre-vote at each
// tick. Voters that heard that leader slightly later ignore the first one.
type earlyElection struct {
	term            uint64
	remainingTicks  int
	hasLeaderExited bool
}

// advanceEarlyElection takes one tick, and reports whether a pre-vote is due. A refused connection proves that the leader has
// exited, and replaces the election timeout. Pre-votes still protect a leader that the other voters hear. See journal/failover.md.
func (n *Node) advanceEarlyElection() bool {
	early := &n.earlyElection
	if early.remainingTicks--; n.leaderID != 0 {
		hasExited := n.getPeer(n.leaderID).silentTicks >= leaderCheckTicks && n.config.Peers.GetPeer(n.leaderID).CheckPortClosed()
		if *early = (earlyElection{n.log.State.Term, electionTicks, hasExited}); hasExited {
			_ = n.raft.ForgetLeader()
			n.processReady()
		}
	}
	return early.remainingTicks > 0 && early.term == n.log.State.Term && (early.hasLeaderExited || n.role == raft.StatePreCandidate)
}
