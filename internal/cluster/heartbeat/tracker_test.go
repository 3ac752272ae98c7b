package heartbeat

import (
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/outlier"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// voterFixture is a Tracker with its state and log. Each member has 12 shards, and reports that it has applied appliedVersion.
type voterFixture struct {
	*Tracker
	t                       testing.TB
	clusterMap              *topology.Map
	isLeader                bool
	version, appliedVersion uint64
	sentRanges              map[topology.NodeID]reportedRanges
}

func (f *voterFixture) GetMap() *topologypb.ClusterMap { return f.clusterMap.ClusterMap }
func (f *voterFixture) GetWatermarks() *topologypb.Watermarks {
	return &topologypb.Watermarks{Version: f.version}
}
func (f *voterFixture) IsLeader() bool                        { return f.isLeader }
func (*voterFixture) GetCommitPosition() (term, index uint64) { return 1, 1 }

func newVoterFixture(t testing.TB, memberCount, stripesPerShard uint64) *voterFixture {
	message := &topologypb.ClusterMap{Epoch: 1, NextNodeId: memberCount + 1}
	for id := uint64(1); id <= memberCount; id++ {
		message.Nodes = append(message.Nodes, &topologypb.Node{Id: id, IsVoter: id == 1, IsStorage: true})
	}
	for id := range 4 * memberCount {
		message.Shards = append(message.Shards, &topologypb.Shard{Id: id + 1, Replicas: []uint64{id%memberCount + 1, (id+2)%memberCount + 1, (id+4)%memberCount + 1}})
	}
	var table stripe.Table
	for index := range stripesPerShard * 4 * memberCount {
		table = append(table, stripe.Stripe{End: fmt.Sprintf("tenant/projects/%09d/", index), ShardID: index%(4*memberCount) + 1})
	}
	table[len(table)-1].End = keyspace.MaxBound
	topology.SetStripes(message, table)
	f := &voterFixture{t: t, clusterMap: topology.NewMap(message), isLeader: true, sentRanges: map[topology.NodeID]reportedRanges{}}
	env := environment.Environment{NodeID: 1, View: topology.NewView(f.clusterMap), Logger: slog.New(slog.DiscardHandler)}
	f.Tracker = &Tracker{env: env, state: f, log: f, beats: map[topology.NodeID]lastBeat{}, maps: &mapServer{getMap: f.GetMap}}
	f.verdict.Store(&outlier.Verdict{})
	return f
}

func (f *voterFixture) sendBeat(id topology.NodeID) *heartbeatpb.BeatResponse {
	base := f.sentRanges[id]
	if base.id == 0 {
		f.sentRanges[id] = reportedRanges{id: 1, held: f.clusterMap.GetAssignedRanges(id)}
	}
	response, err := f.receiveBeat(f.t.Context(), &heartbeatpb.BeatRequest{
		Report: &topologypb.NodeReport{NodeId: id, Incarnation: 1, AppliedVersion: f.appliedVersion, VoterVersion: f.version, Signals: &topologypb.NodeSignals{}},
		Ranges: f.sentRanges[id].encodeUpdate(base),
	})
	if err != nil || response.NeedsRanges {
		f.t.Fatalf("the heartbeat of node %d returned %v and %v", id, response, err)
	}
	return response
}

// runFor runs the voter for duration, with heartbeats of ids.
func (f *voterFixture) runFor(duration time.Duration, ids ...topology.NodeID) {
	for range duration / OwnDelayInterval {
		time.Sleep(OwnDelayInterval)
		f.MeasureOwnDelay(f.t.Context())
		for _, id := range ids {
			f.sendBeat(id)
		}
	}
}

func (f *voterFixture) observeLastMember() Observation {
	return f.ObserveMembers(f.GetMap())[f.GetMap().NextNodeId-1]
}

func TestOwnPauseMakesNoMemberDownAndGrantsNoMajority(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVoterFixture(t, 5, 1)
		f.runFor(time.Second, 1, 2, 3, 4, 5)
		if err := f.CheckMajority(); err != nil {
			t.Fatal(err)
		}
		time.Sleep(silenceLimit)
		if f.CheckMajority() == nil {
			t.Errorf("a leader has a majority %v after the last heartbeat, expected a refusal", silenceLimit)
		}
		time.Sleep(time.Hour)
		f.version = 100
		response := f.sendBeat(2)
		if observation := f.observeLastMember(); len(response.DownNodes)+len(response.CatchingUpNodes) > 0 || !observation.IsUndecided() || observation.IsUp() {
			t.Errorf("after the leader's pause, %v are down, %v are catching up, and node 5 is %+v; expected none, and an undecided node", response.DownNodes, response.CatchingUpNodes, observation)
		}
		f.runFor(silenceLimit, 1, 2, 3, 4)
		if ids := f.sendBeat(2).DownNodes; !slices.Equal(ids, []uint64{5}) || f.observeLastMember().Silence > 2*silenceLimit {
			t.Errorf("%v are down, and node 5 is %+v; expected that node, without the pause in its silence", ids, f.observeLastMember())
		}
	})
}

func TestIsolatedFollowerCountsNoRepairDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVoterFixture(t, 5, 1)
		f.isLeader = false
		f.runFor(time.Second, 1, 2, 3, 4, 5)
		f.runFor(3*time.Minute, 1)
		f.isLeader = true
		f.runFor(time.Second, 1, 2, 3)
		if silence := f.observeLastMember().Silence; silence < silenceLimit || silence > 2*silenceLimit {
			t.Errorf("node 5 has been silent for %v, expected about 3s", silence)
		}
	})
}

func TestReturnedMemberGainsOnlyWhileItsLagFalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newVoterFixture(t, 5, 1)
		f.runFor(time.Second, 1, 2, 3, 4, 5)
		f.runFor(time.Minute, 1, 2, 3, 4)
		f.version = 1e7
		for _, phase := range []struct {
			appliedCount uint64
			isExpected   bool
		}{{2000, true}, {1000, false}, {2000, true}} {
			for range 2 * maxStagnation / time.Second {
				f.version, f.appliedVersion = f.version+1000, f.appliedVersion+phase.appliedCount
				f.runFor(time.Second, 5)
			}
			if observation := f.observeLastMember(); !observation.IsCatchingUp || observation.IsGaining != phase.isExpected {
				t.Errorf("with %d of 1000 commits applied each second, node 5 is %+v; expected IsGaining = %t", phase.appliedCount, observation, phase.isExpected)
			}
		}
	})
}

// BenchmarkTracker times a leader of 1,000 members, which receives 2,000 heartbeats a second.
func BenchmarkTracker(b *testing.B) {
	const memberCount = 1000
	f := newVoterFixture(b, memberCount, 42)
	runRounds := func(b *testing.B) {
		for id := uint64(0); b.Loop(); id++ {
			f.sendBeat(id%memberCount + 1)
		}
	}
	for id := range uint64(memberCount) {
		f.sendBeat(id + 1)
	}
	b.Run("heartbeat", runRounds)
	b.Run("check_majority", func(b *testing.B) {
		for b.Loop() {
			_ = f.CheckMajority()
		}
	})
	b.Run("observe_members", func(b *testing.B) {
		for b.Loop() {
			f.ObserveMembers(f.GetMap())
		}
	})
	b.Run("lacks_shard", func(b *testing.B) {
		beat := f.beats[memberCount]
		for b.Loop() {
			beat.lacksShard(f.clusterMap)
		}
	})
	b.Run("verdict", func(b *testing.B) {
		for b.Loop() {
			f.verdictTime = time.Time{}
			f.updateVerdict()
		}
	})
}
