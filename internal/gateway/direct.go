package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ResolveVersions takes a fresh snapshot and the turns for many reads, so that no replica needs a read round.
func (g *Gateway) ResolveVersions(ctx context.Context, request *quirev1.ResolveVersionsRequest) (*quirev1.ResolveVersionsResponse, error) {
	if count := max(len(request.Keys), len(request.Turns)); count > api.MaxResolvedKeyCount {
		return nil, errcode.New(errcode.TooLarge, "the request has %d keys or turns; the limit is %d", count, api.MaxResolvedKeyCount)
	}
	for index, turn := range request.Turns {
		if uint64(turn.GetKeyIndex()) >= uint64(len(request.Keys)) || keyspace.ValidatePrefix(request.Keys[turn.GetKeyIndex()]) != nil {
			return nil, errcode.New(errcode.InvalidArgument, "turns[%d].key_index is %d, which names no valid key of the %d", index, turn.GetKeyIndex(), len(request.Keys))
		}
	}
	response, err := g.resolveTurns(ctx, request)
	if err != nil {
		return nil, err
	}
	response.EquivalentVersions = make([]uint64, len(request.Keys))
	for index, key := range request.Keys {
		response.EquivalentVersions[index] = g.shards.writes.FindEquivalentVersion(response.Snapshot, key)
	}
	return response, nil
}

// resolveTurns returns the snapshot and the turns of request. It waits for none, since that would delay the others.
func (g *Gateway) resolveTurns(ctx context.Context, request *quirev1.ResolveVersionsRequest) (response *quirev1.ResolveVersionsResponse, err error) {
	response, turns := &quirev1.ResolveVersionsResponse{Turns: make([]*quirev1.ResolvedTurn, len(request.Turns))}, make([]quirev1.ResolvedTurn, len(request.Turns))
	for index := range turns {
		response.Turns[index] = &turns[index]
	}
	if len(turns) == 0 || !hasWriteRight(ctx) {
		response.Snapshot, err = g.ChooseSnapshot(ctx, 0)
		return response, err
	}
	if err := g.config.Sequencer.CheckIsolation(); err != nil {
		return nil, err
	}
	defer g.metrics.snapshotSeconds.StartTimer(ctx).Stop()
	rounds := make([]sequencer.ReadRound, len(turns))
	for index, asked := range request.Turns {
		folder := keyspace.GetFolder(request.Keys[asked.GetKeyIndex()])
		turn := newFolderRequest(ctx, lease.NewFolderID(g.scopeTurnID(ctx, folder, asked.GetTurnId())), folder, asked.GetHoldMs())
		turn.IsRetry, turn.TimeoutMs, turn.AwaitsWrites = asked.GetIsRetry(), asked.GetTimeoutMs(), true
		turns[index].Ticket, rounds[index] = turn.Id, g.config.Sequencer.BeginFolderLease(turn)
	}
	for index, round := range rounds {
		grant, err := round.WaitForGrant(ctx)
		if err != nil {
			return nil, err
		}
		switch response.Snapshot = max(response.Snapshot, grant.Snapshot); grant.State {
		case lease.FolderUnleased:
			turns[index].Ticket = 0
		case lease.FolderGranted:
			g.Statistics.RecordTurnWait(keyspace.GetFolder(request.Keys[request.Turns[index].GetKeyIndex()]), 0, true)
		default:
			turns[index].IsPending = true
		}
	}
	return response, nil
}

// readDirectly serves a read with DirectMinVersion. Without a current replica, or below its read floor, it takes a fresh snapshot.
func (g *Gateway) readDirectly(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	response, err := g.readAtAppliedVersion(ctx, request)
	if errcode.Has(err, errcode.Unavailable) || errcode.Has(err, errcode.SnapshotTooOld) {
		return g.readWithoutTurn(ctx, request)
	} else if err == nil {
		response.MayBeStale = true
	}
	return response, err
}
