package heartbeat

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// A leader that is a commit gateway takes all transactions while its processors and its link have room, because one
// stream of batches and read rounds costs less than one for each gateway. See journal/primary-gateway.md.
const (
	maxPrimaryUtilization = 0.8
	// maxSpreadUtilization is what a leader may use before it becomes the primary, which multiplies its load by 1.6.
	maxSpreadUtilization = 0.5
	// A link that has never had a round trip below maxIdleRoundTripMs costs much for each packet.
	maxIdleRoundTripMs = 0.5
	// One that has had none below maxLoadedRoundTripMs in the last second has a standing queue.
	maxLoadedRoundTripMs = 5
	// spreadDuration spaces the changes, each of which loses the turns in progress.
	spreadDuration = 5 * time.Second
)

// primaryPolicy decides from the leader's own signals whether it is the primary.
type primaryPolicy struct {
	hasFastLink   bool
	spreadEndTime time.Time
}

func (p *primaryPolicy) applySignals(signals *topologypb.NodeSignals, now time.Time) (isPrimary bool) {
	maxUtilization := float32(maxPrimaryUtilization)
	if now.Before(p.spreadEndTime) {
		maxUtilization = maxSpreadUtilization
	}
	hasRoundTripWithin := func(limitMs float32) bool {
		return slices.ContainsFunc(signals.GetRoundTrips(), func(roundTrip *topologypb.RoundTrip) bool { return roundTrip.MinimumMs <= limitMs })
	}
	p.hasFastLink = p.hasFastLink || hasRoundTripWithin(maxIdleRoundTripMs)
	if signals.GetCpuUtilization() > maxUtilization || !hasRoundTripWithin(maxLoadedRoundTripMs) {
		p.spreadEndTime = now.Add(spreadDuration)
	}
	return p.hasFastLink && !now.Before(p.spreadEndTime)
}

// choosePrimary returns topology.State.PrimaryID. It requires the mutex of the leader's Tracker.
func (t *Tracker) choosePrimary() topology.NodeID {
	id, state := t.env.NodeID, t.env.View.GetState()
	report, member := t.beats[id].report, state.Map.FindNode(id)
	isFit := member.GetIsCommitGateway() && !member.IsDraining && !state.IsSlow(id) && !state.IsDown(id)
	if t.primary.applySignals(report.GetSignals(), time.Now()) && isFit {
		return id
	}
	return 0
}
