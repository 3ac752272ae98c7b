package gateway

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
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
