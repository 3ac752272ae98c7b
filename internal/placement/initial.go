package placement

import (
	"math/bits"
	"slices"

	"github.com/palisade-docs/quire/internal/errcode"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

// Roles that an operator can declare for a node.
const (
	RoleVoter   = "voter"
	RoleGateway = "gateway"
	RoleStorage = "storage"
)

const (
	// MaxSmallClusterNodes is the largest cluster that survives the destruction of any minority.
	MaxSmallClusterNodes = 9
	// From minSeparatedRoleNodes on, voters hold no data.
	minSeparatedRoleNodes = 20
	initialShardsPerNode  = 4
	blobGroupsPerNode     = 3
)

// ValidateRole returns an error unless role is empty or a role that an operator can declare.
func ValidateRole(role string) error {
	if !slices.Contains([]string{"", RoleVoter, RoleGateway, RoleStorage}, role) {
		return errcode.New(errcode.InvalidArgument, "role is %q; expected %s, %s or %s", role, RoleVoter, RoleGateway, RoleStorage)
	}
	return nil
}

// GetCopyCount returns the number of members that a shard or blob group should have.
func GetCopyCount(faultTolerance uint32, storageNodeCount int) int {
	return min(max(3, int(faultTolerance)+1), storageNodeCount)
}

// GetWriteQuorum returns the number of synced copies, of copyCount, that acknowledge a write.
func GetWriteQuorum(faultTolerance uint32, copyCount int) int {
	return min(max(2, int(faultTolerance)+1), copyCount)
}

// NewInitialMap numbers nodes from 1 and places every role. A nil faultTolerance takes the default.
func NewInitialMap(clusterID string, nodes []*topologypb.Node, faultTolerance *uint32, settings *topologypb.Settings) (*topologypb.ClusterMap, error) {
	if len(nodes) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "a cluster needs at least one node")
	}
	clusterMap := &topologypb.ClusterMap{
		ClusterId: clusterID, Epoch: 1, Settings: settings, FaultTolerance: uint32(len(nodes)-1) / 2,
		NextNodeId: 1, NextShardId: 1, NextBlobGroupId: 1, NextIndexPartitionId: 1,
	}
	if faultTolerance != nil {
		clusterMap.FaultTolerance = *faultTolerance
	} else if len(nodes) > MaxSmallClusterNodes {
		return nil, errcode.New(errcode.InvalidArgument, "a cluster of %d nodes needs an explicit fault tolerance (2 suits most); only up to %d nodes is there a default",
			len(nodes), MaxSmallClusterNodes)
	}
	for _, node := range nodes {
		appendNode(clusterMap, node)
	}
	storageNodes, err := assignInitialRoles(clusterMap)
	if err != nil {
		return nil, err
	}
	placeInitialShards(clusterMap, storageNodes)
	placeInitialBlobGroups(clusterMap, storageNodes)
	placeInitialIndexPartitions(clusterMap, storageNodes)
	return clusterMap, nil
}

// appendNode adds a copy of node with the next id and no roles.
func appendNode(clusterMap *topologypb.ClusterMap, node *topologypb.Node) *topologypb.Node {
	member := &topologypb.Node{
		Id: clusterMap.NextNodeId, Address: node.Address, Host: node.Host, Zone: node.Zone, DiskId: node.DiskId, DeclaredRole: node.DeclaredRole,
	}
	clusterMap.NextNodeId++
	clusterMap.Nodes = append(clusterMap.Nodes, member)
	return member
}

