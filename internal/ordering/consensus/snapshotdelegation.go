package consensus

import (
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A leader has a follower send any snapshot of more than one piece. That restores only the receiver's state machine. The leader
// then resets the receiver's log with a snapshot without data. If the follower fails, the leader sends its own.

// maxDelegationStall is the time without progress after which the leader sends the snapshot itself. It covers the wait for the
// follower's next checkpoint.
const maxDelegationStall = 8 * time.Second

var delegateSnapshotMethod = transport.NewMethod[consensuspb.DelegateSnapshotRequest, consensuspb.DelegateSnapshotResponse](
	"consensus.DelegateSnapshot.v1", transport.LaneConsensus)

// delegatedTransfer is the follower's side of one delegation.
type delegatedTransfer struct {
	id        uint64
	cancel    context.CancelFunc
	sentBytes atomic.Uint64
	// done is closed once index and err are set.
	done  chan struct{}
	index uint64
	err   error
}

// Write counts the bytes of the checkpoint.
func (t *delegatedTransfer) Write(data []byte) (int, error) {
	t.sentBytes.Add(uint64(len(data)))
	return len(data), nil
}

// findSnapshotSource returns the live voter other than to with the longest log, or 0.
func (n *Node) findSnapshotSource(to uint64) uint64 {
	best := follower{matchIndex: n.log.GetBaseIndex() - 1}
	for _, f := range n.listFollowers() {
		if f.id != to && f.isLive && n.isVoter(f.id) && f.matchIndex > best.matchIndex {
			best = f
		}
	}
	return best.id
}

// delegateSnapshot returns the index of the checkpoint that a follower has sent to the node to, or 0.
func (n *Node) delegateSnapshot(l *leadership, to uint64) (restoredIndex uint64, _ error) {
	var sourceID, sentBytes uint64
	request := &consensuspb.DelegateSnapshotRequest{TransferId: rand.Uint64(), To: to, Term: l.term}
	if n.runLocked(func() { sourceID, request.MinIndex = n.findSnapshotSource(to), n.log.GetBaseIndex() }); sourceID == 0 || !n.hasClusterVersion7() {
		return 0, nil
	}
	for progressTime := time.Now(); time.Since(progressTime) < maxDelegationStall; {
		ctx, cancel := context.WithDeadline(l.ctx, progressTime.Add(maxDelegationStall))
		response, err := delegateSnapshotMethod.Call(ctx, n.config.Peers.GetPeer(sourceID), request)
		if cancel(); err != nil || response.RestoredIndex != 0 {
			return response.GetRestoredIndex(), err
		}
		if response.SentBytes > sentBytes {
			sentBytes, progressTime = response.SentBytes, time.Now()
		}
	}
	return 0, fmt.Errorf("node %d has sent nothing for %v, after %d bytes", sourceID, maxDelegationStall, sentBytes)
}

// handleDelegateSnapshot answers when the transfer has ended, or after queryTimeout.
func (n *Node) handleDelegateSnapshot(ctx context.Context, request *consensuspb.DelegateSnapshotRequest) (*consensuspb.DelegateSnapshotResponse, error) {
	var transfer *delegatedTransfer
	if !n.runLocked(func() { transfer = n.joinDelegatedTransfer(request) }) {
		return nil, errStopped
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	select {
	case <-transfer.done:
		if transfer.err != nil {
			return nil, transfer.err
		}
		return &consensuspb.DelegateSnapshotResponse{RestoredIndex: transfer.index}, nil
	case <-ctx.Done():
		return &consensuspb.DelegateSnapshotResponse{SentBytes: transfer.sentBytes.Load()}, nil
	}
}

// joinDelegatedTransfer returns the transfer of request. A new one replaces any other to the same node.
func (n *Node) joinDelegatedTransfer(request *consensuspb.DelegateSnapshotRequest) *delegatedTransfer {
	if previous := n.snapshots.delegated[request.To]; previous != nil && previous.id == request.TransferId {
		return previous
	} else if previous != nil {
		previous.cancel()
	}
	ctx, cancel := context.WithCancel(n.group.GetContext())
	transfer := &delegatedTransfer{id: request.TransferId, cancel: cancel, done: make(chan struct{})}
	n.snapshots.delegated[request.To] = transfer
	n.group.Start(func(context.Context) {
		defer cancel()
		transfer.index, transfer.err = n.sendCheckpoint(ctx, request, transfer)
		close(transfer.done)
	})
	return transfer
}

func (n *Node) sendCheckpoint(ctx context.Context, request *consensuspb.DelegateSnapshotRequest, progress io.Writer) (index uint64, _ error) {
	for deadline := time.Now().Add(maxDelegationStall - queryTimeout); n.config.Machine.GetCheckpointIndex() < request.MinIndex; {
		if !lifetime.Sleep(ctx, maxQueryInterval) || time.Now().After(deadline) {
			return 0, errcode.New(errcode.Unavailable, "node %d has no checkpoint at or above index %d", n.config.NodeID, request.MinIndex)
		}
	}
	index, reader, err := n.openSnapshotFor(ctx, request.To)
	if err != nil {
		return 0, err
	}
	defer reader.Close()
	// The term is read after the checkpoint, so it is at or above that of its commit.
	if status := n.GetStatus(); status.IsRecovering || status.Term != request.Term {
		return 0, errcode.New(errcode.Unavailable, "node %d is recovering, or is in term %d instead of %d", n.config.NodeID, status.Term, request.Term)
	}
	offer := &consensuspb.SnapshotPiece{TransferId: request.TransferId, From: n.config.NodeID, Term: request.Term, Base: &consensuspb.Base{Index: index}, IsFromFollower: true}
	return index, n.sendSnapshotPieces(ctx, request.To, offer, io.TeeReader(reader, progress))
}
