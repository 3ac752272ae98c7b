package gateway

import (
	"cmp"
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// maxTurnWait bounds a call of TakeTurn.
	maxTurnWait = 10 * time.Second
	// turnPollInterval bounds the wait of one read for a turn. It is below the client's hedge delay.
	turnPollInterval = 100 * time.Millisecond
	// A first read that queues beyond maxFirstReadPosition returns at once, so that its caller waits on
	// another connection than that of ordinary reads.
	maxFirstReadPosition = 4
)

// TakeTurn waits for a turn and then takes a fresh snapshot.
func (g *Gateway) TakeTurn(ctx context.Context, request *quirev1.TakeTurnRequest) (*quirev1.TakeTurnResponse, error) {
	if err := keyspace.ValidatePrefix(request.Name); err != nil {
		return nil, err
	}
	ticket, _, err := g.turns.RequestTurn(request.Name, time.Duration(request.HoldMs)*time.Millisecond, false)
	if err != nil {
		return nil, err
	}
	state, snapshot, err := g.waitForTurn(ctx, ticket, maxTurnWait)
	if err == nil && state == turn.StateWaiting {
		err = errcode.New(errcode.Overloaded, "no turn on %q within %v: more transactions arrive than can commit one after another", request.Name, maxTurnWait)
	}
	if err != nil {
		g.turns.EndTurn(ticket, 0, false)
		return nil, err
	}
	return &quirev1.TakeTurnResponse{Ticket: ticket, Snapshot: snapshot}, nil
}

// EndTurn ends a turn whose transaction will not commit.
func (g *Gateway) EndTurn(_ context.Context, request *quirev1.EndTurnRequest) (*quirev1.EndTurnResponse, error) {
	g.turns.EndTurn(request.Ticket, 0, false)
	return &quirev1.EndTurnResponse{}, nil
}

// waitForTurn returns a fresh snapshot, which includes the predecessors of a granted turn. The read
// round overlaps the wait, since any committed version above a fresh one is fresh too.
func (g *Gateway) waitForTurn(ctx context.Context, ticket turn.Ticket, timeout time.Duration) (turn.State, keyspace.Version, error) {
	defer startStage(g.metrics.turnSeconds).stop()
	round := g.config.Sequencer.BeginReadVersion()
	waitContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	state, predecessorVersion := g.turns.WaitForTurn(waitContext, ticket)
	freshVersion, err := round.WaitForVersion(ctx)
	return state, max(freshVersion, predecessorVersion, g.config.Sequencer.GetKnownVersion()), err
}

// canTakeTurn reports whether a read asks for a turn and may have one.
func canTakeTurn(ctx context.Context, request *quirev1.ReadRequest) bool {
	if request.TurnHoldMs == 0 || request.Snapshot != 0 || len(request.Lists) == 0 {
		return false
	}
	principal, _ := auth.GetPrincipal(ctx)
	prefix := request.Lists[0].GetPrefix()
	return principal.Rights.Has(auth.RightWrite) && keyspace.GetFolder(prefix) == prefix
}

// readInTurn serves a read in a turn on the folder of its first listing, if that folder gives one.
// The read holds issued on entry and on return, but not while it waits.
func (g *Gateway) readInTurn(ctx context.Context, request *quirev1.ReadRequest, issued *admission.Ticket) (response *quirev1.ReadResponse, err error) {
	ticket, position := request.TurnTicket, 0
	if ticket == 0 {
		// A full table costs only the turn.
		ticket, position, _ = g.turns.RequestTurn(request.Lists[0].GetPrefix(), time.Duration(request.TurnHoldMs)*time.Millisecond, true)
	}
	if position > maxFirstReadPosition {
		return &quirev1.ReadResponse{TurnTicket: ticket, TurnPending: true}, nil
	}
	snapshot := keyspace.Version(0)
	if request.TurnTicket != 0 || position > 0 {
		g.requests.Release(*issued)
		var state turn.State
		state, snapshot, err = g.waitForTurn(ctx, ticket, turnPollInterval)
		*issued = g.requests.AdmitAtOnce(classifyRead(ctx, request))
		if err == nil && state == turn.StateWaiting && ctx.Err() == nil {
			return &quirev1.ReadResponse{TurnTicket: ticket, TurnPending: true}, nil
		}
		if state == turn.StateEnded {
			ticket = 0
		}
	}
	// A commit reads from the local replica for less than it would cost to keep the listing.
	var page *shard.Page
	list := request.Lists[0]
	if ticket != 0 && list.GetPacked() && string(list.Start) <= list.Prefix && !g.isLocalKey(list.Prefix) {
		page = new(shard.Page)
	}
	if err == nil {
		response, err = g.serveRead(ctx, request, snapshot, page)
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		g.turns.EndTurn(ticket, 0, false)
		return nil, err
	}
	if page != nil && page.NextStart == "" {
		g.turns.SetListing(ticket, turn.Listing{Folder: list.Prefix, Snapshot: response.Snapshot, PackedEntries: page.PackedEntries, Tails: page.Tails})
	}
	response.TurnTicket = ticket
	return response, nil
}

// describeContention names the turn that would have avoided a conflict: the folder if the
// transaction listed it, and otherwise the key. It returns nil for any other outcome.
func (g *Gateway) describeContention(record *certifier.Record, outcome *certifier.Outcome) *quirev1.Contention {
	name := outcome.ConflictKey
	switch {
	case name == "" && outcome.ConflictRange.IsEmpty():
		return nil
	case name == "":
		name = keyspace.GetFolder(outcome.ConflictRange.Start)
	case keyspace.RangeSet(record.ReadRanges).Contains(name):
		name = keyspace.GetFolder(name)
	}
	if keyspace.ValidatePrefix(name) != nil {
		// A range bound need not be UTF-8.
		return nil
	}
	if writesUnder(record.WriteKeys, name) {
		g.turns.ResetSharing(name)
	}
	return &quirev1.Contention{Name: name, HasQueue: g.turns.IsContended(name)}
}
