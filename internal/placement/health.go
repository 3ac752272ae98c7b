package placement

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

// NodeHealth is what the leader knows about one member.
type NodeHealth struct {
	IsUp bool
	// Silence is the time since the member's last report.
	Silence time.Duration
	// Report is the member's last report, or nil.
	Report *topologypb.NodeReport
	// HeldRanges is Report.HeldRanges, decoded.
	HeldRanges keyspace.RangeSet
}

// Health has an entry for each member. An id that has left the cluster yields the zero NodeHealth.
type Health map[topology.NodeID]NodeHealth

func (h Health) countUp(ids []topology.NodeID) (count int) {
	for _, id := range ids {
		if h[id].IsUp {
			count++
		}
	}
	return count
}

// countServing returns how many replicas of shard are up and hold its range.
func (h Health) countServing(shard *topologypb.Shard) (count int) {
	shardRange := topology.DecodeRange(shard.Range)
	for _, id := range shard.Replicas {
		if h[id].IsUp && h[id].HeldRanges.Covers(shardRange) {
			count++
		}
	}
	return count
}

// Assessment says how far the cluster is from full redundancy.
type Assessment struct {
	// ToleratedFailures is how many more nodes may be destroyed without a loss of data or service.
	ToleratedFailures int
	// Problems is empty at full redundancy.
	Problems []string
}

// AssessRedundancy compares the map with the members' reports. raftVoters is the Raft configuration.
func AssessRedundancy(clusterMap *topology.Map, health Health, raftVoters []topology.NodeID) Assessment {
	var problems []string
	upCount := 0
	for _, node := range clusterMap.Nodes {
		nodeHealth := health[node.Id]
		if !nodeHealth.IsUp {
			problems = append(problems, fmt.Sprintf("node %d at %s has not reported for %v", node.Id, node.Address, nodeHealth.Silence.Round(time.Second)))
			continue
		}
		upCount++
		if count := len(nodeHealth.Report.IncompleteGroups); count > 0 {
			problems = append(problems, fmt.Sprintf("node %d is copying missing data of %d blob groups", node.Id, count))
		}
	}
	if expected := clusterMap.GetVoterIDs(); !slices.Equal(expected, slices.Sorted(slices.Values(raftVoters))) {
		problems = append(problems, fmt.Sprintf("the voters are changing from %v to %v", raftVoters, expected))
	}
	tolerated := min(upCount-len(clusterMap.Nodes)/2-1, health.countUp(raftVoters)-len(raftVoters)/2-1)

	degradedShardCount, degradedGroupCount := 0, 0
	for _, shard := range clusterMap.Shards {
		servingCount := health.countServing(shard)
		tolerated = min(tolerated, servingCount-1)
		if servingCount < len(shard.Replicas) {
			degradedShardCount++
		}
	}
	for _, group := range clusterMap.BlobGroups {
		// Any acknowledged write may have all of its missing copies on the members that are down.
		downCount := len(group.Members) - health.countUp(group.Members)
		tolerated = min(tolerated, int(group.WriteQuorum)-downCount-1)
		if downCount > 0 {
			degradedGroupCount++
		}
	}
	if degradedShardCount > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d shards lack a replica", degradedShardCount, len(clusterMap.Shards)))
	}
	if degradedGroupCount > 0 {
		problems = append(problems, fmt.Sprintf("%d of %d blob groups lack a member", degradedGroupCount, len(clusterMap.BlobGroups)))
	}
	return Assessment{ToleratedFailures: tolerated, Problems: problems}
}
