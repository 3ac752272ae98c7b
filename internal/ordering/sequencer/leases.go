package sequencer

import (
	"context"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// leasePollTimeout bounds the wait of one call at the leader. It is well below callTimeout.
const leasePollTimeout = 500 * time.Millisecond

var (
	requestLeaseMethod = transport.NewMethod[sequencerpb.LeaseRequest, sequencerpb.LeaseResponse]("sequencer.RequestLease", transport.LaneCommit).AsLongPoll()
	releaseLeaseMethod = transport.NewMethod[sequencerpb.LeaseRequest, sequencerpb.LeaseResponse]("sequencer.ReleaseLease", transport.LaneCommit)
)

// RequestLease acquires or renews a range lease. After timeout it returns a response with IsPending, and the
// request keeps its position for another term.
func (c *Client) RequestLease(ctx context.Context, request *sequencerpb.LeaseRequest, timeout time.Duration) (*sequencerpb.LeaseResponse, error) {
	var pending *sequencerpb.LeaseResponse
	for deadline := time.Now().Add(timeout); pending == nil || time.Now().Before(deadline); {
		startedAt := c.clock.ReadInstant()
		response, err := CallLeader(ctx, c, false, func(ctx context.Context, peer *transport.Peer) (*sequencerpb.LeaseResponse, error) {
			return requestLeaseMethod.Call(ctx, peer, request)
		})
		if response.GetPosition() != nil {
			c.recordPosition(response.Position, startedAt)
		}
		if pending != nil && ctx.Err() != nil {
			break
		}
		if pending = response; !response.GetIsPending() {
			return response, err
		}
	}
	return pending, nil
}

// ReleaseLease ends a lease or the wait for it. A lease whose release is lost expires.
func (c *Client) ReleaseLease(id uint64) {
	if leader := c.leader.getLeadership(); leader.id != 0 {
		_ = releaseLeaseMethod.Send(c.leader.peers.GetPeer(leader.id), &sequencerpb.LeaseRequest{Id: id})
	}
}

func (s *Server) serveLeaseRequest(ctx context.Context, request *sequencerpb.LeaseRequest) (*sequencerpb.LeaseResponse, error) {
	if !s.log.IsLeader() {
		return nil, errcode.New(errcode.NotLeader, "this voter is not the leader")
	}
	id := lease.ID(request.Id)
	if !request.IsRenewal && !s.leases.hasLease(id) {
		// The release of a canceled request may have overtaken it.
		defer func() {
			if ctx.Err() != nil {
				s.leases.endLease(id)
			}
		}()
	}
	wait := s.leases.addRequest(request)
	response := &sequencerpb.LeaseResponse{IsRefused: wait == nil}
	needsSnapshot := !request.IsRenewal && lease.Kind(request.Kind) != lease.KindRecord
	if needsSnapshot {
		// Every version that this voter reports from now on is fresh for the call.
		if _, err := s.readPosition(ctx, &sequencerpb.ReadPositionRequest{}); err != nil {
			return nil, err
		}
	}
	if wait != nil && !request.IsRenewal {
		select {
		case <-wait.done:
		case <-time.After(leasePollTimeout):
			return &sequencerpb.LeaseResponse{IsPending: true}, nil
		case <-ctx.Done():
			return &sequencerpb.LeaseResponse{IsPending: true}, nil
		}
		// A record without a guard needs no version, and can directly follow that of the previous holder.
		if wait.waitForVersion != nil && (needsSnapshot || request.IsGuarded) {
			response.GuardVersion, response.GuardGroup = wait.waitForVersion(), wait.group
		}
	}
	if s.leases.renewLease(id); needsSnapshot {
		response.Position = s.buildPosition(s.machine.GetVersion(), 0)
	}
	return response, s.checkVersions()
}

func decodeLeaseRequest(message *sequencerpb.LeaseRequest) lease.RangeRequest {
	return lease.RangeRequest{
		ID: lease.ID(message.Id), Kind: lease.Kind(message.Kind), IsGuarded: message.IsGuarded, Owner: strings.Clone(message.Principal),
		Protected: topology.DecodeRangeSet(message.Protected), Writes: topology.DecodeRangeSet(message.Writes),
		Term: min(time.Duration(message.TermMs)*time.Millisecond, lease.MaxTerm),
	}
}
