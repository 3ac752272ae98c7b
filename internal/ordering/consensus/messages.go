package consensus

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var (
	raftMethod  = transport.NewMethod[consensuspb.RaftMessage, consensuspb.Empty]("consensus.Raft.v1", transport.LaneConsensus)
	queryMethod = transport.NewMethod[consensuspb.QueryRequest, consensuspb.QueryResponse](
		"consensus.Query.v1", transport.LaneConsensus)
	snapshotMethod = transport.NewMethod[consensuspb.SnapshotPiece, consensuspb.SnapshotPieceResponse](
		"consensus.Snapshot.v1", transport.LaneBulk)
	summarizeStateMethod = transport.NewMethod[consensuspb.Empty, consensuspb.StateSummary]("consensus.SummarizeState.v1", transport.LaneBulk)
)

// peer is what the node knows about another node besides Raft's own state.
type peer struct {
	// incarnation is that of the peer's latest message, or 0.
	incarnation uint64
	// clockStart is at or before the start of the peer's incarnation clockIncarnation, by this node's clock.
	clockStart       time.Time
	clockIncarnation uint64
	// silentTicks is the age of the peer's latest message.
	silentTicks int
	// unresponsiveTicks is the age of its latest response. A peer that receives nothing still sends requests.
	unresponsiveTicks int
	// reachableTicks counts down from the latest report of another voter that it reaches the peer.
	reachableTicks int
	// lastSent identifies the latest append or acknowledgement sent during this tick.
	lastSent messageKey
	// lastEntries identifies the start of the latest append that had entries.
	lastEntries messageKey
	// notification is an empty append that is held back, or nil.
	notification *raftpb.Message
	// unloaded holds the appends that wait for a disk read, or behind one, in order.
	unloaded          []*raftpb.Message
	isSendingSnapshot bool
	// snapshotIndex is at most the index of the latest snapshot sent to the peer.
	snapshotIndex uint64
}

// messageKey is the information in an append or in an acknowledgement, apart from entries.
type messageKey struct {
	messageType             raftpb.MessageType
	term, lastIndex, commit uint64
}

func (n *Node) getPeer(id uint64) *peer {
	p := n.peers[id]
	if p == nil {
		p = &peer{silentTicks: maxSilenceTicks, unresponsiveTicks: maxSilenceTicks}
		n.peers[id] = p
	}
	return p
}

func (n *Node) sendMessage(message *raftpb.Message) {
	to, messageType := message.GetTo(), message.GetType()
	switch {
	case to == absentVoterID || messageType == raftpb.MsgPreVote && !n.canCampaign():
	case messageType == raftpb.MsgApp && n.isDormant(to):
		// The log of a voter that cannot campaign must not be the most recent one.
	case to == n.config.NodeID:
		n.stepOwnResponse(message)
	case messageType == raftpb.MsgTimeoutNow:
		message.Context = n.handovers.encodeForSuccessor()
		n.sendToPeer(n.getPeer(to), message)
	case messageType == raftpb.MsgSnap:
		n.startSnapshotTransfer(to)
	case messageType == raftpb.MsgApp || isAcknowledgement(message):
		n.emptyRepeatedProbe(n.getPeer(to), message)
		n.sendUnlessRedundant(n.getPeer(to), message)
	default:
		n.sendToPeer(n.getPeer(to), message)
	}
}

// emptyRepeatedProbe removes the entries of a probe that repeats the previous one. Raft repeats it after
// each heartbeat response, and a follower that was paused sends hundreds of those at once. The answer to
// the empty probe makes Raft send the entries again if they were lost. See journal/voter-catch-up.md.
func (n *Node) emptyRepeatedProbe(p *peer, message *raftpb.Message) {
	if len(message.Entries) == 0 {
		return
	}
	previous := p.lastEntries
	if p.lastEntries = (messageKey{term: message.GetTerm(), lastIndex: message.GetIndex()}); p.lastEntries != previous {
		return
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id == message.GetTo() && progress.State == tracker.StateProbe {
			message.Entries = nil
		}
	})
}

// sendUnlessRedundant drops an append or acknowledgement that repeats the previous one of this tick.
// Raft sends an empty append after each heartbeat response, and acknowledges each commit notification;
// repeating either once per tick suffices to recover from loss.
func (n *Node) sendUnlessRedundant(p *peer, message *raftpb.Message) {
	previous := p.lastSent
	p.lastSent = messageKey{message.GetType(), message.GetTerm(), message.GetIndex() + uint64(len(message.Entries)), message.GetCommit()}
	isRepeated := p.lastSent == previous
	previous.commit = p.lastSent.commit
	switch {
	case len(message.Entries) > 0 || p.lastSent != previous:
		n.sendToPeer(p, message)
	case !isRepeated:
		n.holdNotification(p, message)
	}
}

