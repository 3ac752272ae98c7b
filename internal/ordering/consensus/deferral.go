package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// While proposals are frequent, one voter writes all entries of one deferralDelay with one sync.
	// Its acknowledgements count like any other, so they are also the hedge against a slow voter.
	// See journal/deferred-syncs.md.
	deferralDelay = 5 * time.Millisecond
	// deferringVoterCount is the only size of a group that defers. A larger one would save at most a
	// fifth of its syncs, and is meant for separate machines, where the tail matters more.
	deferringVoterCount = 3
)

// deferral is the leader's choice of the voter that delays its syncs.
type deferral struct {
	// candidateID is deferred while isActive. It is 0 until the first choice.
	candidateID uint64
	isActive    bool
	proposedAt  time.Time
}

// getDeferredID returns the voter that may delay the sync of new entries, or 0.
func (n *Node) getDeferredID() uint64 {
	if n.leadership == nil || !n.leadership.deferral.isActive {
		return 0
	}
	return n.leadership.deferral.candidateID
}

// updateDeferral is called on the leader before each proposal.
func (n *Node) updateDeferral(now time.Time) {
	d, voters := &n.leadership.deferral, n.configuration.Voters
	d.isActive = len(voters) == deferringVoterCount && now.Sub(d.proposedAt) < deferralDelay
	d.proposedAt = now
	if !n.isVoter(d.candidateID) {
		d.candidateID = voters[(slices.Index(voters, n.config.NodeID)+1)%len(voters)]
	}
}

// deferSlowestVoter is called when the commit index has advanced. The voter that lacks the committed
// entries is the deferred one, unless that has overtaken another.
func (n *Node) deferSlowestVoter() {
	if n.getDeferredID() == 0 {
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner && progress.Match < n.log.State.Commit {
			n.leadership.deferral.candidateID = id
		}
	})
}
