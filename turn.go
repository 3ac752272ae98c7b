package quire

import (
	"context"
	"hash/fnv"
	"time"

	"github.com/palisade-docs/quire/internal/api"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/turn"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A turn is requested for twice the duration of the last attempt, plus turnHoldMargin.
const turnHoldMargin = 20 * time.Millisecond

// takeTurn queues the next attempt behind the others that contend for the same folder or key, and
// reports whether it got a turn. Turns are advisory, so a failure is no error and is not retried.
func (t *transaction) takeTurn(ctx context.Context) bool {
	if t.contention == nil || t.gateway == nil || t.gateway.getRank() >= rankAvoided {
		return false
	}
	hold := min(2*t.attemptDuration+turnHoldMargin, turn.MaxHold)
	request := &quirev1.TakeTurnRequest{Name: t.contention.Name, HoldMs: uint32(hold.Milliseconds()), Exclusive: t.hasTakenTurn}
	response, err := api.TakeTurn.Call(ctx, t.gateway.peer, request)
	if err != nil {
		return false
	}
	t.turnTicket, t.nextSnapshot, t.hasTakenTurn = response.Ticket, response.Snapshot, true
	return true
}

// endUnusedTurn lets the next transaction begin without waiting for the turn's timeout.
func (t *transaction) endUnusedTurn() {
	_ = api.EndTurn.Send(t.gateway.peer, &quirev1.EndTurnRequest{Ticket: t.turnTicket})
}

// pickForTransaction returns the gateway of a transaction whose first read is request, or nil for
// any. Transactions on one folder meet at one gateway, where they can take turns.
func (s *gatewaySet) pickForTransaction(request *quirev1.ReadRequest) *gateway {
	list := s.list.Load()
	var folder string
	switch {
	case list.forTransactions != nil || len(list.preferred) == 0:
		return list.forTransactions
	case len(request.GetLists()) > 0:
		folder = request.Lists[0].Prefix
	case len(request.GetGets()) > 0:
		folder = keyspace.GetFolder(request.Gets[0].Key)
	default:
		return nil
	}
	hash := fnv.New32a()
	_, _ = hash.Write([]byte(folder))
	return list.preferred[hash.Sum32()%uint32(len(list.preferred))]
}
