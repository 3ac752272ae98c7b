package topology

import (
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// EpochSet is a set of lease epochs, as the strictly ascending starts and exclusive ends of its intervals.
type EpochSet []uint64

// ContainsEpoch reports whether one of the intervals has epoch.
func (s EpochSet) ContainsEpoch(epoch uint64) bool {
	index, isBound := slices.BinarySearch(s, epoch)
	return (index%2 == 1) != isBound
}

// ContainsSet reports whether s has every epoch of other.
func (s EpochSet) ContainsSet(other EpochSet) bool {
	for ; len(other) >= 2; other = other[2:] {
		if index, _ := slices.BinarySearch(s, other[0]+1); index%2 == 0 || s[index] < other[1] {
			return false
		}
	}
	return true
}

// GetSweepFloor returns the epoch below which every lease has expired, except those in marks.HeldEpochs.
func GetSweepFloor(marks *topologypb.Watermarks) uint64 {
	return max(marks.LeaseFloor, marks.UnheldLeaseFloor)
}

// IsLeaseExpired reports whether no later commit can add the uploads of epoch.
func IsLeaseExpired(marks *topologypb.Watermarks, epoch uint64) bool {
	return epoch < marks.LeaseFloor || epoch < marks.UnheldLeaseFloor && !EpochSet(marks.HeldEpochs).ContainsEpoch(epoch)
}

// MayHaveLostChunks reports whether a chunk of leaseEpoch in the group groupID may have been only on retired nodes.
func (m *Map) MayHaveLostChunks(groupID, leaseEpoch uint64) bool {
	group := m.FindBlobGroup(groupID)
	if group == nil {
		// A group leaves the map only when its members have no chunks.
		return groupID < m.NextBlobGroupId
	}
	return leaseEpoch < group.MinIntactLeaseEpoch || HasWriteQuorum(group, func(id NodeID) bool { return m.FindNode(id) == nil })
}

// GetLastUploadCheck returns the lease epoch of the newest UploadCheck of clusterMap, or 0.
func GetLastUploadCheck(clusterMap *topologypb.ClusterMap) uint64 {
	if checks := clusterMap.GetUploadChecks(); len(checks) > 0 {
		return checks[len(checks)-1].LeaseEpoch
	}
	return 0
}

// CanAuditHandoffs reports whether group, which may be nil, has pending handoffs all of whose chunks are below leaseFloor.
func CanAuditHandoffs(group *topologypb.BlobGroup, leaseFloor uint64) bool {
	return len(group.GetPendingHandoffs()) > 0 && group.MoveEpoch == 0 && group.HandoffLeaseEpoch != 0 && group.HandoffLeaseEpoch <= leaseFloor
}