func assignInitialRoles(clusterMap *topologypb.ClusterMap) (storageNodes []*topologypb.Node, err error) {
	findDeclared := func(role string) []*topologypb.Node {
		return filterNodes(clusterMap.Nodes, func(node *topologypb.Node) bool { return node.DeclaredRole == role })
	}
	faultTolerance := int(clusterMap.FaultTolerance)
	voterCount := 2*faultTolerance + 1
	voters := newSpreader(findDeclared(RoleVoter)).extendSet(nil, voterCount, 0)
	voters = newSpreader(findDeclared("")).extendSet(voters, voterCount, 0)
	if len(voters) < voterCount {
		return nil, errcode.New(errcode.InvalidArgument, "fault tolerance %d needs %d voters, but only %d nodes can vote", faultTolerance, voterCount, len(voters))
	}
	for _, voter := range voters {
		voter.IsVoter = true
	}
	isSmall, hasDeclaredGateways := len(clusterMap.Nodes) <= MaxSmallClusterNodes, len(findDeclared(RoleGateway)) > 0
	for _, node := range clusterMap.Nodes {
		isUndeclared := node.DeclaredRole == ""
		node.IsStorage = node.DeclaredRole == RoleStorage || isUndeclared && (!node.IsVoter || len(clusterMap.Nodes) < minSeparatedRoleNodes)
		node.IsCommitGateway = node.DeclaredRole == RoleGateway || !hasDeclaredGateways && (node.IsVoter || isSmall && isUndeclared)
		if node.IsStorage {
			storageNodes = append(storageNodes, node)
		}
	}
	if len(storageNodes) <= faultTolerance {
		return nil, errcode.New(errcode.InvalidArgument, "fault tolerance %d needs %d storage nodes, but there are %d", faultTolerance, faultTolerance+1, len(storageNodes))
	}
	return storageNodes, nil
}

// placeInitialShards divides the key space evenly over the two-letter prefixes "aa" to "zz",
// since nothing is known about the keys yet.
func placeInitialShards(clusterMap *topologypb.ClusterMap, storageNodes []*topologypb.Node) {
	const letterCount = 26
	copyCount := GetCopyCount(clusterMap.FaultTolerance, len(storageNodes))
	shardCount := min(initialShardsPerNode*len(storageNodes)/copyCount, letterCount*letterCount)
	nodes := newSpreader(storageNodes)
	shardRange := keyspace.Range{}
	for number := 1; number <= shardCount; number++ {
		shardRange = keyspace.Range{Start: shardRange.End, End: keyspace.MaxBound}
		if number < shardCount {
			position := number * letterCount * letterCount / shardCount
			shardRange.End = string([]byte{'a' + byte(position/letterCount), 'a' + byte(position%letterCount)})
		}
		clusterMap.Shards = append(clusterMap.Shards, &topologypb.Shard{
			Id: clusterMap.NextShardId, Range: topology.EncodeRange(shardRange),
			Replicas: getSortedIDs(nodes.extendSet(nil, copyCount, uint64(number))),
		})
		clusterMap.NextShardId++
	}
}

// placeInitialBlobGroups uses every combination of nodes in a small cluster that must survive any
// minority, so that the survivors always form a writable group. Otherwise each node is in only a few
// groups, which keeps the chance low that a set of failed nodes contains a whole group.
func placeInitialBlobGroups(clusterMap *topologypb.ClusterMap, storageNodes []*topologypb.Node) {
	copyCount := GetCopyCount(clusterMap.FaultTolerance, len(storageNodes))
	if len(storageNodes) <= MaxSmallClusterNodes && int(clusterMap.FaultTolerance) >= (len(storageNodes)-1)/2 {
		for mask := range uint(1) << len(storageNodes) {
			if bits.OnesCount(mask) != copyCount {
				continue
			}
			var members []*topologypb.Node
			for index, node := range storageNodes {
				if mask>>index&1 == 1 {
					members = append(members, node)
				}
			}
			appendBlobGroup(clusterMap, getSortedIDs(members))
		}
		return
	}
	nodes := newSpreader(storageNodes)
	for number := range blobGroupsPerNode * len(storageNodes) / copyCount {
		appendBlobGroup(clusterMap, getSortedIDs(nodes.extendSet(nil, copyCount, uint64(number+1))))
	}
}

// appendBlobGroup adds an empty group unless one with the same members exists.
func appendBlobGroup(clusterMap *topologypb.ClusterMap, members []topology.NodeID) {
	if slices.ContainsFunc(clusterMap.BlobGroups, func(group *topologypb.BlobGroup) bool { return slices.Equal(group.Members, members) }) {
		return
	}
	clusterMap.BlobGroups = append(clusterMap.BlobGroups, &topologypb.BlobGroup{
		Id: clusterMap.NextBlobGroupId, Epoch: 1, Members: members, WriteQuorum: uint32(GetWriteQuorum(clusterMap.FaultTolerance, len(members))),
	})
	clusterMap.NextBlobGroupId++
}
