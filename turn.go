package quire

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/client/transaction"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// A turn lasts at least congestedHoldFactor recent commits, since its expiry would add aborts to a congestion.
	congestedHoldFactor = 4
	// A later turn is requested for twice the duration of the last attempt, plus turnHoldMargin.
	turnHoldMargin = 20 * time.Millisecond
	// minPollWait is the shortest wait of a repeated read, each of which calls the leader.
	minPollWait = 500 * time.Millisecond
	// maxTimeoutErrorMs bounds the excess of ReadRequest.TimeoutMs over the time that is left.
	maxTimeoutErrorMs = 20
)

// sessionTurn is the turn of one attempt of Transact.
type sessionTurn struct {
	// holdMs, unless it is 0, makes a first read that lists a whole folder ask for a turn on it.
	holdMs uint32
	// ticket is the turn that the attempt has or waits for, or 0.
	ticket uint64
	// isRetry reports that the previous attempt had a conflict on the folder that it listed first.
	isRetry bool
	// These are set once a first read that asked for a turn has returned.
	listedFolder *string
	grantTime    time.Time
	listing      *quirev1.ListResult
}

// sendReadInTurn sends request. The first read of an attempt of Transact takes the turn of a folder that it lists whole.
func (s *session) sendReadInTurn(ctx context.Context, options *routing.Options, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	if s.isAdmitted {
		defer s.client.transactions.AddActiveCount(1)()
	}
	if s.turn.holdMs == 0 || s.version != 0 || len(request.Lists) == 0 || !isWholeListing(request.Lists[0]) {
		if request.ReadOnly {
			return sendRequest(ctx, s.client, options, api.Read.AsDeferrable().Call, request)
		}
		return sendRequest(ctx, s.client, options, api.Read.Call, request)
	}
	request.TurnHoldMs, request.TurnRetry, request.TurnId = s.turn.holdMs, s.turn.isRetry, rand.Uint32()
	if deadline, isSet := ctx.Deadline(); isSet {
		request.TimeoutMs = computeTimeoutMs(deadline)
	}
	s.turn.ticket = 0
	response, err := s.readAtReplica(ctx, request)
	if options.Gateway = s.gateway; response == nil && err == nil {
		response, err = s.readAtGateway(ctx, options, request)
	}
	switch {
	case err != nil && s.turn.ticket == 0:
		// Any copy of the request may have got the turn.
		s.endTurn(&quirev1.EndTurnRequest{Name: request.Lists[0].Prefix, TurnId: request.TurnId, IsAbandoned: true})
	case err == nil && len(response.Lists) > 0:
		s.turn.listedFolder, s.turn.grantTime, s.turn.listing = &request.Lists[0].Prefix, time.Now(), response.Lists[0]
	}
	return response, err
}

// readAtGateway repeats request while its turn is pending.
func (s *session) readAtGateway(ctx context.Context, options *routing.Options, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	options.Gateway, options.Kind, request.TurnTicket = s.client.router.PickTransactionGateway(s.gateway, routing.KindTurn), routing.KindTurn, s.turn.ticket
	startTime := time.Now()
	for method := api.Read; ; method = api.ReadPending {
		response, err := sendRequest(ctx, s.client, options, withCurrentTimeout(method.Call), request)
		if s.gateway = options.Gateway; err != nil {
			return nil, err
		}
		switch s.turn.ticket = response.TurnTicket; {
		case response.TurnRefusal != "":
			return nil, newError(CodeOverloaded, "%s", response.TurnRefusal)
		case !response.TurnPending:
			return response, nil
		}
		// At a fixed interval, the polls of a long queue would take the time in which the cluster could serve it.
		options.Kind, options.HedgesEarly, options.ServerWait = routing.KindUnmeasured, false, min(max(2*time.Since(startTime), minPollWait), api.MaxTurnWait)
		request.TurnTicket, request.TurnWaitMs = response.TurnTicket, uint32(options.ServerWait.Milliseconds())
	}
}

func computeTimeoutMs(deadline time.Time) uint32 {
	return uint32(min(max(time.Until(deadline).Milliseconds(), 1), math.MaxUint32))
}

// withCurrentTimeout makes each attempt of send state the time that is left by then. A saturated folder would otherwise
// spend its turns on transactions that cannot commit.
func withCurrentTimeout(send routing.SendFunc[quirev1.ReadRequest, quirev1.ReadResponse]) routing.SendFunc[quirev1.ReadRequest, quirev1.ReadResponse] {
	return func(ctx context.Context, peer *transport.Peer, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
		if deadline, isSet := ctx.Deadline(); isSet && int64(request.TimeoutMs)-int64(computeTimeoutMs(deadline)) > maxTimeoutErrorMs {
			// A hedge may be reading the message.
			request = request.CloneVT()
			request.TimeoutMs = computeTimeoutMs(deadline)
		}
		return send(ctx, peer, request)
	}
}

// addSealedSources copies the descriptors that a replica has sealed into the transfers of their keys.
func (t *sessionTurn) addSealedSources(writes []*quirev1.Write) {
	if len(t.listing.GetSealedTails()) == 0 {
		return
	}
	transfers := make(map[string]*quirev1.Transfer, initialWriteCapacity)
	for _, next := range writes {
		if transfer := cmp.Or(next.GetMove(), next.GetCopy()); transfer != nil && !transfer.Recursive {
			transfers[transfer.From] = transfer
		}
	}
	// The gateway reads a source that has no sealed descriptor.
	_ = object.VisitDescriptors(t.listing.PackedEntries, t.listing.SealedTails, func(key, header, sealedTail []byte, hasTail bool) {
		if transfer := transfers[string(key)]; transfer != nil && hasTail {
			transfer.SealedSource = slices.Concat(header, sealedTail, t.listing.SealSuffix)
		}
	})
}

func isWholeListing(list *quirev1.List) bool {
	return !list.Recursive && list.Limit == maxPageItemCount && string(list.Start) <= list.Prefix
}

func (t *transactCall) computeHoldMs() uint32 {
	return uint32(min(max(2*t.retries.Previous.Duration+turnHoldMargin, transaction.DefaultTurnHold, congestedHoldFactor*t.client.turnCommitDuration.GetMean()), lease.MaxFolderTerm).Milliseconds())
}

// endTurn lets the next transaction begin without waiting for the turn's timeout.
func (s *session) endTurn(request *quirev1.EndTurnRequest) {
	if s.gateway != nil {
		_ = api.EndTurn.Send(s.gateway.GetPeer(), request)
	}
}
