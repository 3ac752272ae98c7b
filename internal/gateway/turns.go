package gateway

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/turn"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// turnPollInterval is the shortest wait of one read for a turn. It is below the client's hedge delay.
	turnPollInterval = 100 * time.Millisecond
	// forwardTimeout after its wait, a read whose home is silent goes on without a turn.
	forwardTimeout = 2 * turnPollInterval
	// A first read that queues beyond maxFirstReadPosition returns at once, so that its caller waits on
	// another connection than that of ordinary reads.
	maxFirstReadPosition = 4
)

// A node forwards these to the home of their folder, which serves them whether or not it agrees.
var (
	readAtHomeMethod = transport.NewMethod[gatewaypb.ForwardedReadRequest, quirev1.ReadResponse]("gateway.ForwardRead", transport.LaneRead).AsLongPoll()
	takeTurnMethod   = transport.NewMethod[gatewaypb.TakeTurnAtHomeRequest, quirev1.TakeTurnResponse]("gateway.TakeTurn", transport.LaneRead).AsLongPoll()
)

// findHome returns the replica that holds the turns of folder, or this node if none is reachable.
func (g *Gateway) findHome(state *topology.State, folder string) topology.NodeID {
	folderShard, _ := state.Map.FindShard(folder)
	isUsable := func(id topology.NodeID) bool { return !state.IsDown(id) && g.config.Peers.IsPreferred(id) }
	if slices.Contains(folderShard.Replicas, state.PrimaryID) && isUsable(state.PrimaryID) {
		return state.PrimaryID
	}
	index := turn.FindBalancedHome(folder, state.HomePenalties, len(folderShard.Replicas), func(index int) (string, topology.NodeID) {
		if id := folderShard.Replicas[index]; isUsable(id) {
			return state.Map.FindNode(id).Address, id
		}
		return "", 0
	})
	if index < 0 {
		return g.config.NodeID
	}
	return folderShard.Replicas[index]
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

func getPollWait(request *quirev1.ReadRequest) time.Duration {
	return min(max(time.Duration(request.TurnWaitMs)*time.Millisecond, turnPollInterval), turn.MaxPollWait)
}

// readInTurn serves a read in a turn on the folder of its first listing.
func (g *Gateway) readInTurn(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	// On an isolated node no turn would end, since its replica applies no commits.
	if err := g.config.Sequencer.CheckIsolation(); err != nil {
		return nil, err
	}
	state := g.config.View.GetState()
	home := g.findHome(state, request.Lists[0].Prefix)
	if home == g.config.NodeID {
		// A commit gateway also gets the commit, and then reads the sources from its replica.
		return g.readAtHome(ctx, request, !state.Map.FindNode(home).GetIsCommitGateway())
	}
	if request.MinSnapshot != 0 && !state.Map.FindNode(g.config.NodeID).GetIsCommitGateway() && g.config.Shards.IsLocalCurrent(request.Lists[0].Prefix) {
		// The client has chosen this replica under home penalties, which only gateways know, or by old locations.
		response, err := g.readAtHome(ctx, request, true)
		if err == nil {
			response.IsForwarded = true
		}
		return response, err
	}
	response, err := g.readBesideSnapshot(ctx, home, request)
	if errcode.Has(err, errcode.Overloaded) {
		return nil, err
	} else if err != nil {
		return g.readWithoutTurn(ctx, request)
	}
	response.IsForwarded = true
	return response, nil
}

// readBesideSnapshot lets home answer at its applied version while this node takes the fresh snapshot.
func (g *Gateway) readBesideSnapshot(ctx context.Context, home topology.NodeID, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	clusterMap := g.config.View.GetState().Map
	if request.MinSnapshot != 0 || clusterMap.FindNode(home).GetIsCommitGateway() || !clusterMap.FindNode(g.config.NodeID).GetIsCommitGateway() {
		return g.forwardRead(ctx, home, request)
	}
	round := g.config.Sequencer.BeginReadVersion()
	request = request.CloneVT()
	request.MinSnapshot = keyspace.InitialVersion
	response, err := g.forwardRead(ctx, home, request)
	if err != nil || !response.MayBeStale {
		return response, err
	}
	if snapshot, err := round.WaitForVersion(ctx); err == nil {
		answer := api.Freshness{Snapshot: snapshot, EquivalentVersion: g.shards.writes.FindEquivalentVersion(snapshot, api.ListReadFolders(request)...)}
		if answer.ConfirmResponse(response) {
			return response, nil
		}
	}
	request.MinSnapshot, request.TurnTicket = 0, response.TurnTicket
	return g.forwardRead(ctx, home, request)
}

func (g *Gateway) forwardRead(ctx context.Context, home topology.NodeID, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	peer, timeout := g.config.Peers.GetPeer(home), getPollWait(request)+forwardTimeout
	callContext, cancel := peer.WithSuspicionTimeout(ctx, timeout, timeout+maxTurnDelay)
	defer cancel()
	return readAtHomeMethod.Call(callContext, peer, &gatewaypb.ForwardedReadRequest{Read: request, Principal: getPrincipalName(ctx)})
}

func (g *Gateway) handleForwardedRead(ctx context.Context, request *gatewaypb.ForwardedReadRequest) (*quirev1.ReadResponse, error) {
	if len(request.Read.GetLists()) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "read.lists of a forwarded read is empty")
	}
	if err := reserveReadMemory(ctx, request.Read); err != nil {
		return nil, err
	}
	return g.readAtHome(auth.WithPrincipal(ctx, auth.Principal{Name: request.Principal}), request.Read, true)
}

