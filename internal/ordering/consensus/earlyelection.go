package consensus

// leaderCheckTicks is the silence of the leader from which a follower checks its port.
const leaderCheckTicks = heartbeatTicks + 1

// earlyElection is the period after the loss of the leader of term in which a follower repeats its pre-vote at each
// tick. Voters that heard that leader slightly later ignore the first one.
type earlyElection struct {
	term           uint64
	remainingTicks int
	// hasLeader is set until the first pre-vote after a leader was known.
	hasLeader bool
}

// beginRepeats takes a pre-vote in term.
func (e *earlyElection) beginRepeats(term uint64) {
	if e.hasLeader && e.term == term {
		e.remainingTicks = minSilenceTicks
	}
	e.hasLeader = false
}

// advanceEarlyElection takes one tick, and reports whether a pre-vote is due. A refused connection proves that the leader has
// exited, and replaces the election timeout. Pre-votes still protect a leader that the other voters hear. See journal/failover.md.
func (n *Node) advanceEarlyElection() bool {
	early := &n.earlyElection
	if early.remainingTicks--; n.leaderID != 0 {
		*early = earlyElection{term: n.log.State.Term, hasLeader: true}
		if n.getPeer(n.leaderID).silentTicks >= leaderCheckTicks && n.config.Peers.GetPeer(n.leaderID).CheckPortClosed() {
			early.beginRepeats(early.term)
			_ = n.raft.ForgetLeader()
			n.processReady()
		}
	}
	return early.remainingTicks > 0 && early.term == n.log.State.Term
}
