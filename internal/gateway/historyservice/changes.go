package historyservice

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// An object that was moved more than maxFollowedMoveCount times is reported as new.
	maxFollowedMoveCount = 16
	maxParallelQueries   = 16
)

// ListChanges returns one page of the difference between two versions.
func (s *Service) ListChanges(ctx context.Context, request *quirev1.ListChangesRequest) (*quirev1.ListChangesResponse, error) {
	after, snapshot, err := s.chooseChangesVersions(ctx, request)
	if err != nil {
		return nil, err
	}
	response, keyRange := &quirev1.ListChangesResponse{Snapshot: cmp.Or(request.Snapshot, snapshot)}, keyspace.NewPrefixRange(request.Prefix)
	if keyRange.Start = max(keyRange.Start, string(request.Start)); keyRange.IsEmpty() {
		return response, nil
	}
	query := newChangesQuery(keyRange, after, snapshot)
	if request.Snapshot != 0 && len(request.Start) == 0 {
		// A first page is a new read, so it applies the erasures after request.Snapshot.
		if query.HistorySnapshot, err = s.gateway.ChooseSnapshot(ctx, 0); err != nil {
			return nil, err
		}
	}
	if request.DeletedOnly {
		query.Kind = &retentionpb.Query_ListsDeletes{ListsDeletes: true}
		return s.listDeletes(ctx, query)
	}
	result, err := s.queryHistory(ctx, query)
	if err != nil {
		return nil, err
	}
	queries, queryContext := errgroup.WithContext(ctx)
	queries.SetLimit(maxParallelQueries)
	for _, event := range result.Events {
		if event.IsDelete && !event.WasPresent {
			continue
		}
		change, err := describeEvent(ctx, event)
		if err != nil {
			return nil, cmp.Or(queries.Wait(), err)
		}
		response.Changes = append(response.Changes, change)
		queries.Go(func() (err error) {
			change.MovedFrom, err = s.findOrigin(queryContext, event, after)
			return err
		})
	}
	response.NextStart = result.NextStart
	return response, queries.Wait()
}

func (s *Service) listDeletes(ctx context.Context, query *retentionpb.Query) (*quirev1.ListChangesResponse, error) {
	result, err := s.queryHistory(ctx, query)
	if err != nil {
		return nil, err
	}
	changes, err := describeEvents(ctx, result.Events)
	return &quirev1.ListChangesResponse{Snapshot: s.gateway.GetVersionAlias(query.Through), Changes: changes, NextStart: result.NextStart}, err
}

// chooseChangesVersions validates request, and resolves its aliases.
func (s *Service) chooseChangesVersions(ctx context.Context, request *quirev1.ListChangesRequest) (after, snapshot keyspace.Version, err error) {
	switch err := validatePrefix(request.Prefix); {
	case err != nil:
		return 0, 0, err
	case request.After != 0 && request.DeletedOnly:
		return 0, 0, errcode.New(errcode.InvalidArgument, "after is %d; expected 0 with deleted_only", request.After)
	case request.After == 0 && !request.DeletedOnly:
		return 0, 0, errcode.New(errcode.InvalidArgument, "after is 0; expected the version of an earlier listing or ListChanges")
	case len(request.Start) > keyspace.MaxKeyBytes+1 || len(request.Start) > 0 && request.Snapshot == 0 && !request.DeletedOnly:
		return 0, 0, errcode.New(errcode.InvalidArgument, "start and snapshot must be the next_start and snapshot of the previous page")
	case request.Snapshot != 0 && request.Snapshot < request.After:
		return 0, 0, errcode.New(errcode.InvalidArgument, "snapshot %d is below after, which is %d", request.Snapshot, request.After)
	}
	if after, _, err = s.gateway.CheckPastVersion(ctx, request.After); err != nil {
		return 0, 0, err
	}
	snapshot, isImported, err := s.gateway.CheckPastVersion(ctx, request.Snapshot)
	if isImported {
		snapshot, err = s.gateway.ChooseSnapshot(ctx, request.Snapshot)
	}
	return after, snapshot, err
}

func newChangesQuery(keyRange keyspace.Range, after, through keyspace.Version) *retentionpb.Query {
	return &retentionpb.Query{Range: topology.EncodeRange(keyRange), Through: through, Kind: &retentionpb.Query_ChangesAfter{ChangesAfter: after}}
}

func (s *Service) queryChanges(ctx context.Context, keyRange keyspace.Range, after, through keyspace.Version) (*retentionpb.Result, error) {
	return s.queryHistory(ctx, newChangesQuery(keyRange, after, through))
}

// findOrigin returns the other key that the object of change had at version, or "".
func (s *Service) findOrigin(ctx context.Context, change *retentionpb.Event, version keyspace.Version) (string, error) {
	for event, moveCount := change, 0; moveCount < maxFollowedMoveCount; moveCount++ {
		source := getVisibleSource(ctx, event)
		if source == "" {
			break
		}
		result, err := s.queryChanges(ctx, retention.GetKeyRange(source), version, event.MoveVersion-1)
		if errcode.Has(err, errcode.SnapshotTooOld) {
			// Without the history of source, the object may have been created there after version.
			break
		} else if err != nil {
			return "", err
		}
		if len(result.Events) > 0 && (!result.Events[0].WasPresent || result.Events[0].MoveVersion != 0) {
			event = result.Events[0]
			continue
		}
		if source == change.Key {
			break
		}
		return source, nil
	}
	return "", nil
}
