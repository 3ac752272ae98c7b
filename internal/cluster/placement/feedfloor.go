package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// maxLagVersions is how many commits the log and the bundles are kept for a replica that is not
// needed for durability. A replica further behind gets its commits or its ranges from its peers.
const maxLagVersions = 1_000_000

// ComputeFeedFloor returns the version through which the voters may drop commits, and the blob
// holders their bundles. It is at least watermarks.FeedFloor.
//
// Every shard must be durable through it on a write quorum of replicas in distinct failure domains. Beyond
// that, a lagging or absent replica holds it back for up to maxLagVersions and the journal retention, and one with a stalled
// disk for the read window. So does an absent one once a disk is short of space. A failure domain of abandoned nodes alone is not required.
// A failed replica does not hold it back while the audit of a handoff waits for it.
// A replica that may have keys which all more advanced replicas lack holds it back without a limit, until it is removed, even if it cannot read them now.
func ComputeFeedFloor(input Input) keyspace.Version {
	clusterMap, watermarks, health := input.Map, input.Watermarks, input.Health
	floor := watermarks.Version
	lagLimit := topology.SubtractCommits(clusterMap, watermarks.Version, maxLagVersions)
	p := newPlanner(input, clusterMap)
	remainingStorage := filterItems(p.members, func(m *member) bool { return m.IsStorage && !p.isAbandoned(m) })
	durableVersions := make([]keyspace.Version, len(p.members)+1)
	isAuditPending := slices.ContainsFunc(clusterMap.BlobGroups, func(group *topologypb.BlobGroup) bool {
		return len(group.PendingHandoffs) > 0 && slices.ContainsFunc(p.getMembers(group.PendingHandoffs), func(m *member) bool { return m.isMember() && m.isFailed })
	})
	for _, shard := range clusterMap.Shards {
		ranges, replicas := p.stripes.GetShardRanges(shard.Id), p.getMembers(shard.Replicas)
		for _, m := range replicas {
			if durableVersions[m.index] = 0; m.holdsShard(shard.Id, ranges) {
				durableVersions[m.index] = m.Report.DurableVersion
			}
		}
		slices.SortFunc(replicas, func(a, b *member) int { return cmp.Compare(durableVersions[b.index], durableVersions[a.index]) })
		quorum := GetWriteQuorum(clusterMap.FaultTolerance, len(replicas))
		for quorum < len(replicas) && !p.spansDomains(replicas[:quorum], quorum, replicas, p.requiredHostCount) &&
			!p.spansDomains(replicas[:quorum], quorum, remainingStorage, p.requiredHostCount) {
			quorum++
		}
		floor = min(floor, durableVersions[replicas[quorum-1].index], p.findRequiredSourceVersion(ranges, replicas, durableVersions))

		for _, id := range slices.Concat(shard.Replicas, shard.Joining) {
			nodeHealth, isMember := health[id]
			// A replica below the floor catches up from its peers.
			durable := nodeHealth.Report.GetDurableVersion()
			isAwaited := isMember && !p.isAbandoned(p.getMember(id)) && (!isAuditPending || !p.getMember(id).isFailed)
			if isAwaited && (nodeHealth.Report == nil || durable >= watermarks.FeedFloor) {
				floor = min(floor, max(durable, lagLimit))
			}
		}
	}
	return max(floor, watermarks.FeedFloor)
}

// findRequiredSourceVersion returns the lowest version of the replicas that may have keys of ranges which all before them lack, or math.MaxUint64.
// Such a replica has no peer to copy from. replicas is sorted by descending durableVersions.
func (p *planner) findRequiredSourceVersion(ranges keyspace.RangeSet, replicas []*member, durableVersions []keyspace.Version) keyspace.Version {
	set := replicaSet{ranges: ranges}
	lacking := set.getLackingRanges(replicas[0])
	version := keyspace.Version(math.MaxUint64)
	for _, m := range replicas[1:] {
		if len(lacking) == 0 {
			break
		}
		ownLacking := set.getLackingRanges(m)
		// A silent replica may have been repaired since its report.
		required := lacking
		if m.IsUp {
			required = lacking.Subtract(ownLacking)
		}
		if len(required) > 0 {
			version = min(version, p.getSourceVersion(m.Id, required))
		}
		if durableVersions[m.index] >= max(p.Watermarks.FeedFloor, keyspace.InitialVersion) {
			lacking = lacking.Intersect(ownLacking)
		}
	}
	return version
}

// getSourceVersion returns a lower bound of the version after which the node id needs the commits for its keys of ranges, or math.MaxUint64 if
// it needs none. A former leader may have had a newer report, so only a running node can show that it has no such key or cannot advance.
func (p *planner) getSourceVersion(id topology.NodeID, ranges keyspace.RangeSet) keyspace.Version {
	health, isMember := p.Health[id]
	report, floor := health.Report, p.Watermarks.FeedFloor
	hasKeys, version := len(ranges.Intersect(health.HeldRanges)) > 0, report.GetDurableVersion()
	if (!hasKeys || version < floor) && len(ranges.Intersect(topology.DecodeRangeSet(report.GetUnreadableRanges()))) > 0 {
		// The files may become readable.
		return report.UnreadableVersion
	}
	if !isMember || health.IsUp && report != nil && (!hasKeys || report.IsReplicaStuck && version < floor) {
		return math.MaxUint64
	}
	return version
}

// isAbandoned reports whether the bundles that wait for m would fill the other disks.
func (p *planner) isAbandoned(m *member) bool {
	return p.isStalledForReadWindow(m) || p.isAbsentBesideFullDisk(m) || m.Silence >= time.Duration(getSettings(p.next).JournalRetentionMs)*time.Millisecond
}

func (p *planner) isStalledForReadWindow(m *member) bool {
	return m.Report.GetIsDiskStalled() && m.Report.DurableVersion < p.Watermarks.GetReadFloor()
}

// isAbsentBesideFullDisk reports whether m has been down for the read window, and a storage node is short of space.
func (p *planner) isAbsentBesideFullDisk(m *member) bool {
	return p.isShortOfSpace && !m.IsUp && m.Silence >= time.Duration(getSettings(p.next).ReadWindowMs)*time.Millisecond
}
