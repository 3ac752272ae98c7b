package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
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

// placeInitialShards gives each shard one stripe, with an equal share of the prefixes of lowercase letters,
// since nothing is known about the keys yet.
func (p *planner) placeInitialShards() {
	const letterCount = 26
	shardCount := p.getShardCount(minShardsPerNode)
	if p.storageCount > MaxSmallClusterNodes {
		shardCount = p.getShardCount(targetShardsPerNode)
	}
	prefixLength, prefixCount := 2, letterCount*letterCount
	for ; prefixCount < shardCount; prefixLength++ {
		prefixCount *= letterCount
	}
	var table stripe.Table
	for number := 1; number <= shardCount; number++ {
		end, position := make([]byte, prefixLength), number*prefixCount/shardCount
		for index := range slices.Backward(end) {
			end[index], position = 'a'+byte(position%letterCount), position/letterCount
		}
		set := p.newShardSet(&topologypb.Shard{Id: p.next.NextShardId})
		set.members = set.chooseMembers()
		set.shard.Replicas = getSortedIDs(set.members)
		p.accountSet(set, 1)
		p.next.Shards, table = append(p.next.Shards, set.shard), append(table, stripe.Stripe{End: string(end), ShardID: set.id})
		p.next.NextShardId++
	}
	table[shardCount-1].End = keyspace.MaxBound
	p.setStripes(table)
	p.next.MaxStripeBytes = p.chooseStripeLimit(0)
}
