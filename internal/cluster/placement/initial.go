package placement

import (
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// NewInitialMap numbers nodes from 1 and places every role. A nil faultTolerance takes the default.
func NewInitialMap(clusterID string, nodes []*topologypb.Node, faultTolerance *uint32, settings *topologypb.Settings) (*topologypb.ClusterMap, error) {
	if len(nodes) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "a cluster needs at least one node")
	}
	clusterMap := &topologypb.ClusterMap{
		ClusterId: clusterID, Epoch: 1, Settings: settings, StatedFaultTolerance: faultTolerance,
		NextNodeId: 1, NextShardId: 1, NextBlobGroupId: 1, NextIndexPartitionId: 1,
	}
	health := Health{}
	for _, node := range nodes {
		health[appendNode(clusterMap, node).Id] = NodeHealth{IsUp: true, Report: &topologypb.NodeReport{BootId: node.BootId}}
	}
	inferHosts(clusterMap, health)
	if err := validateStatedTolerance(clusterMap); err != nil {
		return nil, err
	}
	p := newPlanner(Input{Map: clusterMap, Health: health}, clusterMap)
	clusterMap.FaultTolerance = p.targetTolerance
	p.assignRoles()
	p.createPools()
	p.placeInitialShards()
	p.addMissingGroups()
	p.placeInitialIndexPartitions()
	p.RaftVoters = GetDesiredVoters(clusterMap)
	p.updateHostTolerance()
	return clusterMap, nil
}

// appendNode adds a copy of node with the next id and no roles.
func appendNode(clusterMap *topologypb.ClusterMap, node *topologypb.Node) *topologypb.Node {
	member := &topologypb.Node{
		Id: clusterMap.NextNodeId, Address: node.Address, Host: node.Host, Zone: node.Zone, DiskId: node.DiskId, DeclaredRole: node.DeclaredRole,
		IsHostInferred: node.IsHostInferred,
	}
	clusterMap.NextNodeId++
	clusterMap.Nodes = append(clusterMap.Nodes, member)
	return member
}

// placeInitialShards divides the key space evenly over the two-letter prefixes "aa" to "zz",
// since nothing is known about the keys yet.
func (p *planner) placeInitialShards() {
	const letterCount = 26
	shardCount := min(p.getShardCount(minShardsPerNode), letterCount*letterCount)
	shardRange := keyspace.Range{}
	for number := 1; number <= shardCount; number++ {
		shardRange = keyspace.Range{Start: shardRange.End, End: keyspace.MaxBound}
		if number < shardCount {
			position := number * letterCount * letterCount / shardCount
			shardRange.End = string([]byte{'a' + byte(position/letterCount), 'a' + byte(position%letterCount)})
		}
		set := p.newShardSet(&topologypb.Shard{Id: p.next.NextShardId, Range: topology.EncodeRange(shardRange)})
		set.members = set.chooseMembers()
		set.shard.Replicas = getSortedIDs(set.members)
		p.accountSet(set, 1)
		p.next.Shards = append(p.next.Shards, set.shard)
		p.next.NextShardId++
	}
}
