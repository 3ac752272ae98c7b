package heartbeat

import (
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// findMemoryLimits includes the members that are down, which apply the missed commits later. It requires the mutex.
func (t *Tracker) findMemoryLimits(members []*topologypb.Node) (limits topology.MemoryLimits) {
	for _, member := range members {
		limit := topology.MemoryLimit{NodeID: member.Id, ByteCount: t.beats[member.Id].report.GetMemoryLimitBytes()}
		if limit.ByteCount == 0 {
			continue
		}
		if member.IsVoter && !limits.Voter.IsBelow(limit.ByteCount) {
			limits.Voter = limit
		}
		if member.IsStorage && !limits.StorageNode.IsBelow(limit.ByteCount) {
			limits.StorageNode = limit
		}
	}
	return limits
}

func encodeMemoryLimit(limit topology.MemoryLimit) *heartbeatpb.MemoryLimit {
	return &heartbeatpb.MemoryLimit{NodeId: limit.NodeID, ByteCount: limit.ByteCount}
}

func decodeMemoryLimit(limit *heartbeatpb.MemoryLimit) topology.MemoryLimit {
	return topology.MemoryLimit{NodeID: limit.GetNodeId(), ByteCount: limit.GetByteCount()}
}
