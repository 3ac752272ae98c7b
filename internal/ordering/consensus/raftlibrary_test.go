package consensus

import (
	"fmt"
	"math/bits"
	"strings"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

// rawLeader drives node 1 of the library with the product's settings. Its first entry has index 2 and term 2.
type rawLeader struct {
	*raft.RawNode
	t       *testing.T
	storage *raft.MemoryStorage
	log     heldLog
	// readContext is that of the latest heartbeat.
	readContext        []byte
	confirmedReadCount int
}

// newRawLeader elects node 1 of the voters 1 to voterCount, without excludedIDs. The next id is a learner.
func newRawLeader(t *testing.T, voterCount uint64, excludedIDs ...uint64) *rawLeader {
	l := &rawLeader{t: t, storage: raft.NewMemoryStorage()}
	configuration := &consensuspb.Configuration{Learners: []uint64{voterCount + 1}}
	for id := range voterCount {
		configuration.Voters = append(configuration.Voters, id+1)
	}
	l.requireNoError(l.storage.ApplySnapshot(logstore.NewSnapshot(&consensuspb.Base{Index: 1, Term: 1, Configuration: configuration})))
	l.requireNoError(l.storage.SetHardState(&raftpb.HardState{Term: new(uint64(1)), Commit: new(uint64(1))}))
	config := newRaftConfig(1, &logstore.Log{}, &l.log)
	config.Storage = l.storage
	var err error
	l.RawNode, err = raft.NewRawNode(config)
	l.requireNoError(err)
	for _, id := range excludedIDs {
		removeRaftMember(l.RawNode, id)
	}
	l.requireNoError(l.Campaign())
	l.processReady()
	for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVoteResp, raftpb.MsgVoteResp} {
		for id := range (voterCount - uint64(len(excludedIDs))) / 2 {
			l.stepResponse(messageType, id+2)
		}
	}
	if state := l.BasicStatus().RaftState; state != raft.StateLeader {
		t.Fatalf("the state is %v after a quorum of votes, expected a leader", state)
	}
	return l
}

func (l *rawLeader) requireNoError(err error) {
	l.t.Helper()
	if err != nil {
		l.t.Fatal(err)
	}
}

func (l *rawLeader) processReady() {
	for l.HasReady() {
		ready := l.Ready()
		l.requireNoError(l.storage.Append(ready.Entries))
		l.confirmedReadCount += len(ready.ReadStates)
		for _, message := range ready.Messages {
			if message.GetType() == raftpb.MsgHeartbeat {
				l.readContext = message.Context
			}
			for _, response := range message.Responses {
				l.requireNoError(l.Step(response))
			}
		}
	}
}

func (l *rawLeader) stepResponse(messageType raftpb.MessageType, from uint64) {
	lastIndex, _ := l.storage.LastIndex()
	l.requireNoError(l.Step(&raftpb.Message{Type: &messageType, From: &from, Term: new(uint64(2)), Index: &lastIndex, Context: l.readContext}))
	l.processReady()
}

func (l *rawLeader) acknowledgeEntryAndRead(from uint64) {
	l.stepResponse(raftpb.MsgAppResp, from)
	l.stepResponse(raftpb.MsgHeartbeatResp, from)
}

func (l *rawLeader) requireQuorum(isExpected bool) {
	l.t.Helper()
	if commitIndex := l.BasicStatus().GetCommit(); commitIndex == 3 != isExpected || l.confirmedReadCount == 1 != isExpected {
		l.t.Fatalf("the commit index is %d with %d confirmed reads; expected a quorum: %t", commitIndex, l.confirmedReadCount, isExpected)
	}
}

// checkProgressReset resets resetID after the members whose bits are set in acknowledgedSet have acknowledged an entry and a read.
func checkProgressReset(t *testing.T, voterCount, resetID, acknowledgedSet uint64) {
	l := newRawLeader(t, voterCount)
	for id := uint64(2); id <= voterCount+1; id++ {
		l.stepResponse(raftpb.MsgAppResp, id)
	}
	l.requireNoError(l.Propose([]byte("entry")))
	l.ReadIndex([]byte("read"))
	l.processReady()
	for id := uint64(2); id <= voterCount+1; id++ {
		if acknowledgedSet>>id&1 != 0 {
			l.acknowledgeEntryAndRead(id)
		}
	}
	before := l.Status()
	resetRaftProgress(l.RawNode, resetID)
	l.processReady()
	after := l.Status()
	if lastIndex, _ := l.storage.LastIndex(); lastIndex != 3 || after.GetTerm() != 2 || after.RaftState != raft.StateLeader || after.Config.String() != before.Config.String() {
		t.Fatalf("the reset changed %v with %v to %v with %v and last index %d", before, before.Config, after, after.Config, lastIndex)
	}
	for id, progress := range after.Progress {
		if id == resetID && progress.Match != 0 || id != resetID && progress.Match != before.Progress[id].Match {
			t.Errorf("the match index of member %d went from %d to %d", id, before.Progress[id].Match, progress.Match)
		}
	}
	l.requireQuorum(2*(1+bits.OnesCount64(acknowledgedSet&^(1<<(voterCount+1)))) > int(voterCount))
	l.acknowledgeEntryAndRead(resetID)
	for id := range voterCount / 2 {
		l.acknowledgeEntryAndRead(id + 2)
	}
	l.requireQuorum(true)
}

func TestResetRaftProgressChangesOnlyOneMatchIndex(t *testing.T) {
	for voterCount := uint64(1); voterCount <= 5; voterCount++ {
		for resetID := uint64(2); resetID <= voterCount+1; resetID++ {
			t.Run(fmt.Sprintf("voters=%d/reset=%d", voterCount, resetID), func(t *testing.T) {
				for followerSet := range uint64(1) << voterCount {
					checkProgressReset(t, voterCount, resetID, followerSet<<2)
				}
			})
		}
	}
}

func TestRemovedRaftMemberStaysOutsideTheQuorum(t *testing.T) {
	l := newRawLeader(t, 4, 3, 4)
	resetRaftProgress(l.RawNode, 3)
	// The logged removal follows the unlogged one.
	removeRaftMember(l.RawNode, 4)
	if voters := l.Status().Config.Voters.String(); voters != "(1 2)" {
		t.Errorf("the voters are %s, expected (1 2)", voters)
	}
}

func TestRaftLibraryWarningsAreLogged(t *testing.T) {
	l := newRawLeader(t, 3)
	checkRaftQuorum(l.RawNode)
	checkRaftQuorum(l.RawNode)
	if output := fmt.Sprint(l.log); len(l.log) != 1 || !strings.Contains(output, "quorum is not active") {
		t.Errorf("the log is %q, expected one warning about the lost quorum", output)
	}
}