func (n *Node) sendToPeer(p *peer, message *raftpb.Message) {
	p.dropSupersededNotification(message)
	if message.GetType() == raftpb.MsgApp && (len(p.unloaded) > 0 || slices.ContainsFunc(message.Entries, logstore.IsPlaceholder)) {
		n.queueUnloaded(message)
	} else {
		encoded := n.encodeMessage(message)
		encoded.IsDeferred = len(message.Entries) > 0 && message.GetTo() == n.getDeferredID()
		n.outbox.pending = append(n.outbox.pending, outgoingMessage{to: message.GetTo(), message: encoded})
	}
}

// queueUnloaded sends an append from a goroutine that reads its entries from disk, so that a lagging
// follower delays no commit.
func (n *Node) queueUnloaded(message *raftpb.Message) {
	p := n.getPeer(message.GetTo())
	// Raft has given up the appends that begin at or after this one, so its window bounds the queue. The
	// first one is being read.
	for last := len(p.unloaded) - 1; last > 0 && p.unloaded[last].GetIndex() >= message.GetIndex(); last-- {
		p.unloaded[last], p.unloaded = nil, p.unloaded[:last]
	}
	if p.unloaded = append(p.unloaded, message); len(p.unloaded) > 1 {
		return
	}
	n.group.Start(func(context.Context) {
		for next := message; next != nil; {
			sent, err := next, n.loadAndSend(next)
			next = nil
			n.runLocked(func() {
				p.unloaded[0], p.unloaded = nil, p.unloaded[1:]
				if err != nil {
					p.unloaded = nil
					n.raft.ReportUnreachable(sent.GetTo())
				}
				if len(p.unloaded) > 0 {
					next = p.unloaded[0]
				}
			})
		}
	})
}

func (n *Node) loadAndSend(message *raftpb.Message) error {
	n.mutex.Lock()
	encoded := n.encodeMessage(message)
	n.mutex.Unlock()
	for i, entry := range message.Entries {
		data, err := n.loadData(entry)
		if err != nil {
			return err
		}
		encoded.Entries[i].Data = data
	}
	return raftMethod.Send(n.config.Peers.GetPeer(message.GetTo()), encoded)
}

// encodeMessage requires the mutex.
func (n *Node) encodeMessage(message *raftpb.Message) *consensuspb.RaftMessage {
	encoded := &consensuspb.RaftMessage{
		Type: int32(message.GetType()), From: n.config.NodeID, Incarnation: n.incarnation.Load(), UptimeMs: n.getUptimeMs(),
		Term: message.GetTerm(), LogTerm: message.GetLogTerm(), Index: message.GetIndex(), Commit: message.GetCommit(),
		Reject: message.GetReject(), RejectHint: message.GetRejectHint(), Context: message.Context,
		Entries: make([]*consensuspb.Entry, len(message.Entries)),
	}
	for i, entry := range message.Entries {
		encoded.Entries[i] = encodeEntry(entry)
	}
	if l := n.leadership; message.GetType() == raftpb.MsgHeartbeat && l != nil && l.reads.running != nil {
		encoded.Claims = l.reads.running.claims
	}
	return encoded
}

func encodeEntry(entry *raftpb.Entry) *consensuspb.Entry {
	return &consensuspb.Entry{Term: entry.GetTerm(), IsConfiguration: entry.GetType() == raftpb.EntryConfChange, Data: entry.Data}
}

// decodeEntry returns an entry that aliases encoded.
func decodeEntry(encoded *consensuspb.Entry, index uint64) *raftpb.Entry {
	entry := &raftpb.Entry{Index: &index, Term: &encoded.Term, Data: encoded.Data}
	if encoded.IsConfiguration {
		entry.Type = raftpb.EntryConfChange.Enum()
	}
	return entry
}

// decodeMessage returns a message that aliases encoded, or nil if no peer sends such a message.
func decodeMessage(encoded *consensuspb.RaftMessage, to uint64) *raftpb.Message {
	messageType := raftpb.MessageType(encoded.Type)
	switch messageType {
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp, raftpb.MsgTimeoutNow,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgVote, raftpb.MsgVoteResp:
	default:
		return nil
	}
	if encoded.Term == 0 || encoded.From == 0 || encoded.From == to || encoded.From >= absentVoterID {
		return nil
	}
	message := &raftpb.Message{
		Type: &messageType, From: &encoded.From, To: &to, Term: &encoded.Term, LogTerm: &encoded.LogTerm, Index: &encoded.Index,
		Commit: &encoded.Commit, Reject: &encoded.Reject, RejectHint: &encoded.RejectHint, Context: encoded.Context,
		Entries: make([]*raftpb.Entry, len(encoded.Entries)),
	}
	for i, entry := range encoded.Entries {
		if len(entry.Data) > MaxProposalBytes {
			return nil
		}
		message.Entries[i] = decodeEntry(entry, encoded.Index+1+uint64(i))
	}
	return message
}

