package consensus

// leaderCheckTicks is the silence of the leader from which a follower checks its port.
const leaderCheckTicks = heartbeatTicks + 1

// earlyElection is the period in which a follower campaigns at each tick, because the leader of term has exited.
type earlyElection struct {
	term           uint64
	remainingTicks int
}

// checkLeaderExit reports whether an early election is due. A refused connection proves the exit, unlike silence.
// Pre-votes still protect a leader that the other voters hear. See journal/failover.md.
func (n *Node) checkLeaderExit() bool {
	n.earlyElection.remainingTicks--
	if n.leaderID != 0 && n.getPeer(n.leaderID).silentTicks >= leaderCheckTicks && n.config.Peers.GetPeer(n.leaderID).CheckPortClosed() {
		n.earlyElection = earlyElection{n.log.State.Term, electionTicks}
		_ = n.raft.ForgetLeader()
		n.processReady()
	}
	return n.earlyElection.remainingTicks > 0 && n.earlyElection.term == n.log.State.Term
}
