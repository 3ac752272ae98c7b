package gateway

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/certifier"
	"github.com/palisade-docs/quire/internal/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// TakeTurn waits for a turn and then takes a fresh snapshot.
func (g *Gateway) TakeTurn(ctx context.Context, request *quirev1.TakeTurnRequest) (*quirev1.TakeTurnResponse, error) {
	if err := keyspace.ValidatePrefix(request.Name); err != nil {
		return nil, err
	}
	ticket, err := g.turns.TakeTurn(ctx, request.Name, time.Duration(request.HoldMs)*time.Millisecond, request.Exclusive)
	if err != nil {
		return nil, err
	}
	snapshot, err := g.ChooseSnapshot(ctx, 0)
	if err != nil {
		g.turns.EndTurn(ticket)
		return nil, err
	}
	return &quirev1.TakeTurnResponse{Ticket: ticket, Snapshot: snapshot}, nil
}

// EndTurn ends a turn whose transaction will not commit.
func (g *Gateway) EndTurn(_ context.Context, request *quirev1.EndTurnRequest) (*quirev1.EndTurnResponse, error) {
	g.turns.EndTurn(request.Ticket)
	return &quirev1.EndTurnResponse{}, nil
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
	return &quirev1.Contention{Name: name, HasQueue: g.turns.IsContended(name)}
}
