package heartbeat

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// Heartbeats fit in any packet, so they pass a link with a wrong MTU. Each node therefore exchanges a large message with the
// next members in turn. A failure with all of them is the node's own. See journal/bugs/bug-D1-mtu-mismatch.md.
const (
	packetProbeInterval  = 4 * time.Second
	packetProbePeerCount = 3
	// packetProbeBytes exceeds a jumbo frame.
	packetProbeBytes = 9 << 10
	// minPacketFailureCount is the number of failures with each peer, without a success between, at which a node reports the loss.
	minPacketFailureCount = 2
	// A failure counts only if a small message has just made the round trip within maxSmallRoundTrip.
	maxSmallRoundTrip = callTimeout / 4
)

// largeProbeMethod has another lane, since a lost packet blocks its connection.
var largeProbeMethod = transport.NewMethod[heartbeatpb.GetIncarnationRequest, heartbeatpb.GetIncarnationResponse](getIncarnationMethod.GetName(), transport.LaneRead)

var probePadding = make([]byte, packetProbeBytes)

func (s *Sender) runPacketProbes(ctx context.Context) {
	failureCounts := map[topology.NodeID]int{}
	for round, hasFailed := 0, false; hasFailed || lifetime.SleepUntilTick(ctx, packetProbeInterval); round++ {
		ids := listProbePeers(s.routingEnv.View.GetState(), s.env.NodeID)
		if hasFailed = false; len(ids) == 0 {
			continue
		}
		id := ids[round%len(ids)]
		var hasPassed bool
		if hasPassed, hasFailed = probeLargePackets(ctx, s.routingEnv.Peers.GetPeer(id)); hasPassed {
			clear(failureCounts)
			s.losesLargePackets.Store(false)
		} else if hasFailed {
			failureCounts[id]++
			if !slices.ContainsFunc(ids, func(id topology.NodeID) bool { return failureCounts[id] < minPacketFailureCount }) && !s.losesLargePackets.Swap(true) {
				s.env.Logger.Warn("large packets to or from this node are lost; check the MTU of its network", "peers", ids, "message_bytes", packetProbeBytes)
			}
		}
	}
}

// listProbePeers returns the first members after id, in a cycle, that are not down.
func listProbePeers(state *topology.State, id topology.NodeID) (ids []topology.NodeID) {
	nodes := state.Map.Nodes
	start := slices.IndexFunc(nodes, func(node *topologypb.Node) bool { return node.Id == id })
	for offset := 1; offset < len(nodes) && len(ids) < packetProbePeerCount; offset++ {
		if peerID := nodes[(start+offset)%len(nodes)].Id; !state.IsDown(peerID) {
			ids = append(ids, peerID)
		}
	}
	return ids
}

// probeLargePackets returns false twice if the result says nothing about the size of packets.
func probeLargePackets(ctx context.Context, peer *transport.Peer) (hasPassed, hasFailed bool) {
	smallContext, cancel := context.WithTimeout(ctx, maxSmallRoundTrip)
	defer cancel()
	if _, err := getIncarnationMethod.Call(smallContext, peer, &heartbeatpb.GetIncarnationRequest{}); err != nil {
		return false, false
	}
	largeContext, cancel := context.WithTimeout(transport.WithRetireOnCancel(ctx), callTimeout)
	defer cancel()
	_, err := largeProbeMethod.Call(largeContext, peer, &heartbeatpb.GetIncarnationRequest{Padding: probePadding})
	return err == nil, err != nil && largeContext.Err() != nil && ctx.Err() == nil
}

// IsExcludedForPacketLoss reports whether this node loses large packets, and the leader routes requests to the others.
func (s *Sender) IsExcludedForPacketLoss() bool {
	return s.losesLargePackets.Load() && s.env.View.GetState().IsDown(s.env.NodeID)
}

// excludeLossyNodes adds lossyIDs to downNodes, if a majority of the members remains. It requires the mutex.
func (t *Tracker) excludeLossyNodes(lossyIDs []topology.NodeID) {
	if len(lossyIDs) > 0 && 2*(len(t.downNodes)+len(lossyIDs)) < t.memberCount {
		t.downNodes = slices.Sorted(slices.Values(slices.Concat(t.downNodes, lossyIDs)))
	}
}

func (t *Tracker) losesLargePackets() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.beats[t.env.NodeID].report.GetLosesLargePackets()
}
