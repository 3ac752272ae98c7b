package placement

import (
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/outlier"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// NodeHealth is what the leader knows about one member.
type NodeHealth struct {
	IsUp bool
	// IsUndecided is set instead of IsUp if the member's report is late only by the leader's own delay.
	IsUndecided bool
	// Silence is the time since the member's last report, without that delay.
	Silence time.Duration
	// Uptime is the time for which the leader has had reports of the member's current process.
	Uptime time.Duration
	// Report is the member's last report. It is nil only if the member is not up.
	Report *topologypb.NodeReport
	// ArrivalVersion is the version that the leader had applied when Report arrived.
	ArrivalVersion keyspace.Version
	// HeldRanges replaces Report.HeldRanges.
	HeldRanges keyspace.RangeSet
	// heldShards is set by a CoverageCache. It has, by shard id, stripes that HeldRanges covers.
	heldShards map[uint64]keyspace.RangeSet
	// SlowEvidence is nil unless the member is marked as slow.
	SlowEvidence *outlier.Evidence
	// IsOutdated means that Report may overstate what the member holds, and IsVoterBehind that its voter may be
	// unable to take part in a quorum. Only an Assessment uses them.
	IsOutdated, IsVoterBehind bool
	// IsUndialable means that the member sends heartbeats, and is down because it answers no call.
	IsUndialable bool
	// HasExited means that a required member still counts as up, but is silent and its port is closed.
	HasExited bool
	// HasBuilderExited is the same for the builder of an index partition.
	HasBuilderExited bool
	// IsCatchingUp means that the member has returned from an absence, and still lacks commits.
	IsCatchingUp bool
	// IsGaining means that it is catching up, and that its lag has recently been the lowest since its return.
	IsGaining bool
	// isStalled is set instead of IsUp during a removal. Such a member still counts toward the majority of nodes.
	isStalled bool
}

// Health has an entry for each member. An id that has left the cluster yields the zero NodeHealth.
type Health map[topology.NodeID]NodeHealth

// HasMajority reports whether more than half of the members are up.
func (h Health) HasMajority() bool {
	upCount := 0
	for _, health := range h {
		upCount += convertBool(health.IsUp || health.isStalled)
	}
	return 2*upCount > len(h)
}

func (h Health) hasUndecidedMember() bool {
	for _, health := range h {
		if health.IsUndecided {
			return true
		}
	}
	return false
}

func (h Health) countUp(ids []topology.NodeID) int {
	return countIf(ids, func(id topology.NodeID) bool { return h[id].IsUp })
}
