package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

var (
	acquireLockMethod = transport.NewMethod[gatewaypb.AcquireLockRequest, gatewaypb.LockResponse]("gateway.AcquireLock", transport.LaneBundle).AsLongPoll()
	updateLockMethod  = transport.NewMethod[gatewaypb.UpdateLockRequest, gatewaypb.LockResponse]("gateway.UpdateLock", transport.LaneBundle)
)

// listLivePeers returns this node and all that are not down, since any of them may receive a commit.
func (g *Gateway) listLivePeers() (peers []*transport.Peer) {
	state := g.config.View.GetState()
	for _, node := range state.Map.Nodes {
		if node.Id == g.config.NodeID || !state.IsDown(node.Id) {
			peers = append(peers, g.config.Peers.GetPeer(node.Id))
		}
	}
	return peers
}

// lockPrefixes blocks the other writers under prefixes, and returns a snapshot that includes those in flight.
// It first waits up to maxWait for the end of an earlier lock period.
func (g *Gateway) lockPrefixes(ctx context.Context, ticket turn.Ticket, prefixes []string, hold, maxWait time.Duration) (keyspace.Version, error) {
	prefixes = sortDistinct(prefixes)
	prefixes = prefixes[:min(len(prefixes), turn.MaxLockedPrefixCount)]
	if precedingLocks := g.locks.ListPrecedingLocks(prefixes); len(precedingLocks) > 0 {
		// The turn would block the writers of its folder during the cooldown.
		g.endTurn(ticket, 0, false)
		waitContext, cancel := context.WithTimeout(ctx, maxWait)
		precedingLocks.WaitForEnd(waitContext)
		cancel()
	}
	request := &gatewaypb.AcquireLockRequest{
		Ticket: uint64(ticket), Principal: getPrincipalName(ctx), Prefixes: prefixes,
		HoldMs: uint32(hold.Milliseconds()), Sequence: g.locks.GetNextSequence(),
	}
	defer g.startLockRenewals(ticket).Stop()
	var calls sync.WaitGroup
	earlierProposals, isAdded := g.addLock(request)
	var peers []*transport.Peer
	if isAdded {
		peers = g.listLivePeers()
	}
	for _, peer := range peers {
		calls.Go(func() {
			ctx, cancel := peer.WithSilenceTimeout(ctx, homeTimeout, homeTimeout+busyHomeTimeout)
			defer cancel()
			if peer.GetTarget().NodeID == g.config.NodeID {
				earlierProposals.WaitForEnd(ctx)
				return
			}
			// A node without the lock can cause only a conflict.
			_, _ = acquireLockMethod.Call(ctx, peer, request)
		})
	}
	calls.Wait()
	snapshot, err := g.ChooseSnapshot(ctx, 0)
	if err = cmp.Or(err, checkPrepareDeadline(ctx)); err != nil {
		g.endTurn(ticket, 0, false)
		g.releaseLock(ticket)
	}
	return snapshot, err
}

// startLockRenewals renews the lock of ticket on all nodes until the result is stopped.
func (g *Gateway) startLockRenewals(ticket turn.Ticket) *lifetime.Group {
	renewals := lifetime.NewGroup()
	renewals.Start(func(ctx context.Context) {
		for lifetime.Sleep(ctx, turn.LockLease/4) {
			g.broadcastLockUpdate(&gatewaypb.UpdateLockRequest{Ticket: uint64(ticket)})
		}
	})
	return renewals
}

func (g *Gateway) releaseLock(ticket turn.Ticket) {
	g.broadcastLockUpdate(&gatewaypb.UpdateLockRequest{Ticket: uint64(ticket), IsRelease: true})
}

// broadcastLockUpdate ignores a ticket without a lock. A lock whose update is lost expires.
func (g *Gateway) broadcastLockUpdate(request *gatewaypb.UpdateLockRequest) {
	if g.locks.HasLock(turn.Ticket(request.Ticket)) {
		for _, peer := range g.listLivePeers() {
			_ = updateLockMethod.Send(peer, request)
		}
	}
}

func (g *Gateway) addLock(request *gatewaypb.AcquireLockRequest) (earlierProposals turn.WaitSet, isAdded bool) {
	return g.locks.AddLock(turn.LockRequest{
		Ticket: turn.Ticket(request.Ticket), Principal: request.Principal, Prefixes: request.Prefixes,
		Hold: time.Duration(request.HoldMs) * time.Millisecond, Sequence: request.Sequence,
	})
}

func (g *Gateway) handleAcquireLock(ctx context.Context, request *gatewaypb.AcquireLockRequest) (*gatewaypb.LockResponse, error) {
	earlierProposals, _ := g.addLock(request)
	earlierProposals.WaitForEnd(ctx)
	return &gatewaypb.LockResponse{}, nil
}

func (g *Gateway) handleUpdateLock(request *gatewaypb.UpdateLockRequest) {
	if request.IsRelease {
		g.locks.ReleaseLock(turn.Ticket(request.Ticket))
	} else {
		g.locks.RenewLock(turn.Ticket(request.Ticket))
	}
}

func listRecursiveSources(writes []write) (prefixes []string) {
	for index := range writes {
		if writes[index].isRecursive {
			prefixes = append(prefixes, writes[index].key)
		}
	}
	return prefixes
}
