package historyservice

import (
	"cmp"
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// RestoreFinder returns the start of the restore within which key may not be read at version, or 0.
type RestoreFinder func(ctx context.Context, key string, version keyspace.Version) (keyspace.Version, error)

// ScanVersions returns one page of the writes of a key or prefix. The last version of an object that a restore has replaced
// is the start of that restore, unless the history begins later.
func (s *Service) ScanVersions(ctx context.Context, request *quirev1.ScanVersionsRequest, findRestoreStart RestoreFinder) (*quirev1.ScanVersionsResponse, error) {
	keyRange, err := selectRange(request.Key, request.Prefix)
	switch {
	case err != nil:
		return nil, err
	case request.Limit > maxPageItemCount:
		return nil, errcode.New(errcode.TooLarge, "limit is %d; the maximum is %d", request.Limit, maxPageItemCount)
	case len(request.Start) > keyspace.MaxKeyBytes+1:
		return nil, errcode.New(errcode.InvalidArgument, "start has %d bytes; the limit is %d", len(request.Start), keyspace.MaxKeyBytes+1)
	}
	snapshot, err := s.gateway.ChooseSnapshot(ctx, request.Snapshot)
	scan := &retentionpb.VersionScan{Prefix: request.Prefix, Delimiter: request.Delimiter, Limit: cmp.Or(request.Limit, maxPageItemCount)}
	if start := string(request.Start); start >= keyRange.Start {
		keyRange.Start, scan.StartVersion = start, request.StartVersion
	}
	if err != nil || keyRange.IsEmpty() {
		return &quirev1.ScanVersionsResponse{Snapshot: snapshot}, err
	}
	result, err := s.queryHistory(ctx, &retentionpb.Query{Range: topology.EncodeRange(keyRange), Through: snapshot, Kind: &retentionpb.Query_VersionScan{VersionScan: scan}})
	if err != nil {
		return nil, err
	}
	for _, event := range result.Events {
		if restoreStart, err := findRestoreStart(ctx, event.Key, event.LastVersion); err != nil {
			return nil, err
		} else if restoreStart != 0 && !event.IsDelete && restoreStart >= max(event.Version, event.HorizonVersion) {
			event.LastVersion = restoreStart
		}
		if event.LastVersion, err = s.gateway.FindAcceptedVersion(ctx, event.LastVersion); err != nil {
			return nil, err
		}
	}
	versions, err := describeEvents(ctx, result.Events)
	return &quirev1.ScanVersionsResponse{Snapshot: snapshot, Versions: versions, NextStart: result.NextStart, NextStartVersion: result.Version}, err
}
