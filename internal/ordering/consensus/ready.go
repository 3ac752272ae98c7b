package consensus

import (
	"math/rand/v2"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

// processReady carries out everything that Raft asks for. The caller holds the mutex.
func (n *Node) processReady() {
	for !n.isStopped && n.raft.HasReady() {
		if err := n.handleReady(n.raft.Ready()); err != nil {
			n.fail(err)
		}
	}
}

func (n *Node) handleReady(ready raft.Ready) error {
	previousState, previousConfiguration := n.log.State, n.configuration
	if ready.SoftState != nil {
		if n.leaderID, n.role = ready.Lead, ready.RaftState; n.leaderID != 0 {
			n.reserve.Seal()
		}
	}
	// Leadership ends before the commit index advances: a successor may have committed other entries
	// at the indexes of the pending proposals.
	if l := n.leadership; l != nil && (n.role != raft.StateLeader || ready.HardState != nil && ready.GetTerm() != l.term) {
		n.endLeadership()
	}
	if err := n.storeReady(&ready); err != nil {
		return err
	}
	if n.role == raft.StateLeader && n.leadership == nil {
		n.startLeadership()
	}
	if state := n.log.State; n.leaderID == 0 && (state.Term != previousState.Term || state.Vote != previousState.Vote) {
		n.timer.recordElection(state.Vote != 0, rand.Float64())
	}
	for _, readState := range ready.ReadStates {
		n.confirmRead(readState)
	}
	for _, message := range ready.Messages {
		switch message.GetType() {
		case raftpb.MsgStorageAppend:
			n.queueResponses(message.Responses)
		case raftpb.MsgStorageApply:
			if err := n.applyConfigurations(message); err != nil {
				return err
			}
		default:
			n.sendMessage(message)
		}
	}
	// The goroutine that is woken last runs next on this thread.
	if n.log.State.Commit > previousState.Commit {
		n.observeCommit(previousState.Commit)
		n.deferSlowestVoter()
		n.applySignal.Send()
	}
	if n.configuration != previousConfiguration {
		// An admission under one configuration may have skipped a voter of another.
		n.peerSessions.revokeAll()
	}
	hasCaughtUp := n.checkFloorReached()
	if hasCaughtUp || ready.SoftState != nil || n.log.State.Term != previousState.Term || n.configuration != previousConfiguration {
		n.publishStatus()
	}
	return nil
}

// storeReady updates the in-memory log, and queues a write unless only the commit index changed.
func (n *Node) storeReady(ready *raft.Ready) error {
	if state := ready.HardState; state != nil {
		n.log.State = logstore.HardState{Term: state.GetTerm(), Vote: state.GetVote(), Commit: state.GetCommit()}
	}
	write := logstore.Write{Entries: ready.Entries, State: n.log.State}
	if !raft.IsEmptySnap(ready.Snapshot) {
		write.Base = n.snapshots.installedBase
		n.log.Reset(write.Base)
		n.configuration, n.excludedVoters = write.Base.Configuration, nil
	}
	for _, entry := range ready.Entries {
		if err := n.log.Append(entry); err != nil {
			return err
		}
		if isProposal(entry) {
			n.config.Machine.Prepare(entry.GetIndex(), entry.Data)
		}
		n.appendedBytes.Add(uint64(len(entry.Data)))
	}
	if ready.MustSync || write.Base != nil {
		n.queueWrite(write)
	}
	return nil
}

// applyConfigurations applies the configuration changes among newly committed entries, and reports
// all of the entries to Raft as applied. The applier follows the commit index by itself, so a slow
// state machine delays neither elections nor replication.
func (n *Node) applyConfigurations(message *raftpb.Message) error {
	for _, entry := range message.Entries {
		if entry.GetType() != raftpb.EntryConfChange {
			continue
		}
		change, _, err := logstore.DecodeConfigurationChange(entry.Data)
		if err != nil {
			return err
		}
		n.raft.ApplyConfChange(change)
		if l := n.leadership; l != nil && slices.Contains(n.configuration.DormantVoters, change.GetNodeId()) {
			l.announcedTicks = l.elapsedTicks + 2*heartbeatTicks
		}
		n.configuration = n.log.GetConfiguration(entry.GetIndex())
		n.excludedVoters = slices.DeleteFunc(n.excludedVoters, func(id uint64) bool { return !n.isVoter(id) })
		// The stored commit index tells a later recovery that a removed voter need not answer.
		n.queueWrite(logstore.Write{State: n.log.State})
		n.repeatRead()
	}
	for _, response := range message.Responses {
		n.stepRaft(response)
	}
	return nil
}

// stepRaft gives message to Raft. The only possible error means that the sender is not a member.
func (n *Node) stepRaft(message *raftpb.Message) { _ = n.raft.Step(message) }
