package gateway

import (
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// FindTransactionGateway returns the node at which all transactions start, or 0 if they are spread
// over the commit gateways.
func FindTransactionGateway(state *topology.State) topology.NodeID {
	if state.Map.FindNode(state.LeaderID).GetIsCommitGateway() && state.Map.HoldsEveryShard(state.LeaderID) {
		return state.LeaderID
	}
	return 0
}

// homeList is the gateways over which a client with the endpoints of state spreads its transactions.
type homeList struct {
	state *topology.State
	ids   []topology.NodeID
	homes turn.Homes
}

func newHomeList(state *topology.State) *homeList {
	list, onlyID := &homeList{state: state}, FindTransactionGateway(state)
	for _, node := range state.Map.Nodes {
		if node.IsCommitGateway && !state.IsDown(node.Id) && (onlyID == 0 || node.Id == onlyID) {
			list.ids = append(list.ids, node.Id)
			list.homes.AddGateway(node.Address)
		}
	}
	return list
}

// findRemoteHome returns the home gateway of folder if that is another node and is healthy, or nil.
func (g *Gateway) findRemoteHome(folder string) *transport.Peer {
	list, state := g.homes.Load(), g.config.View.GetState()
	if list == nil || list.state != state {
		list = newHomeList(state)
		g.homes.Store(list)
	}
	if len(list.ids) == 0 {
		return nil
	}
	if id := list.ids[list.homes.FindIndex(folder)]; id != g.config.NodeID {
		if peer := g.config.Peers.GetPeer(id); peer.IsHealthy() {
			return peer
		}
	}
	return nil
}
