package heartbeat

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

const (
	// ProbeInterval is the time between two calls of ProbeMembers.
	ProbeInterval = time.Second
	// maxProbeFailureCount is the number of consecutive failures at which a member counts as down.
	maxProbeFailureCount = 5
	majorityProbeTimeout = 700 * time.Millisecond
)

type failureSpan struct {
	startTime time.Time
	count     int
}

// ProbeMembers makes a leader call each member that sends heartbeats, since those do not prove that its port is open.
func (t *Tracker) ProbeMembers(ctx context.Context) {
	startTime := time.Now()
	t.mutex.Lock()
	startDelay := t.ownDelay.getTotal(startTime)
	t.mutex.Unlock()
	var ids []topology.NodeID
	for _, member := range t.env.View.GetState().Map.Nodes {
		if member.Id != t.env.NodeID && t.log.IsLeader() && t.hasReportedSince(member.Id, startTime.Add(-silenceLimit)) {
			ids = append(ids, member.Id)
		}
	}
	answers, failures := t.callMembers(ctx, ids, callTimeout), map[topology.NodeID]failureSpan{}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A timeout that this voter has mostly spent in its own delay proves nothing.
	isConclusive := t.ownDelay.getTotal(time.Now())-startDelay < callTimeout/2
	for _, id := range ids {
		if _, hasAnswered := answers[id]; !hasAnswered {
			if failures[id] = t.probeFailures[id]; isConclusive {
				failures[id] = failureSpan{startTime: cmp.Or(failures[id].startTime, startTime), count: failures[id].count + 1}
			}
		}
	}
	t.probeFailures = failures
}

func (t *Tracker) hasReportedSince(id topology.NodeID, since time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.beats[id].report != nil && t.beats[id].at.After(since)
}

func (t *Tracker) probeMember(ctx context.Context, id topology.NodeID) error {
	_, err := getIncarnationMethod.Call(ctx, t.env.Peers.GetPeer(id), &heartbeatpb.GetIncarnationRequest{})
	return err
}

// HasDialableMajority reports whether a majority of all members has reported recently, and has not failed ProbeMembers.
// A voter that loses large packets reaches no member.
func (t *Tracker) HasDialableMajority() bool {
	if t.losesLargePackets() {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.countLiveness()
	return 2*(t.upCount-t.undialableCount) > t.memberCount
}

// ProbeMajority is HasDialableMajority for a voter that does not lead. It calls the members.
func (t *Tracker) ProbeMajority(ctx context.Context) bool {
	if t.losesLargePackets() {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, majorityProbeTimeout)
	defer cancel()
	members := t.state.GetMap().Nodes
	var answerCount atomic.Int64
	var calls sync.WaitGroup
	for _, member := range members {
		calls.Go(func() {
			if t.hasReportedSince(member.Id, time.Now().Add(-silenceLimit)) && t.probeMember(ctx, member.Id) == nil && 2*int(answerCount.Add(1)) > len(members) {
				cancel()
			}
		})
	}
	calls.Wait()
	return 2*int(answerCount.Load()) > len(members)
}
