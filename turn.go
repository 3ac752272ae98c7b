package quire

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// defaultTurnHold is how long the turn of a first attempt can delay other transactions.
	defaultTurnHold = 100 * time.Millisecond
	// A later turn is requested for twice the duration of the last attempt, plus turnHoldMargin.
	turnHoldMargin = 20 * time.Millisecond
)

// sessionTurn is the turn of one attempt of Transact.
type sessionTurn struct {
	// holdMs, unless it is 0, makes a first read that lists a whole folder ask for a turn on it.
	holdMs uint32
	// ticket is the turn that the attempt has or waits for, or 0.
	ticket uint64
	// listedFolder and grantTime are set once a read has returned with a turn.
	listedFolder *string
	grantTime    time.Time
}

// sendReadInTurn sends request, and repeats it while its turn is pending.
func (s *session) sendReadInTurn(ctx context.Context, options *routing.Options, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	if s.turn.holdMs == 0 || s.version != 0 || len(request.Lists) == 0 || !isWholeListing(request.Lists[0]) {
		return sendRequest(ctx, s.client, options, api.Read.Call, request)
	}
	request.TurnHoldMs = s.turn.holdMs
	for method := api.Read; ; method = api.ReadPending {
		response, err := sendRequest(ctx, s.client, options, method.Call, request)
		if err != nil {
			return nil, err
		}
		s.gateway, s.turn.ticket = options.Gateway, response.TurnTicket
		if !response.TurnPending {
			if s.turn.ticket != 0 {
				s.turn.listedFolder, s.turn.grantTime = &request.Lists[0].Prefix, time.Now()
			}
			return response, nil
		}
		request.TurnTicket = response.TurnTicket
	}
}

func isWholeListing(list *quirev1.List) bool {
	return !list.Recursive && list.Limit == maxPageItemCount && string(list.Start) <= list.Prefix
}

func (t *transaction) computeHoldMs() uint32 {
	return uint32(min(max(2*t.attemptDuration+turnHoldMargin, defaultTurnHold), turn.MaxHold).Milliseconds())
}

// takeTurn queues the next attempt behind the others that contend for the same folder or key, and
// reports whether it got a turn. Turns are advisory, so a failure is no error and is not retried.
func (t *transaction) takeTurn(ctx context.Context) bool {
	if t.contention == nil || !t.gateway.IsUsable() {
		return false
	}
	response, err := api.TakeTurn.Call(ctx, t.gateway.GetPeer(), &quirev1.TakeTurnRequest{Name: t.contention.Name, HoldMs: t.computeHoldMs()})
	if err != nil {
		return false
	}
	t.turnTicket, t.nextSnapshot = response.Ticket, response.Snapshot
	return true
}

// endUnusedTurn lets the next transaction begin without waiting for the turn's timeout.
func (s *session) endUnusedTurn() {
	_ = api.EndTurn.Send(s.gateway.GetPeer(), &quirev1.EndTurnRequest{Ticket: s.turn.ticket})
}
