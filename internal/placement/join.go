package placement

import (
	"slices"

	"github.com/palisade-docs/quire/internal/topology/topologypb"
)

// FindNodeByDisk returns the member that owns the data directory with the given id, or nil.
func FindNodeByDisk(clusterMap *topologypb.ClusterMap, diskID string) *topologypb.Node {
	for _, node := range clusterMap.Nodes {
		if node.DiskId == diskID {
			return node
		}
	}
	return nil
}

// AdmitNode returns the next map, in which node is a member with a new id. A member at the same
// address has lost its disk: its id is retired, and the new member takes over its roles.
func AdmitNode(current *topologypb.ClusterMap, node *topologypb.Node) *topologypb.ClusterMap {
	next := current.CloneVT()
	next.Epoch++
	retiredIndex := slices.IndexFunc(next.Nodes, func(member *topologypb.Node) bool { return member.Address == node.Address })
	member := appendNode(next, node)
	if retiredIndex < 0 {
		member.IsStorage = node.DeclaredRole == "" || node.DeclaredRole == RoleStorage
		member.IsCommitGateway = node.DeclaredRole == RoleGateway
		return next
	}
	retired := next.Nodes[retiredIndex]
	next.Nodes = slices.Delete(next.Nodes, retiredIndex, retiredIndex+1)
	member.IsVoter, member.IsCommitGateway, member.IsStorage = retired.IsVoter, retired.IsCommitGateway, retired.IsStorage
	return next
}
