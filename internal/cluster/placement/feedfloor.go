package placement

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// maxLagVersions is how many commits the log and the bundles are kept for a replica that is not
// needed for durability. A replica further behind copies its ranges from a peer.
const maxLagVersions = 1_000_000

// ComputeFeedFloor returns the version through which the voters may drop commits, and the blob
// holders their bundles. It is at least watermarks.FeedFloor.
//
// Every shard must be durable through it on a write quorum of replicas. Beyond that, a lagging or
// absent replica holds it back for up to maxLagVersions and the journal retention.
func ComputeFeedFloor(clusterMap *topologypb.ClusterMap, watermarks *topologypb.Watermarks, health Health) keyspace.Version {
	floor := watermarks.Version
	lagLimit := topology.SubtractCommits(clusterMap, watermarks.Version, maxLagVersions)
	retention := time.Duration(clusterMap.Settings.JournalRetentionMs) * time.Millisecond
	for _, shard := range clusterMap.Shards {
		shardRange := topology.DecodeRange(shard.Range)
		durableVersions := make([]keyspace.Version, len(shard.Replicas))
		for index, id := range shard.Replicas {
			if health[id].HeldRanges.Covers(shardRange) {
				durableVersions[index] = health[id].Report.DurableVersion
			}
		}
		slices.Sort(durableVersions)
		floor = min(floor, durableVersions[len(durableVersions)-GetWriteQuorum(clusterMap.FaultTolerance, len(durableVersions))])

		for _, id := range slices.Concat(shard.Replicas, shard.Joining) {
			nodeHealth, isMember := health[id]
			// A replica below the floor has to copy its ranges anyway.
			durable := nodeHealth.Report.GetDurableVersion()
			if isMember && nodeHealth.Silence < retention && (nodeHealth.Report == nil || durable >= watermarks.FeedFloor) {
				floor = min(floor, max(durable, lagLimit))
			}
		}
	}
	return max(floor, watermarks.FeedFloor)
}
