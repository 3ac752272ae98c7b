package heartbeat

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

const (
	// ProbeInterval is the time between two calls of ProbeMembers.
	ProbeInterval = time.Second
	// maxProbeFailureCount is the number of consecutive failures at which a member counts as down.
	maxProbeFailureCount = 5
)

type failureSpan struct {
	startTime time.Time
	count     int
}

// ProbeMembers makes a leader call each member that sends heartbeats, since those do not prove that its port is open.
func (t *Tracker) ProbeMembers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	startTime, failures := time.Now(), map[topology.NodeID]failureSpan{}
	var calls sync.WaitGroup
	for _, member := range t.env.View.GetState().Map.Nodes {
		if member.Id == t.env.NodeID || !t.log.IsLeader() || !t.hasReportedSince(member.Id, startTime.Add(-silenceLimit)) {
			continue
		}
		calls.Go(func() {
			if _, err := getIncarnationMethod.Call(ctx, t.env.Peers.GetPeer(member.Id), &heartbeatpb.GetIncarnationRequest{}); err != nil {
				t.mutex.Lock()
				defer t.mutex.Unlock()
				previous := t.probeFailures[member.Id]
				failures[member.Id] = failureSpan{startTime: cmp.Or(previous.startTime, startTime), count: previous.count + 1}
			}
		})
	}
	calls.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.probeFailures = failures
}

func (t *Tracker) hasReportedSince(id topology.NodeID, since time.Time) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.beats[id].report != nil && t.beats[id].at.After(since)
}
