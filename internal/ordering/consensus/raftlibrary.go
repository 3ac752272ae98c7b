package consensus

import (
	"fmt"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// The Raft library documents ApplyConfChange only for committed entries. resetRaftProgress and removeRaftMember call it without one.
// raftlibrary_test.go pins each effect that they rely on, so that an upgrade of the library cannot change one unnoticed.

// absentVoterID is the id of no node. It is the highest id that Raft does not reserve.
const absentVoterID = raft.LocalApplyThread - 1

// resetRaftProgress makes leader forget what the member id has acknowledged. Raft never lowers a match index within
// a term, so the member is removed and added again. absentVoterID replaces it meanwhile, so that the quorum never shrinks.
func resetRaftProgress(leader *raft.RawNode, id uint64) {
	var addition *raftpb.ConfChangeType
	leader.WithProgress(func(memberID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if memberID == id && progress.IsLearner {
			addition = raftpb.ConfChangeAddLearnerNode.Enum()
		} else if memberID == id {
			addition = raftpb.ConfChangeAddNode.Enum()
		}
	})
	if addition == nil {
		return
	}
	leader.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(absentVoterID)})
	removeRaftMember(leader, id)
	leader.ApplyConfChange(&raftpb.ConfChange{Type: addition, NodeId: &id})
	removeRaftMember(leader, absentVoterID)
}

// removeRaftMember removes id from the configuration in the memory of node.
func removeRaftMember(node *raft.RawNode, id uint64) {
	node.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
}

// checkRaftQuorum makes leader step down unless a quorum has answered since the last call. The library's own election
// timeout, which would do this and abort transfers, cannot change, and is therefore set to a year.
func checkRaftQuorum(leader *raft.RawNode) {
	_ = leader.Step(&raftpb.Message{Type: raftpb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)})
}

// abortRaftTransfer makes leader accept proposals again.
func abortRaftTransfer(leader *raft.RawNode) { leader.TransferLeader(leader.BasicStatus().ID) }

// raftLogger logs the library's warnings and errors. It drops the lower levels, which have a line for each vote.
type raftLogger struct{ log *heldLog }

func (raftLogger) Debug(...any)          {}
func (raftLogger) Debugf(string, ...any) {}
func (raftLogger) Info(...any)           {}
func (raftLogger) Infof(string, ...any)  {}

func (l raftLogger) Warning(values ...any) { l.Warningf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Error(values ...any)   { l.Errorf("%s", fmt.Sprint(values...)) }
func (l raftLogger) Fatal(values ...any)   { l.Panic(values...) }
func (l raftLogger) Panic(values ...any)   { l.Panicf("%s", fmt.Sprint(values...)) }

func (l raftLogger) Warningf(format string, values ...any) {
	l.log.addRecord(slog.LevelWarn, "the Raft library reported a warning", "detail", fmt.Sprintf(format, values...))
}

func (l raftLogger) Errorf(format string, values ...any) {
	l.log.addRecord(slog.LevelError, "the Raft library reported an error", "detail", fmt.Sprintf(format, values...))
}

func (l raftLogger) Fatalf(format string, values ...any) { l.Panicf(format, values...) }

// Panicf never returns, because the library would continue past a broken invariant.
func (l raftLogger) Panicf(format string, values ...any) {
	l.Errorf(format, values...)
	panic(fmt.Sprintf(format, values...))
}