// readAtHome takes the turn on this node.
func (g *Gateway) readAtHome(ctx context.Context, request *quirev1.ReadRequest, shouldSeal bool) (response *quirev1.ReadResponse, err error) {
	list, turns := request.Lists[0], g.config.Turns
	var deadline time.Time
	if request.TimeoutMs != 0 {
		deadline = time.Now().Add(time.Duration(request.TimeoutMs) * time.Millisecond)
	}
	if isCurrent, err := g.waitForTurnReplica(ctx, list.Prefix); err != nil {
		return nil, err
	} else if !isCurrent {
		return g.readWithoutTurn(ctx, request)
	}
	ticket, position := turn.Ticket(request.TurnTicket), 1
	if ticket == 0 {
		slot, err := g.admitTurn(ctx, request, deadline)
		if err != nil {
			return nil, err
		}
		releaseSlot := sync.OnceFunc(func() { g.turnSlots.Release(slot) })
		defer func() {
			if response.GetTurnTicket() == 0 || response.TurnPending {
				releaseSlot()
			}
		}()
		turnRequest := turn.Request{
			Name: list.Prefix, ID: request.TurnId, Hold: time.Duration(request.TurnHoldMs) * time.Millisecond,
			IsRetry: request.TurnRetry, OnEnd: releaseSlot, Deadline: deadline,
		}
		if ticket, position, err = turns.RequestTurn(turnRequest); err != nil && request.TimeoutMs != 0 {
			return &quirev1.ReadResponse{TurnRefusal: errcode.From(err).Message}, nil
		} else if err != nil {
			return nil, err
		}
	}
	if position > maxFirstReadPosition {
		return &quirev1.ReadResponse{TurnTicket: uint64(ticket), TurnPending: true}, nil
	}
	state, snapshot, err := g.waitForTurn(ctx, list.Prefix, ticket, request.MinSnapshot, getPollWait(request))
	switch {
	case err != nil:
	case state == turn.StateWaiting:
		response = &quirev1.ReadResponse{TurnPending: true}
	case state == turn.StateRefused:
		return &quirev1.ReadResponse{TurnRefusal: fmt.Sprintf("the turn on %q came too late for the caller's deadline", list.Prefix)}, nil
	case state == turn.StateEnded:
		return g.readWithoutTurn(ctx, request)
	default:
		response, err = g.readAtSnapshot(ctx, request, snapshot, true, shouldSeal && list.Packed)
		if errcode.Has(err, errcode.SnapshotTooOld) {
			// A replica on an old disk may learn the read floor before it knows that it lags.
			turns.EndTurn(ticket, 0, false)
			return g.readWithoutTurn(ctx, request)
		}
	}
	if err = cmp.Or(err, ctx.Err()); err != nil {
		// A caller cancels the slower of two hedged calls. One that knows its ticket ends the turn itself if it gives up.
		if request.TurnTicket == 0 {
			turns.CancelRequest(ticket)
		} else if ctx.Err() == nil {
			turns.EndTurn(ticket, 0, false)
		}
		return nil, err
	}
	response.TurnTicket, response.MayBeStale = uint64(ticket), request.MinSnapshot != 0 && !response.TurnPending
	return response, nil
}

