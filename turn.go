package quire

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// defaultTurnHold is how long the turn of a first attempt can delay other transactions. It includes
	// the commit, which takes over 100 ms in an overloaded cluster.
	defaultTurnHold = 350 * time.Millisecond
	// A turn lasts at least congestedHoldFactor recent commits, since its expiry would add aborts to a congestion.
	congestedHoldFactor = 4
	// A later turn is requested for twice the duration of the last attempt, plus turnHoldMargin.
	turnHoldMargin = 20 * time.Millisecond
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

// sendReadInTurn sends request. If it takes a turn, it goes to the folder's home.
func (s *session) sendReadInTurn(ctx context.Context, options *routing.Options, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	if s.isAdmitted {
		defer s.client.activity.addActiveCount(1)()
	}
	if s.turn.holdMs == 0 || s.version != 0 || len(request.Lists) == 0 || !isWholeListing(request.Lists[0]) {
		return sendRequest(ctx, s.client, options, api.Read.Call, request)
	}
	request.TurnHoldMs, request.TurnRetry, request.TurnId = s.turn.holdMs, s.turn.isRetry, rand.Uint32()
	if deadline, isSet := ctx.Deadline(); isSet {
		request.TimeoutMs = computeTimeoutMs(deadline)
	}
	options.Gateway, options.IsForHome, options.Kind = s.client.router.PickHome(request.Lists[0].Prefix), true, routing.KindTurn
	tenant, _, _ := strings.Cut(request.Lists[0].Prefix, "/")
	options.BacklogFlow = tenant + "/"
	readAtHome := s.pollHome
	if options.Folder, options.HedgesEarly = request.Lists[0].Prefix, options.Gateway.IsOtherMember(); options.HedgesEarly {
		readAtHome = s.readBesideSnapshot
	}
	response, err := readAtHome(ctx, options, request)
	if len(response.GetLists()) > 0 {
		s.turn.listing = response.Lists[0]
	}
	return response, err
}

// readBesideSnapshot lets the home answer at its applied version while a gateway takes the fresh snapshot. Only
// if the home was behind does it read again, in the same turn, and take a snapshot itself.
func (s *session) readBesideSnapshot(ctx context.Context, options *routing.Options, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	query := s.client.snapshots.BeginQuery(request)
	request.MinSnapshot = keyspace.InitialVersion
	response, err := s.pollHome(ctx, options, request)
	if err != nil || !response.MayBeStale {
		return response, err
	}
	switch answer, gateway, err := query.WaitForAnswer(ctx); {
	case answer.ConfirmResponse(response):
		// That gateway knows that the sealed sources are unchanged at the snapshot.
		options.Gateway = gateway
		return response, nil
	case ctx.Err() != nil:
		return nil, newContextError(ctx)
	case errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded):
		return nil, convertError(err)
	}
	request.MinSnapshot, request.TurnTicket = 0, response.TurnTicket
	return s.pollHome(ctx, options, request)
}

// pollHome repeats request while its turn is pending.
func (s *session) pollHome(ctx context.Context, options *routing.Options, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	startTime := time.Now()
	for method := api.Read; ; method = api.ReadPending {
		response, err := sendRequest(ctx, s.client, options, withCurrentTimeout(method.Call), request)
		// The later calls of an admitted transaction wait for no other, and only its home knows its ticket.
		if options.BacklogFlow, options.Kind, options.HedgesEarly = "", routing.KindUnmeasured, false; err != nil {
			return nil, err
		}
		if response.IsForwarded {
			s.client.router.RequestLocations()
		}
		switch s.gateway, s.turn.ticket = options.Gateway, response.TurnTicket; {
		case response.TurnRefusal != "":
			return nil, newError(CodeOverloaded, "%s", response.TurnRefusal)
		case !response.TurnPending:
			s.turn.listedFolder, s.turn.grantTime = &request.Lists[0].Prefix, time.Now()
			return response, nil
		}
		// At a fixed interval, the polls of a long queue would take the time in which its home could serve it.
		options.ServerWait = min(2*time.Since(startTime), turn.MaxPollWait)
		request.TurnTicket, request.TurnWaitMs = response.TurnTicket, uint32(options.ServerWait.Milliseconds())
	}
}

func computeTimeoutMs(deadline time.Time) uint32 {
	return uint32(min(max(time.Until(deadline).Milliseconds(), 1), math.MaxUint32))
}

// withCurrentTimeout makes each attempt of send state the time that is left by then. A saturated home would otherwise
// spend its capacity on transactions that cannot commit.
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

func (t *transaction) computeHoldMs() uint32 {
	return uint32(min(max(2*t.attemptDuration+turnHoldMargin, defaultTurnHold, congestedHoldFactor*t.client.turnCommitDuration.GetMean()), turn.MaxHold).Milliseconds())
}

// endUnusedTurn lets the next transaction begin without waiting for the turn's timeout.
func (s *session) endUnusedTurn(isAbandoned bool) {
	_ = api.EndTurn.Send(s.gateway.GetPeer(), &quirev1.EndTurnRequest{Ticket: s.turn.ticket, IsAbandoned: isAbandoned})
}
