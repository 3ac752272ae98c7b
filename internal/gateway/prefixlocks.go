package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// barrierInterval is the period at which a waiter checks whether it needs a barrier. Most waits are shorter.
const barrierInterval = 250 * time.Millisecond

var (
	acquireLockMethod = transport.NewMethod[gatewaypb.AcquireLockRequest, gatewaypb.LockResponse]("gateway.AcquireLock", transport.LaneBundle).AsLongPoll()
	updateLockMethod  = transport.NewMethod[gatewaypb.UpdateLockRequest, gatewaypb.LockResponse]("gateway.UpdateLock", transport.LaneBundle)
	addBarrierMethod  = transport.NewMethod[gatewaypb.AddBarrierRequest, gatewaypb.LockResponse]("gateway.AddBarrier", transport.LaneBundle)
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
	request := &gatewaypb.AcquireLockRequest{
		Ticket: uint64(ticket), Principal: getPrincipalName(ctx), Prefixes: prefixes,
		HoldMs: uint32(hold.Milliseconds()), Sequence: g.locks.GetNextSequence(),
	}
	g.waitForPrecedingLocks(ctx, convertLockRequest(request), maxWait)
	defer g.startLockRenewals(ticket).Stop()
	var calls sync.WaitGroup
	earlierProposals, isAdded := g.locks.AddLock(convertLockRequest(request))
	var peers []*transport.Peer
	if isAdded {
		// A silent peer would delay every lock by homeTimeout.
		peers = slices.DeleteFunc(g.listLivePeers(), func(peer *transport.Peer) bool { return !peer.IsHealthy() })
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

func (g *Gateway) waitForPrecedingLocks(ctx context.Context, request turn.LockRequest, maxWait time.Duration) {
	precedingLocks := g.locks.ListPrecedingLocks(request)
	if len(precedingLocks) == 0 {
		return
	}
	// The turn would block the writers of its folder during the cooldown.
	g.endTurn(request.Ticket, 0, false)
	defer g.startBarrierChecks(request.Principal, request.Prefixes).Stop()
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	for ; len(precedingLocks) > 0 && ctx.Err() == nil; precedingLocks = g.locks.ListPrecedingLocks(request) {
		precedingLocks.WaitForEnd(ctx)
	}
}

// waitForPriorLocks waits up to turn.LockLease for the locks that have priority over ticket and cover a prefix that writes remove.
// It reports whether there were any. The commit would wait for them in any case, and then conflict with their holders.
func (g *Gateway) waitForPriorLocks(ctx context.Context, ticket turn.Ticket, writes []write) bool {
	removals := slices.DeleteFunc(slices.Clone(writes), func(w write) bool { return w.kind == writeCopy })
	proposal := g.locks.BeginProposal(sortDistinct(listRecursiveSources(removals)), ticket)
	if g.locks.EndProposal(proposal); !proposal.IsBlocked() {
		return false
	}
	defer g.startLockRenewals(ticket).Stop()
	ctx, cancel := context.WithTimeout(ctx, turn.LockLease)
	defer cancel()
	// submitCommit reports a lock that remains.
	_ = proposal.WaitForLocks(ctx)
	return true
}

// waitForLocks is turn.Proposal.WaitForLocks, with a barrier that also serves the caller's retries at other nodes.
func (g *Gateway) waitForLocks(ctx context.Context, proposal *turn.Proposal, sortedKeys []string) error {
	if !proposal.IsBlocked() {
		return nil
	}
	defer g.startBarrierChecks(getPrincipalName(ctx), sortedKeys).Stop()
	return proposal.WaitForLocks(ctx)
}

// startBarrierChecks adds a barrier on all nodes whenever a waiter for sortedKeys lacks one, until the result is stopped.
func (g *Gateway) startBarrierChecks(principal string, sortedKeys []string) *lifetime.Group {
	getPrefixes := sync.OnceValue(func() []string { return turn.SummarizeKeys(sortedKeys) })
	checks := lifetime.NewGroup()
	checks.Start(func(ctx context.Context) {
		for lifetime.Sleep(ctx, barrierInterval) {
			if g.locks.AddBarrier(principal, getPrefixes()) {
				for _, peer := range g.listLivePeers() {
					_ = addBarrierMethod.Send(peer, &gatewaypb.AddBarrierRequest{Principal: principal, Prefixes: getPrefixes()})
				}
			}
		}
	})
	return checks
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

func convertLockRequest(request *gatewaypb.AcquireLockRequest) turn.LockRequest {
	return turn.LockRequest{
		Ticket: turn.Ticket(request.Ticket), Principal: request.Principal, Prefixes: request.Prefixes,
		Hold: time.Duration(request.HoldMs) * time.Millisecond, Sequence: request.Sequence,
	}
}

func (g *Gateway) handleAcquireLock(ctx context.Context, request *gatewaypb.AcquireLockRequest) (*gatewaypb.LockResponse, error) {
	earlierProposals, _ := g.locks.AddLock(convertLockRequest(request))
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

func (g *Gateway) handleAddBarrier(request *gatewaypb.AddBarrierRequest) {
	g.locks.AddBarrier(request.Principal, request.Prefixes)
}

func listRecursiveSources(writes []write) (prefixes []string) {
	for index := range writes {
		if writes[index].isRecursive {
			prefixes = append(prefixes, writes[index].key)
		}
	}
	return prefixes
}