// admitTurn takes a turn slot only on a busy node, since a slot also covers the time that the client spends elsewhere.
// It gives none to a transaction that would miss deadline, unless that is the zero time.
func (g *Gateway) admitTurn(ctx context.Context, request *quirev1.ReadRequest, deadline time.Time) (admission.Ticket, error) {
	if !g.config.IsBusy() {
		return admission.Ticket{}, nil
	}
	defer tracing.StartSpan(ctx, "gateway.turn_slot").End()
	if !deadline.IsZero() {
		// The queue predicts the mean duration, which half of the transactions exceed.
		deadline = deadline.Add(-time.Until(deadline) / 2)
	}
	return g.turnSlots.WaitWithDeadline(ctx, admission.NewFlow(getPrincipalName(ctx), api.GetFirstKey(request)), 1, deadline)
}

// waitForTurn returns the snapshot of a granted turn, which is at least minSnapshot, or fresh for 0.
func (g *Gateway) waitForTurn(ctx context.Context, name string, ticket turn.Ticket, minSnapshot keyspace.Version, timeout time.Duration) (turn.State, keyspace.Version, error) {
	if ticket == 0 {
		return turn.StateEnded, 0, nil
	}
	minSnapshot, err := g.ChooseSnapshot(ctx, minSnapshot)
	if err != nil {
		return turn.StateEnded, 0, err
	}
	state, snapshot := g.waitForTicket(ctx, name, ticket, minSnapshot, timeout)
	return state, snapshot, nil
}

// waitForTicket is turn.Table.WaitForTurn with statistics.
func (g *Gateway) waitForTicket(ctx context.Context, name string, ticket turn.Ticket, minSnapshot keyspace.Version, timeout time.Duration) (turn.State, keyspace.Version) {
	timer := startStage(ctx, g.metrics.turnSeconds)
	defer timer.stop()
	state, snapshot := g.config.Turns.WaitForTurn(ctx, ticket, minSnapshot, timeout)
	g.Statistics.RecordTurnWait(name, time.Since(timer.startedAt), state != turn.StateWaiting)
	return state, max(snapshot, minSnapshot)
}

// endTurn tells the node that issued ticket. A turn whose end is lost expires.
func (g *Gateway) endTurn(ticket turn.Ticket, version keyspace.Version, isReader bool) {
	for _, node := range g.config.View.GetState().Map.Nodes {
		if ticket.IsFromNode(node.Id) {
			_ = endCommitMethod.Send(g.config.Peers.GetPeer(node.Id), &gatewaypb.EndCommitRequest{Ticket: uint64(ticket), Version: version, IsReader: isReader})
		}
	}
}

// describeContention names the turn that would have avoided a conflict: the folder if the
// transaction listed it, and otherwise the key. It returns nil for any other outcome.
func (a *commitAttempt) describeContention() *quirev1.Contention {
	record, outcome := &a.record, &a.outcome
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
	return &quirev1.Contention{Name: name, HasQueue: a.isContended}
}
