package consensus

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/tracing"
)

// maxPendingProposals bounds the proposals that are appended but not yet applied.
const maxPendingProposals = 1 << 16

const promotionPollInterval = time.Millisecond

// proposal is a Propose call that waits for its entry to be applied.
type proposal struct {
	// commitTime and applyTime are set before done is closed, unless err is.
	startTime, commitTime, applyTime time.Time
	// done is closed once result and err are set.
	done   chan struct{}
	result any
	err    error
}

// Propose appends data to the log and returns the state machine's result. It does not retain data.
// After errcode.OutcomeUnknown the entry may commit; after any other error it was not appended.
// It returns promptly when the node loses leadership before the entry commits.
func (n *Node) Propose(ctx context.Context, data []byte) (result any, err error) {
	return n.ProposeAndNotify(ctx, data, func() {})
}

// ProposeAndNotify is Propose, and calls onAppend once the entry has its log index, before it commits.
func (n *Node) ProposeAndNotify(ctx context.Context, data []byte, onAppend func()) (result any, err error) {
	switch {
	case len(data) == 0:
		return nil, errcode.New(errcode.InvalidArgument, "the proposal is empty")
	case len(data) > MaxProposalBytes:
		return nil, errcode.New(errcode.TooLarge, "the proposal has %d bytes; the limit is %d", len(data), MaxProposalBytes)
	}
	p := &proposal{startTime: time.Now(), done: make(chan struct{})}
	for isHeld := true; isHeld; {
		isRunning := n.runLocked(func() {
			if isHeld = n.isPromoting(); !isHeld {
				err = n.appendProposal(p, data)
			}
		})
		if !isRunning {
			return nil, errStopped
		}
		if isHeld && !lifetime.Sleep(ctx, promotionPollInterval) {
			return nil, errcode.New(errcode.Unavailable, "the promotion of a voter is not committed yet: %v", ctx.Err())
		}
	}
	if err != nil {
		return nil, err
	}
	appendTime := time.Now()
	onAppend()
	select {
	case <-p.done:
		p.recordSpans(tracing.GetTrace(ctx), appendTime)
		return p.result, p.err
	case <-ctx.Done():
		return nil, errcode.New(errcode.OutcomeUnknown, "the proposal was appended but not yet applied: %v", ctx.Err())
	}
}

func (p *proposal) recordSpans(trace *tracing.Trace, appendTime time.Time) {
	trace.AddSpan("leader.append", p.startTime, appendTime)
	trace.AddSpan("leader.raft", appendTime, p.commitTime)
	trace.AddSpan("leader.certification", p.commitTime, p.applyTime)
}

// isPromoting reports whether the node leads, and its log has an uncommitted promotion. Proposals wait for
// that commit, so that the new voter stores it with their entries. Its acknowledgement would otherwise count
// although no recovery takes its log for that of a voter.
func (n *Node) isPromoting() bool {
	return n.leadership != nil && len(n.log.GetConfiguration(n.log.GetLastIndex()).Voters) > len(n.configuration.Voters)
}

func (n *Node) appendProposal(p *proposal, data []byte) error {
	if n.leadership == nil {
		return n.newNotLeaderError()
	}
	backlogBytes := n.log.GetBytesAbove(min(n.appliedIndex.Load(), n.log.GetSyncedIndex()))
	if backlogBytes > maxBacklogBytes || len(n.proposals) >= maxPendingProposals {
		return errcode.New(errcode.Overloaded, "the leader has %d pending proposals and %d unapplied or unsynced bytes",
			len(n.proposals), backlogBytes)
	}
	n.updateDeferral(p.startTime)
	n.writes.mayDefer = n.getDeferredID() == n.config.NodeID
	if err := n.raft.Propose(data); err != nil {
		return errcode.New(errcode.NotLeader, "node %d is transferring its leadership", n.config.NodeID)
	}
	n.proposals[n.log.GetLastIndex()+1] = p
	n.leadership.proposedBytes += uint64(len(data))
	return nil
}

func (n *Node) newNotLeaderError() error {
	return errcode.New(errcode.NotLeader, "node %d is not the leader of term %d", n.config.NodeID, n.log.State.Term)
}

// observeCommit records the latency of the proposals that committed above previousIndex.
func (n *Node) observeCommit(previousIndex uint64) {
	if n.leadership == nil {
		return
	}
	for index := max(previousIndex, n.leadership.firstIndex) + 1; index <= n.log.State.Commit; index++ {
		if p := n.proposals[index]; p != nil {
			p.commitTime = time.Now()
			n.metrics.commitSeconds.Observe(p.commitTime.Sub(p.startTime).Seconds())
		}
	}
}

func (n *Node) finishProposal(index uint64, result any) {
	if p := n.proposals[index]; p != nil {
		delete(n.proposals, index)
		p.result, p.applyTime = result, time.Now()
		close(p.done)
	}
}

func (n *Node) failProposalsAbove(limitIndex uint64) {
	for index, p := range n.proposals {
		if index > limitIndex {
			delete(n.proposals, index)
			p.err = errcode.New(errcode.OutcomeUnknown, "node %d lost leadership before entry %d was applied", n.config.NodeID, index)
			close(p.done)
		}
	}
}
