package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxTurnWait bounds the wait of a call that cannot be repeated in its position.
const maxTurnWait = 10 * time.Second

// TakeTurn waits for a range lease and returns a fresh snapshot, or renews the lease.
func (g *Gateway) TakeTurn(ctx context.Context, request *quirev1.TakeTurnRequest) (*quirev1.TakeTurnResponse, error) {
	message, err := g.buildTurnLease(ctx, request)
	if err != nil {
		return nil, err
	}
	if message.IsRenewal {
		_, err := g.config.Sequencer.RequestLease(ctx, message, 0)
		return &quirev1.TakeTurnResponse{Ticket: message.Id}, err
	}
	deadline := time.Now().Add(maxTurnWait)
	if request.TurnId != 0 {
		deadline = time.Now().Add(api.MaxTurnWait)
	}
	response := g.takeFolderTurn(ctx, request, time.Until(deadline))
	if message.Id = response.Ticket; !response.IsPending {
		var grant *sequencerpb.LeaseResponse
		grant, err = g.config.Sequencer.RequestLease(ctx, message, time.Until(deadline))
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

func (g *Gateway) buildTurnLease(ctx context.Context, request *quirev1.TakeTurnRequest) (message *sequencerpb.LeaseRequest, err error) {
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
		message = newLeaseRequest(rangeSet, rangeSet)
	} else if message, err = g.openLease(ctx, request.Lease); err != nil {
		return nil, err
	}
	term, kind := time.Duration(request.HoldMs)*time.Millisecond, lease.KindShort
	if len(request.Prefixes)+len(request.Lease) == 0 {
		term = min(term, lease.MaxFolderTerm)
	}
	if term > lease.DefaultTerm {
		kind = lease.KindLong
	}
	message.Id, message.IsRenewal = request.RenewedTicket, request.RenewedTicket != 0
	message.Kind, message.TermMs, message.Principal = uint32(kind), uint32(term.Milliseconds()), getPrincipalName(ctx)
	return message, nil
}

// takeFolderTurn returns the ticket of request. If that names a folder, it first waits for the folder's lease, whose
// holder the range lease would abort. That transaction would take a range lease in turn, and abort the next.
func (g *Gateway) takeFolderTurn(ctx context.Context, request *quirev1.TakeTurnRequest, timeout time.Duration) *quirev1.TakeTurnResponse {
	id := lease.NewRangeID(g.scopeTurnID(ctx, request.Name, request.TurnId))
	if request.Name != keyspace.GetFolder(request.Name) || request.Name == "" && len(request.Prefixes)+len(request.Lease) > 0 {
		return &quirev1.TakeTurnResponse{Ticket: uint64(id)}
	}
	turn := newFolderRequest(ctx, id, request.Name, request.HoldMs)
	turn.IsRetry, turn.AwaitsWrites = true, true
	// The range lease suffices after a failure.
	grant, _ := g.waitForRound(ctx, g.config.Sequencer.BeginFolderLease(turn))
	grant, _ = g.waitForFolder(ctx, turn, grant, timeout)
	return &quirev1.TakeTurnResponse{Ticket: turn.Id, IsPending: grant.State == lease.FolderWaiting}
}
