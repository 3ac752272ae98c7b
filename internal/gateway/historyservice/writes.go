package historyservice

import (
	"cmp"
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ListWrites returns one page of the audit log of a prefix.
func (s *Service) ListWrites(ctx context.Context, request *quirev1.ListWritesRequest) (*quirev1.ListWritesResponse, error) {
	principal, err := auth.ParsePrincipalFilter(request.Principal)
	if err != nil {
		return nil, err
	}
	after, through, err := s.chooseWritesVersions(ctx, request)
	if err != nil {
		return nil, err
	}
	response, keyRange := &quirev1.ListWritesResponse{Through: cmp.Or(request.Through, through)}, keyspace.NewPrefixRange(request.Prefix)
	scan := &retentionpb.WriteScan{After: after, SkipThrough: request.SkipThrough, Principal: principal}
	if start := string(request.Start); start >= keyRange.Start {
		keyRange.Start, scan.StartAfter = start, request.StartAfter
	}
	if keyRange.IsEmpty() {
		return response, nil
	}
	query := &retentionpb.Query{Range: topology.EncodeRange(keyRange), Through: through, Kind: &retentionpb.Query_WriteScan{WriteScan: scan}}
	result, err := s.queryHistory(ctx, query)
	if err != nil {
		return nil, err
	}
	for _, event := range result.Events {
		response.Writes = append(response.Writes, &quirev1.AuditedWrite{
			Key: event.Key, Version: event.Version, TimeMs: event.TimeMs, Principal: event.Principal, Operation: getOperationName(event), MovedFrom: getVisibleSource(ctx, event),
		})
	}
	response.NextStart, response.NextStartAfter = result.NextStart, result.Version
	return response, nil
}

// chooseWritesVersions validates request, and resolves its aliases.
func (s *Service) chooseWritesVersions(ctx context.Context, request *quirev1.ListWritesRequest) (after, through keyspace.Version, err error) {
	switch err := validatePrefix(request.Prefix); {
	case err != nil:
		return 0, 0, err
	case len(request.Start) > keyspace.MaxKeyBytes+1 || len(request.Start) > 0 && request.Through == 0:
		return 0, 0, errcode.New(errcode.InvalidArgument, "start and through must be the next_start and through of the previous page")
	case request.Through != 0 && request.Through < request.After:
		return 0, 0, errcode.New(errcode.InvalidArgument, "through is %d, which is below after, %d", request.Through, request.After)
	}
	if after, _, err = s.gateway.CheckPastVersion(ctx, request.After); err == nil {
		through, _, err = s.gateway.CheckPastVersion(ctx, request.Through)
	}
	// CheckPastVersion takes 0 for the current version.
	return min(after, request.After), through, err
}

func getOperationName(event *retentionpb.Event) string {
	switch {
	case event.IsDelete:
		return "delete"
	case event.WasPresent:
		return "overwrite"
	}
	return "create"
}
