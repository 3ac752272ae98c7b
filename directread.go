package quire

import (
	"context"
	"errors"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// readAtReplica spares the gateways the listing of a folder that nobody waits for. A replica answers request at the version that it
// has applied, while a gateway takes the turn and a fresh snapshot. That answer stands if nothing that it covers was written between
// the two. Without an error, a nil response leaves the read to a gateway. See journal/folder-leases.md.
func (s *session) readAtReplica(ctx context.Context, request *quirev1.ReadRequest) (*quirev1.ReadResponse, error) {
	folder := request.Lists[0].Prefix
	options := routing.Options{Gateway: s.client.router.PickReplica(folder), Kind: routing.KindReplica, HedgesEarly: true, Folder: folder}
	if options.Gateway == nil || keyspace.GetFolder(folder) != folder {
		return nil, nil
	}
	query := s.client.snapshots.BeginQuery(request)
	readAtVersion := func(minVersion Version) (*quirev1.ReadResponse, error) {
		return sendRequest(ctx, s.client, &options, api.Read.Call, &quirev1.ReadRequest{
			Gets: request.Gets, Lists: request.Lists, IgnoresRestore: request.IgnoresRestore, HistorySnapshot: request.HistorySnapshot, DirectMinVersion: minVersion,
		})
	}
	response, err := readAtVersion(keyspace.InitialVersion)
	if err != nil {
		return nil, err
	}
	answer, err := query.WaitForAnswer(ctx)
	switch {
	case ctx.Err() != nil:
		return nil, newContextError(ctx)
	case errors.Is(err, ErrUnavailable) || errors.Is(err, ErrOverloaded):
		return nil, convertError(err)
	case err != nil:
		return nil, nil
	}
	s.gateway, s.turn.ticket = answer.Gateway, answer.Turn.Ticket
	isStale := response.Snapshot < answer.EquivalentVersion
	// An equivalent version above the snapshot stands for the fence of a restore.
	if answer.Turn.IsPending || isStale && answer.EquivalentVersion > answer.Snapshot {
		return nil, nil
	}
	if isStale {
		options.Kind, options.HedgesEarly = routing.KindUnmeasured, false
		if response, err = readAtVersion(answer.EquivalentVersion); err != nil {
			return nil, err
		}
	}
	if !response.MayBeStale {
		s.client.router.RequestLocations()
	}
	response.Snapshot, response.TurnTicket = max(response.Snapshot, answer.Snapshot), answer.Turn.Ticket
	return response, nil
}

// resolveVersions implements freshness.SendFunc.
func (c *Client) resolveVersions(ctx context.Context, request *quirev1.ResolveVersionsRequest) (*quirev1.ResolveVersionsResponse, *routing.Gateway, error) {
	options := routing.Options{Gateway: c.router.PickSnapshotGateway(), Kind: routing.KindSnapshot, HedgesEarly: true}
	response, err := sendRequest(ctx, c, &options, api.ResolveVersions.Call, request)
	return response, options.Gateway, err
}
