package gateway

import (
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/ordering/rangelease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxTurnWait bounds the wait of a call that cannot be repeated in its position.
const maxTurnWait = 10 * time.Second

// TakeTurn waits for a range lease and returns a fresh snapshot, or renews the lease.
func (g *Gateway) TakeTurn(ctx context.Context, request *quirev1.TakeTurnRequest) (*quirev1.TakeTurnResponse, error) {
	lease, err := g.buildTurnLease(ctx, request)
	if err != nil {
		return nil, err
	}
	if lease.IsRenewal {
		_, err := g.config.Sequencer.RequestLease(ctx, lease, 0)
		return &quirev1.TakeTurnResponse{Ticket: lease.Id}, err
	}
	deadline := time.Now().Add(maxTurnWait)
	if request.TurnId != 0 {
		deadline = time.Now().Add(turn.MaxPollWait)
	}
	response := g.takeFolderTurn(ctx, request, time.Until(deadline))
	if lease.Id = response.Ticket; !response.IsPending {
		var grant *sequencerpb.LeaseResponse
		grant, err = g.config.Sequencer.RequestLease(ctx, lease, time.Until(deadline))
		response.Snapshot, response.IsPending = grant.GetPosition().GetVersion(), grant.GetIsPending()
	}
	if response.IsPending && request.TurnId == 0 {
		err = errcode.New(errcode.Overloaded, "no turn on %q within %v: more transactions arrive than can commit one after another", request.Name, maxTurnWait)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		_, _ = g.EndTurn(ctx, &quirev1.EndTurnRequest{Ticket: response.Ticket, IsAbandoned: true})
		return nil, err
	}
	return response, nil
}

func (g *Gateway) buildTurnLease(ctx context.Context, request *quirev1.TakeTurnRequest) (lease *sequencerpb.LeaseRequest, err error) {
	var ranges []keyspace.Range
	for index, prefix := range append([]string{request.Name}, request.Prefixes...) {
		switch err := keyspace.ValidatePrefix(prefix); {
		case err != nil:
			return nil, err
		case index == 0 && prefix != keyspace.GetFolder(prefix):
			ranges = append(ranges, newKeyRange(prefix))
		case index > 0 || prefix != "":
			ranges = append(ranges, keyspace.NewPrefixRange(prefix))
		}
	}
	if len(request.Lease) == 0 {
		rangeSet := keyspace.NewRangeSet(ranges...)
		lease = newLeaseRequest(rangeSet, rangeSet)
	} else if lease, err = g.openLease(ctx, request.Lease); err != nil {
		return nil, err
	}
	term, kind := time.Duration(request.HoldMs)*time.Millisecond, rangelease.KindShort
	if len(request.Prefixes)+len(request.Lease) == 0 {
		term = min(term, turn.MaxHold)
	}
	if term > rangelease.DefaultTerm {
		kind = rangelease.KindLong
	}
	lease.Id, lease.IsRenewal = request.RenewedTicket, request.RenewedTicket != 0
	lease.Kind, lease.TermMs, lease.Principal = uint32(kind), uint32(term.Milliseconds()), getPrincipalName(ctx)
	return lease, nil
}

// takeFolderTurn returns the ticket of request. If that names a folder, it first waits for the folder's turn, whose
// holder the lease would abort. That transaction would take a lease in turn, and abort the next.
func (g *Gateway) takeFolderTurn(ctx context.Context, request *quirev1.TakeTurnRequest, timeout time.Duration) *quirev1.TakeTurnResponse {
	scopedID := g.scopeTurnID(ctx, request.TurnId)
	if request.Name == keyspace.GetFolder(request.Name) && (request.Name != "" || len(request.Prefixes)+len(request.Lease) == 0) {
		home := g.config.Peers.GetPeer(g.findHome(g.config.View.GetState(), request.Name))
		ctx, cancel := home.WithSilenceTimeout(ctx, timeout+forwardTimeout, timeout+homeTimeout)
		defer cancel()
		// The lease suffices if the home fails.
		if response, _ := takeTurnMethod.Call(ctx, home, &gatewaypb.TakeTurnAtHomeRequest{
			Name: request.Name, HoldMs: request.HoldMs, TurnId: uint32(scopedID), TimeoutMs: uint32(timeout.Milliseconds()), Principal: getPrincipalName(ctx),
		}); response.GetTicket() != 0 {
			return response
		}
	}
	return &quirev1.TakeTurnResponse{Ticket: uint64(turn.NewLeaseTicket(cmp.Or(scopedID, rand.Uint64())))}
}

// scopeTurnID returns 0 for 0, and otherwise an id that no other principal gets or can compute. A ticket, which
// derives from it, renews and ends its lease without a further check.
func (g *Gateway) scopeTurnID(ctx context.Context, turnID uint32) uint64 {
	if turnID == 0 {
		return 0
	}
	mac := hmac.New(sha256.New, g.config.GetSecrets().Uploads[0])
	fmt.Fprintf(mac, "turn %d of %s", turnID, getPrincipalName(ctx))
	return binary.BigEndian.Uint64(mac.Sum(nil)) | 1
}

// takeTurnAtHome fails at once if g.turnCalls or the table is full.
func (g *Gateway) takeTurnAtHome(ctx context.Context, request *gatewaypb.TakeTurnAtHomeRequest) (*quirev1.TakeTurnResponse, error) {
	reservation, err := g.turnCalls.TryAdmit(admission.NewFlow(request.Principal, request.Name), turnCallBytes)
	if err != nil {
		return nil, err
	}
	defer g.turnCalls.Release(reservation)
	ticket, _, err := g.config.Turns.RequestTurn(turn.Request{
		Name: request.Name, ID: request.TurnId, Hold: time.Duration(request.HoldMs) * time.Millisecond, IsRetry: true, HasLease: true,
	})
	if err != nil {
		return nil, err
	}
	state, _ := g.waitForTicket(ctx, request.Name, ticket, g.GetKnownVersion(), time.Duration(request.TimeoutMs)*time.Millisecond)
	if ctx.Err() != nil {
		g.config.Turns.CancelRequest(ticket)
	}
	return &quirev1.TakeTurnResponse{Ticket: uint64(ticket), IsPending: state == turn.StateWaiting}, nil
}

// EndTurn ends a turn whose transaction will not commit.
func (g *Gateway) EndTurn(_ context.Context, request *quirev1.EndTurnRequest) (*quirev1.EndTurnResponse, error) {
	ticket := turn.Ticket(request.Ticket)
	if g.endTurn(ticket, 0, !request.IsAbandoned); ticket.HasLease() {
		g.config.Sequencer.ReleaseLease(request.Ticket)
	}
	return &quirev1.EndTurnResponse{}, nil
}
