package topology

import "github.com/palisade-docs/quire/internal/cluster/topology/topologypb"

// With fewer than minOwnedNodeCount storage nodes for each gateway, their shares of the reads would be too unequal.
const minOwnedNodeCount = 3

// ReadOwners assigns the storage nodes to the dedicated gateways in turn. Most reads of a node then arrive on one
// connection, which is dense enough for batches. The zero value has no owners. See journal/read-batches.md.
type ReadOwners struct {
	gatewayIDs []NodeID
	// ownerIndexes maps each storage node, and each gateway, to an index of gatewayIDs.
	ownerIndexes map[NodeID]int
}

func newReadOwners(nodes []*topologypb.Node) ReadOwners {
	owners := ReadOwners{ownerIndexes: map[NodeID]int{}}
	var storageIDs []NodeID
	for _, node := range nodes {
		if node.IsStorage {
			storageIDs = append(storageIDs, node.Id)
		} else if node.IsCommitGateway {
			owners.ownerIndexes[node.Id], owners.gatewayIDs = len(owners.gatewayIDs), append(owners.gatewayIDs, node.Id)
		}
	}
	if len(owners.gatewayIDs) == 0 || len(storageIDs) < minOwnedNodeCount*len(owners.gatewayIDs) {
		return ReadOwners{}
	}
	for index, id := range storageIDs {
		owners.ownerIndexes[id] = index % len(owners.gatewayIDs)
	}
	return owners
}

// FindOwner returns the gateway that owns storageID, or 0.
func (o *ReadOwners) FindOwner(storageID NodeID) NodeID {
	if index, hasOwner := o.ownerIndexes[storageID]; hasOwner {
		return o.gatewayIDs[index]
	}
	return 0
}

// GetDistance orders the nodes from which gatewayID can read an item: 0 for its own, 1 for those of the next gateway,
// and so on. It is always 0 if gatewayID owns no nodes.
func (o *ReadOwners) GetDistance(gatewayID, storageID NodeID) int {
	if len(o.gatewayIDs) == 0 || o.FindOwner(gatewayID) != gatewayID {
		return 0
	}
	return (o.ownerIndexes[storageID] - o.ownerIndexes[gatewayID] + len(o.gatewayIDs)) % len(o.gatewayIDs)
}
