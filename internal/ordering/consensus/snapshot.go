package consensus

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

// A receiver restores the state machine first, and resets its log afterwards. After a crash in
// between, the machine is ahead of the log, which is a normal state: the leader offers a snapshot
// again, and the receiver resets its log without restoring any data.

const (
	snapshotPieceBytes = 1 << 20
	// snapshotPieceTimeout bounds the time between pieces, and the final restore.
	snapshotPieceTimeout = time.Minute
	snapshotRetryDelay   = 500 * time.Millisecond
	// repairTerm marks a transfer that a damaged voter has requested. It restores only the state machine.
	repairTerm = 0
)

// snapshots is the state of snapshot transfers, except those that the node sends as the leader.
type snapshots struct {
	isSendingRepair bool
	// delegated holds the latest transfer to each node that a leader has delegated to this one.
	delegated map[uint64]*delegatedTransfer
	// incoming is the latest transfer, or nil.
	incoming *incomingSnapshot
	// installedBase belongs to the snapshot that Raft was given last.
	installedBase *consensuspb.Base
}

type incomingSnapshot struct {
	transferID, term uint64
	// offset is that of the next piece. The Node's mutex guards it.
	offset    uint64
	writer    *io.PipeWriter
	idleTimer *time.Timer
	// done is closed once err is set.
	done chan struct{}
	err  error
}

func (n *Node) startSnapshotTransfer(to uint64) {
	l, p := n.leadership, n.getPeer(to)
	if l == nil || p.isSendingSnapshot {
		return
	}
	p.isSendingSnapshot, p.snapshotIndex = true, n.log.GetBaseIndex()
	n.group.Start(func(context.Context) {
		status := raft.SnapshotFinish
		if err := n.sendSnapshot(l, to); err != nil {
			status = raft.SnapshotFailure
			if lifetime.Sleep(l.ctx, snapshotRetryDelay) {
				n.config.Logger.Warn("a snapshot transfer failed and will be repeated", "to", to, "error", err)
			}
		} else {
			n.metrics.snapshotsSent.Inc()
		}
		n.runLocked(func() {
			p.isSendingSnapshot = false
			n.raft.ReportSnapshot(to, status)
		})
	})
}

// openSnapshotFor returns a snapshot without the state that the node to has.
func (n *Node) openSnapshotFor(ctx context.Context, to uint64) (index uint64, _ io.ReadCloser, err error) {
	var summary *consensuspb.StateSummary
	if n.hasClusterVersion7() {
		ctx, cancel := context.WithTimeout(ctx, snapshotPieceTimeout)
		defer cancel()
		if summary, err = summarizeStateMethod.Call(ctx, n.config.Peers.GetPeer(to), &consensuspb.Empty{}); err != nil {
			return 0, nil, err
		}
	}
	return n.config.Machine.OpenSnapshot(summary.GetData())
}

func (n *Node) handleSummarizeState(context.Context, *consensuspb.Empty) (*consensuspb.StateSummary, error) {
	return &consensuspb.StateSummary{Data: n.config.Machine.SummarizeState()}, nil
}

func (n *Node) sendSnapshot(l *leadership, to uint64) error {
	index, snapshot, err := n.openSnapshotFor(l.ctx, to)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	firstPiece, err := io.ReadAll(io.LimitReader(snapshot, snapshotPieceBytes))
	if err != nil {
		return fmt.Errorf("read the checkpoint at index %d: %w", index, err)
	}
	reader := io.MultiReader(bytes.NewReader(firstPiece), snapshot)
	if len(firstPiece) == snapshotPieceBytes {
		if restoredIndex, err := n.delegateSnapshot(l, to); err != nil {
			n.config.Logger.Info("no follower has sent its checkpoint, so the leader sends its own", "to", to, "error", err)
		} else if restoredIndex != 0 {
			index, reader = restoredIndex, &bytes.Reader{}
		}
	}
	offer := n.newSnapshotOffer(l, to, index)
	if offer == nil {
		return fmt.Errorf("checkpoint index %d is outside the committed log", index)
	}
	return n.sendSnapshotPieces(l.ctx, to, offer, reader)
}

// newSnapshotOffer returns the first piece of a snapshot at index, or nil if that is outside the committed log.
func (n *Node) newSnapshotOffer(l *leadership, to, index uint64) (offer *consensuspb.SnapshotPiece) {
	n.runLocked(func() {
		// After a restart the checkpoint may be above the commit index. A leader's log holds it even so.
		committedIndex := min(max(n.log.State.Commit, n.appliedIndex.Load()), n.log.GetLastIndex())
		if n.leadership == l && index >= n.log.GetBaseIndex() && index <= committedIndex {
			offer = &consensuspb.SnapshotPiece{TransferId: rand.Uint64(), From: n.config.NodeID, Term: l.term, Base: n.log.DescribeBase(index)}
			n.getPeer(to).snapshotIndex = index
		}
	})
	return offer
}

// sendSnapshotPieces sends offer, and then the content of reader.
func (n *Node) sendSnapshotPieces(ctx context.Context, to uint64, offer *consensuspb.SnapshotPiece, reader io.Reader) error {
	for piece := offer; ; {
		ctx, cancel := context.WithTimeout(ctx, snapshotPieceTimeout)
		response, err := snapshotMethod.Call(ctx, n.config.Peers.GetPeer(to), piece)
		cancel()
		if err != nil || response.IsComplete {
			return err
		}
		piece = &consensuspb.SnapshotPiece{TransferId: piece.TransferId, Offset: piece.Offset + uint64(len(piece.Data))}
		if piece.Data, err = io.ReadAll(io.LimitReader(reader, snapshotPieceBytes)); err != nil {
			return fmt.Errorf("read the checkpoint at index %d: %w", offer.Base.Index, err)
		}
		piece.IsLast = len(piece.Data) < snapshotPieceBytes
	}
}

