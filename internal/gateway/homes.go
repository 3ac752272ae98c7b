package gateway

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/topology"
	"github.com/palisade-docs/quire/internal/transport"
	"github.com/palisade-docs/quire/internal/turn"
)

const (
	// A home gateway answers BeginWrite within writePollInterval, so that a caller can tell a long turn
	// from a failed gateway. After writeCallTimeout the caller commits without an answer.
	writePollInterval = 40 * time.Millisecond
	writeCallTimeout  = 100 * time.Millisecond
)

var (
	beginWriteMethod = transport.NewMethod[gatewaypb.BeginWriteRequest, gatewaypb.BeginWriteResponse]("gateway.BeginWrite", transport.LaneRead)
	endWriteMethod   = transport.NewMethod[gatewaypb.EndWriteRequest, gatewaypb.EndWriteResponse]("gateway.EndWrite", transport.LaneRead)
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

// folderWrite is the registration of a commit with the turns of one folder or key.
type folderWrite struct {
	name   string
	ticket turn.Ticket
	// remoteHome is nil if only this gateway has the registration.
	remoteHome *transport.Peer
}

func (w folderWrite) isRemote() bool { return w.remoteHome != nil }

// beginRemoteWrites returns when each remote home has let the commit proceed or has failed to answer.
func beginRemoteWrites(ctx context.Context, writes []folderWrite) {
	deadline := time.Now().Add(turn.MaxHold)
	for _, w := range writes {
		for isBlocked := w.isRemote(); isBlocked && time.Now().Before(deadline); {
			callContext, cancel := context.WithTimeout(ctx, writeCallTimeout)
			response, _ := beginWriteMethod.Call(callContext, w.remoteHome, &gatewaypb.BeginWriteRequest{Ticket: w.ticket, Folder: []byte(w.name)})
			cancel()
			isBlocked = response.GetIsBlocked()
		}
	}
}

func (g *Gateway) endWrites(writes []folderWrite, version keyspace.Version) {
	for _, w := range writes {
		g.turns.EndWrite(w.ticket, w.name, version)
		if w.isRemote() {
			// A registration whose end is lost expires.
			_ = endWriteMethod.Send(w.remoteHome, &gatewaypb.EndWriteRequest{Ticket: w.ticket, Folder: []byte(w.name), Version: version})
		}
	}
}

func (g *Gateway) serveRemoteWrites(server *transport.Server) {
	beginWriteMethod.Handle(server, func(ctx context.Context, request *gatewaypb.BeginWriteRequest) (*gatewaypb.BeginWriteResponse, error) {
		released := g.turns.BeginWrite(request.Ticket, string(request.Folder), true)
		return &gatewaypb.BeginWriteResponse{IsBlocked: !waitForRelease(ctx, released, writePollInterval)}, nil
	})
	endWriteMethod.HandleInOrder(server, func(request *gatewaypb.EndWriteRequest) {
		g.turns.EndWrite(request.Ticket, string(request.Folder), request.Version)
	})
}

// waitForRelease reports whether released is nil, or is closed within timeout.
func waitForRelease(ctx context.Context, released <-chan struct{}, timeout time.Duration) bool {
	if released == nil {
		return true
	}
	select {
	case <-released:
		return true
	case <-ctx.Done():
	case <-time.After(timeout):
	}
	return false
}
