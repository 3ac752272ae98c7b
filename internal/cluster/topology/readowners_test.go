package topology

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestReadOwnersSpreadNodesAndDistancesEvenly(t *testing.T) {
	const gatewayCount = 4
	nodes := []*topologypb.Node{{Id: 1, IsVoter: true}}
	var gatewayIDs, storageIDs []NodeID
	for index := range NodeID(gatewayCount * (minOwnedNodeCount + 1)) {
		node := &topologypb.Node{Id: 10 * (index + 1), IsCommitGateway: index%4 == 0, IsStorage: index%4 != 0}
		if nodes = append(nodes, node); node.IsStorage {
			storageIDs = append(storageIDs, node.Id)
		} else {
			gatewayIDs = append(gatewayIDs, node.Id)
		}
	}
	owners, pairCounts := newReadOwners(nodes), map[[2]NodeID]int{}
	for _, storageID := range storageIDs {
		for _, gatewayID := range gatewayIDs {
			distance := owners.GetDistance(gatewayID, storageID)
			pair := [2]NodeID{gatewayID, NodeID(distance)}
			if pairCounts[pair]++; pairCounts[pair] > minOwnedNodeCount || (distance == 0) != (owners.FindOwner(storageID) == gatewayID) {
				t.Errorf("node %d with owner %d is number %d at distance %d from gateway %d", storageID, owners.FindOwner(storageID), pairCounts[pair], distance, gatewayID)
			}
		}
		if distance := owners.GetDistance(storageIDs[0], storageID); distance != 0 {
			t.Errorf("the distance between two storage nodes is %d, expected 0", distance)
		}
	}
	if owners = newReadOwners(nodes[:len(nodes)-1]); owners.FindOwner(storageIDs[0]) != 0 {
		t.Errorf("a node has an owner with fewer than %d storage nodes for each gateway", minOwnedNodeCount)
	}
}
