package topology

import "github.com/palisade-docs/quire/internal/rpc/transport"

// Peers resolves node ids to connections through the current map.
type Peers struct {
	view *View
	pool *transport.Pool
}

// NewPeers returns a resolver that takes addresses from view and connections from pool.
func NewPeers(view *View, pool *transport.Pool) *Peers {
	return &Peers{view: view, pool: pool}
}

// WithView returns a resolver that shares the connections of p, and takes addresses from view.
func (p *Peers) WithView(view *View) *Peers { return NewPeers(view, p.pool) }

// GetPeer returns the peer with the given id. Calls to an id that is not a member fail with
// transport.ErrNotSent.
func (p *Peers) GetPeer(id NodeID) *transport.Peer {
	address := p.view.GetState().Map.FindNode(id).GetAddress()
	return p.pool.GetPeer(transport.Target{Address: address, NodeID: id})
}

// GetPeerAt returns whichever node of this cluster serves address.
func (p *Peers) GetPeerAt(address string) *transport.Peer {
	return p.pool.GetPeer(transport.Target{Address: address})
}

// IsHealthy reports whether both the leader and this node's connections consider id reachable.
func (p *Peers) IsHealthy(id NodeID) bool {
	return !p.view.GetState().IsDown(id) && p.GetPeer(id).IsHealthy()
}

// IsPreferred reports whether id is healthy, and neither suspected nor marked as slow.
func (p *Peers) IsPreferred(id NodeID) bool {
	state, peer := p.view.GetState(), p.GetPeer(id)
	return !state.IsSlow(id) && !state.IsDown(id) && peer.IsHealthy() && !peer.IsSuspected()
}