func (n *Node) handleMessage(encoded *consensuspb.RaftMessage) {
	n.forwardMessage(encoded)
	message := decodeMessage(encoded, n.config.NodeID)
	if message == nil {
		return
	}
	n.runLocked(func() {
		p := n.getPeer(encoded.From)
		n.compareClocks(p, encoded.Incarnation, encoded.UptimeMs)
		for _, claim := range encoded.Claims {
			n.peerSessions.applyClaim(claim, n.config.Clock.ReadInstant())
		}
		if p.incarnation != encoded.Incarnation && p.incarnation != 0 && n.leadership != nil {
			resetRaftProgress(n.raft, encoded.From)
			p.snapshotIndex = 0
		}
		p.incarnation, p.silentTicks = encoded.Incarnation, 0
		if raft.IsResponseMsg(message.GetType()) {
			p.unresponsiveTicks = 0
		}
		if n.recovery.isAdmitted && n.filterMessage(message) {
			if messageType := message.GetType(); (messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat) && message.GetTerm() >= n.log.State.Term {
				n.timer.recordLeader(message.GetTerm())
			}
			n.writes.mayDefer = encoded.IsDeferred
			n.stepRaft(message)
		}
	})
}

// filterMessage reports whether Raft should get message, which it may adjust.
func (n *Node) filterMessage(message *raftpb.Message) bool {
	if raft.IsResponseMsg(message.GetType()) && n.isDormant(message.GetFrom()) {
		return false
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		if message.GetTerm() >= n.log.State.Term {
			if err := n.checkDivergence(message); err != nil {
				n.fail(err)
				return false
			}
		}
		return n.log.GetBytesAbove(n.log.GetSyncedIndex()) <= maxBacklogBytes
	case raftpb.MsgAppResp:
		// Only a diverged follower acknowledges entries that the leader lacks.
		return message.GetTerm() != n.log.State.Term || message.GetIndex() <= n.log.GetLastIndex()
	case raftpb.MsgHeartbeat:
		// The leader may count on entries that an old image lacks, or in whose stead it has others. Only an
		// entry of the leader's term proves that the logs match up to it.
		commitIndex := min(message.GetCommit(), n.log.GetLastIndex())
		if n.log.GetTerm(commitIndex) != message.GetTerm() {
			commitIndex = 0
		}
		message.Commit = &commitIndex
	case raftpb.MsgPreVote, raftpb.MsgVote:
		if message.GetType() == raftpb.MsgPreVote && message.GetTerm() <= n.recovery.closedTerm && n.log.State.Term > 1 {
			// Raft rejects a pre-vote of a past term with the current one. Without that answer the only
			// node that reaches the floor might never learn of a term in which this node may vote.
			message.Term = new(n.log.State.Term - 1)
			return true
		}
		isAllowed := n.recovery.allowsVote(message.GetTerm(), LogPosition{message.GetLogTerm(), message.GetIndex()})
		if isAllowed && message.GetType() == raftpb.MsgPreVote {
			n.yieldToPreCandidate(message)
		}
		return isAllowed
	case raftpb.MsgPreVoteResp:
		return message.GetReject() || n.canCampaign() && !n.isYielding && n.timer.yieldTicks == 0
	case raftpb.MsgTimeoutNow:
		n.handovers.adoptFromLeader(message.Context)
		return n.canCampaign()
	case raftpb.MsgVoteResp:
		return message.GetReject() || !n.holdVote(message)
	}
	return true
}

// checkDivergence returns an error if an append contradicts a committed entry, which Raft would
// ignore. That happens to a voter that was absent when a forced recovery dropped its entries.
func (n *Node) checkDivergence(message *raftpb.Message) error {
	index, term := message.GetIndex(), message.GetLogTerm()
	for i := 0; index <= n.log.State.Commit; i++ {
		baseIndex := n.log.GetBaseIndex()
		if ownTerm := n.log.GetTerm(max(index, baseIndex)); term > ownTerm || term < ownTerm && index >= baseIndex {
			return fmt.Errorf("leader %d has term %d at index %d, which contradicts this node's committed log: "+
				"a forced recovery dropped entries that this node holds; rejoin it with an empty data directory",
				message.GetFrom(), term, index)
		}
		if i == len(message.Entries) {
			break
		}
		index, term = index+1, message.Entries[i].GetTerm()
	}
	return nil
}
