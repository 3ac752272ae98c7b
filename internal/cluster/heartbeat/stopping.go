package heartbeat

import (
	"context"

	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
)

// AnnounceStop sets NodeReport.IsStopping in all later heartbeats.
func (s *Sender) AnnounceStop() { s.isStopping.Store(true) }

// CanTakeOver reports whether the node id answers, and has not announced its own stop.
func (s *Sender) CanTakeOver(ctx context.Context, id topology.NodeID) bool {
	ctx, cancel := context.WithTimeout(ctx, incarnationTimeout)
	defer cancel()
	response, err := getIncarnationMethod.Call(ctx, s.env.Peers.GetPeer(id), &heartbeatpb.GetIncarnationRequest{})
	return err == nil && !response.IsStopping
}