func (n *Node) handleSnapshotPiece(ctx context.Context, piece *consensuspb.SnapshotPiece) (*consensuspb.SnapshotPieceResponse, error) {
	var incoming *incomingSnapshot
	err := error(errStopped)
	if piece.Base != nil {
		isComplete := false
		n.runLocked(func() { isComplete, err = n.acceptSnapshot(piece) })
		return &consensuspb.SnapshotPieceResponse{IsComplete: isComplete}, err
	}
	n.runLocked(func() {
		if s := n.snapshots.incoming; s != nil && s.transferID == piece.TransferId && s.offset == piece.Offset {
			incoming = s
			s.offset += uint64(len(piece.Data))
		}
	})
	if incoming == nil {
		return nil, errcode.New(errcode.Unavailable, "no snapshot transfer expects a piece at offset %d", piece.Offset)
	}
	incoming.idleTimer.Reset(snapshotPieceTimeout)
	// A write fails once the restore has ended, and the restore's result then applies.
	if _, err := incoming.writer.Write(piece.Data); err == nil && !piece.IsLast {
		return &consensuspb.SnapshotPieceResponse{}, nil
	}
	_ = incoming.writer.Close()
	select {
	case <-incoming.done:
		return &consensuspb.SnapshotPieceResponse{IsComplete: true}, incoming.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// acceptSnapshot handles the first piece of a transfer, and reports whether no data is needed.
func (n *Node) acceptSnapshot(offer *consensuspb.SnapshotPiece) (isComplete bool, err error) {
	switch {
	case offer.Term == repairTerm:
		if n.recovery.isAdmitted || n.GetRetainedDamage() == nil || offer.Base.Index > n.storedCommit.Index {
			return false, errcode.New(errcode.Unavailable, "node %d needs no checkpoint at index %d", n.config.NodeID, offer.Base.Index)
		}
	case offer.IsFromFollower && offer.Term > n.log.State.Term:
		// GetCommitPosition needs a term at or above that of the commit.
		return false, errcode.New(errcode.Unavailable, "node %d has not reached term %d", n.config.NodeID, offer.Term)
	case !offer.IsFromFollower && len(offer.Base.GetConfiguration().GetVoters()) == 0:
		return false, errcode.New(errcode.InvalidArgument, "the snapshot at index %d has no voters", offer.Base.Index)
	case !n.recovery.isAdmitted || offer.Term < n.log.State.Term:
		return false, errcode.New(errcode.Unavailable, "node %d is recovering or has passed term %d", n.config.NodeID, offer.Term)
	}
	n.abortIncomingSnapshot(offer.Term + 1)
	if isFromLeader(offer) && offer.Base.Index <= n.log.State.Commit {
		n.installSnapshot(offer)
		return true, nil
	}
	reader, writer := io.Pipe()
	incoming := &incomingSnapshot{transferID: offer.TransferId, term: offer.Term, writer: writer, done: make(chan struct{})}
	incoming.idleTimer = time.AfterFunc(snapshotPieceTimeout, func() { writer.CloseWithError(context.DeadlineExceeded) })
	n.snapshots.incoming = incoming
	n.group.Start(func(context.Context) {
		incoming.err = n.restoreSnapshot(offer, reader)
		incoming.idleTimer.Stop()
		_ = reader.Close()
		close(incoming.done)
	})
	return false, nil
}

// isFromLeader reports whether the transfer of offer also resets the log.
func isFromLeader(offer *consensuspb.SnapshotPiece) bool {
	return offer.Term != repairTerm && !offer.IsFromFollower
}

// abortIncomingSnapshot ends a transfer from a leader whose term is below term.
func (n *Node) abortIncomingSnapshot(term uint64) {
	if incoming := n.snapshots.incoming; incoming != nil && incoming.term < term {
		incoming.writer.CloseWithError(errors.New("the snapshot transfer was superseded"))
		n.snapshots.incoming = nil
	}
}

func (n *Node) restoreSnapshot(offer *consensuspb.SnapshotPiece, reader io.Reader) error {
	n.machineLock <- struct{}{}
	defer func() { <-n.machineLock }()
	index := offer.Base.Index
	// An applied index comes from the committed log or from a checkpoint, so it needs no restore.
	if index > n.appliedIndex.Load() {
		n.runLocked(func() { n.advanceCommitPosition(index) })
		if err := n.config.Machine.RestoreSnapshot(index, reader); err != nil {
			return fmt.Errorf("restore the snapshot at index %d: %w", index, err)
		}
		n.metrics.snapshotsRestored.Inc()
	}
	n.runLocked(func() {
		if index > n.appliedIndex.Load() {
			n.appliedIndex.Store(index)
			n.failProposalsAbove(0)
			n.releaseReads()
		}
		if isFromLeader(offer) {
			n.installSnapshot(offer)
		}
	})
	return nil
}

// installSnapshot gives Raft a snapshot that the committed log or the machine's checkpoint covers.
func (n *Node) installSnapshot(offer *consensuspb.SnapshotPiece) {
	snapshot := logstore.NewSnapshot(offer.Base)
	// Raft refuses a snapshot that omits the receiver, but a checkpoint may predate its addition.
	id, members := n.config.NodeID, snapshot.Metadata.ConfState
	if !slices.Contains(members.Voters, id) && !slices.Contains(members.Learners, id) {
		members.Learners = append(members.Learners, id)
	}
	n.snapshots.installedBase = offer.Base
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgSnap.Enum(), From: new(offer.From), To: &id, Term: new(offer.Term), Snapshot: snapshot})
}
