package consensus

import (
	"context"
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
)

// readRound is one confirmation of leadership, shared by the callers that arrived before it began.
type readRound struct {
	id        uint64
	startTime time.Time
	// index is set when the round is confirmed.
	index uint64
	// confirmed is nil unless a caller needs only the confirmation.
	confirmed chan struct{}
	// claims travel in the round's heartbeats.
	claims []*consensuspb.SessionClaim
	// done is closed when index is applied, or after err is set.
	done chan struct{}
	err  error
}

// reads holds the rounds of one leadership.
type reads struct {
	// running waits for a quorum, and next for the end of running.
	running, next *readRound
	// unapplied are the rounds that have their index and wait for the applier, oldest first.
	unapplied []*readRound
}

// ReadIndex returns once the state machine has applied every entry that was committed before the
// call. It fails with errcode.NotLeader unless a quorum confirms that the node is the leader.
func (n *Node) ReadIndex(ctx context.Context) error {
	var round *readRound
	err := error(errStopped)
	if n.runLocked(func() { round, err = n.joinReadRound(nil) }); err != nil {
		return err
	}
	return round.wait(ctx)
}

// ReadUnconfirmedIndex is ReadIndex without the quorum round, and returns the status at the call.
// The result is linearizable only if a majority of its voters, none of them recovering, reports its
// leader and term at some time after the read was requested.
func (n *Node) ReadUnconfirmedIndex(ctx context.Context) (Status, error) {
	round := &readRound{startTime: time.Now(), done: make(chan struct{})}
	var status Status
	n.runLocked(func() {
		if status = n.GetStatus(); n.leadership != nil {
			round.index = max(n.log.State.Commit, n.leadership.firstIndex)
			n.leadership.reads.unapplied = append(n.leadership.reads.unapplied, round)
			n.releaseReads()
			// The reader may need a follower's feed to reach the index.
			n.sendNotifications()
		}
	})
	if round.index == 0 {
		return Status{}, errcode.New(errcode.NotLeader, "node %d is not the leader", n.config.NodeID)
	}
	return status, round.wait(ctx)
}

func (r *readRound) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return errcode.New(errcode.Unavailable, "the read index was not confirmed and applied: %v", ctx.Err())
	}
}

// joinReadRound takes the claim of a query that needs only the confirmation, or nil.
func (n *Node) joinReadRound(claim *consensuspb.SessionClaim) (*readRound, error) {
	if n.leadership == nil {
		return nil, n.newNotLeaderError()
	}
	r := &n.leadership.reads
	if r.next == nil {
		n.readRoundCount++
		r.next = &readRound{id: n.readRoundCount, startTime: time.Now(), done: make(chan struct{})}
	}
	round := r.next
	if claim != nil {
		if round.claims = append(round.claims, claim); round.confirmed == nil {
			round.confirmed = make(chan struct{})
		}
	}
	if r.running == nil {
		n.startReadRound()
	}
	return round, nil
}

func (n *Node) startReadRound() {
	r := &n.leadership.reads
	r.running, r.next = r.next, nil
	n.repeatRead()
}

// repeatRead submits the running round to Raft, which confirms no earlier request once the leader
// has become the only voter.
func (n *Node) repeatRead() {
	if n.leadership != nil && n.leadership.reads.running != nil {
		n.raft.ReadIndex(binary.LittleEndian.AppendUint64(nil, n.leadership.reads.running.id))
	}
}

func (n *Node) confirmRead(state raft.ReadState) {
	if n.leadership == nil {
		return
	}
	r := &n.leadership.reads
	round := r.running
	if round == nil || round.id != binary.LittleEndian.Uint64(state.RequestCtx) {
		return
	}
	// For a sole voter Raft returns the commit index even before the term's first entry commits, and
	// after a restart that index may lag.
	round.index = max(state.Index, n.leadership.firstIndex)
	if round.confirmed != nil {
		close(round.confirmed)
	}
	r.unapplied = append(r.unapplied, round)
	n.releaseReads()
	n.startReadRound()
}

func (n *Node) releaseReads() {
	if n.leadership == nil {
		return
	}
	r := &n.leadership.reads
	for len(r.unapplied) > 0 && r.unapplied[0].index <= n.appliedIndex.Load() {
		n.metrics.readIndexSeconds.Observe(time.Since(r.unapplied[0].startTime).Seconds())
		close(r.unapplied[0].done)
		r.unapplied = r.unapplied[1:]
	}
}

func (r *reads) failRounds(err error) {
	for _, round := range append(r.unapplied, r.running, r.next) {
		if round != nil {
			round.err = err
			close(round.done)
		}
	}
}
