package publicapi

import (
	"cmp"
	"context"
	"net/url"
	"strconv"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func (s *Server) routeHistoryMethods() {
	routeMethod(s, api.SetRetention, (*Backend).SetRetention)
	routeMethod(s, api.ListRetentions, (*Backend).listRetentions)
	s.objects.resolveTime = routeMethod(s, api.ResolveTime, (*Backend).resolveTime)
	routeMethod(s, api.ListVersions, (*Backend).ListVersions)
	routeMethod(s, api.ScanVersions, (*Backend).scanVersions)
	routeMethod(s, api.ListChanges, (*Backend).ListChanges)
	routeMethod(s, api.ListWrites, (*Backend).ListWrites)
	routeMethod(s, api.ListAdminActions, (*Backend).ListAdminActions)
	routeMethod(s, api.PurgeHistory, (*Backend).PurgeHistory)
	routeMethod(s, api.GetErasureStatus, (*Backend).getErasureStatus)
	routeMethod(s, api.ExportHistory, (*Backend).ExportHistory)
	routeMethod(s, api.ImportHistory, (*Backend).importHistory)
}

func (b *Backend) scanVersions(ctx context.Context, request *quirev1.ScanVersionsRequest) (*quirev1.ScanVersionsResponse, error) {
	return b.ScanVersions(ctx, request, b.findRestoreStart)
}

// listRetentions needs either of the rights read and admin.
func (b *Backend) listRetentions(ctx context.Context, request *quirev1.ListRetentionsRequest) (*quirev1.ListRetentionsResponse, error) {
	if err := checkReadOrAdmin(ctx); err != nil {
		return nil, err
	}
	return b.ListRetentions(ctx, request)
}

func (b *Backend) getErasureStatus(ctx context.Context, request *quirev1.GetErasureStatusRequest) (*quirev1.GetErasureStatusResponse, error) {
	return b.Erasures.GetErasureStatus(ctx, request)
}

func (b *Backend) resolveTime(ctx context.Context, request *quirev1.ResolveTimeRequest) (*quirev1.ResolveTimeResponse, error) {
	return b.ResolveTime(ctx, request, b.listFencesAt)
}

// importHistory needs the rights of the write that begins an import.
func (b *Backend) importHistory(ctx context.Context, request *quirev1.ImportHistoryRequest) (*quirev1.ImportHistoryResponse, error) {
	start := &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: keyspace.HistoryImportKey}}}
	if err := b.checkControlWrites(ctx, []*quirev1.Write{start}); err != nil {
		return nil, err
	}
	return b.ImportHistory(ctx, request)
}

func (s scope) confineRetentions(request *quirev1.ListRetentionsRequest) error {
	return s.narrowPrefix("prefix", &request.Prefix)
}

func (s scope) confineTime(request *quirev1.ResolveTimeRequest) error {
	return s.checkKey("key or prefix", cmp.Or(request.Key, request.Prefix))
}

func (s scope) confineVersionScan(request *quirev1.ScanVersionsRequest) error {
	return s.checkKey("key or prefix", cmp.Or(request.Key, request.Prefix))
}

func (s scope) confineChanges(request *quirev1.ListChangesRequest) error {
	return s.checkKey("prefix", request.Prefix)
}

func (s scope) confineWrites(request *quirev1.ListWritesRequest) error {
	return s.checkKey("prefix", request.Prefix)
}

func (s scope) confineVersions(request *quirev1.ListVersionsRequest) error {
	for _, cursor := range request.Cursors {
		if err := s.checkKey("cursor key", cursor.GetKey()); err != nil {
			return err
		}
	}
	return s.checkKey("key", request.Key)
}

// resolveSnapshotParameter returns the version that the query parameter "snapshot" names for key, or 0 without one.
func (o *objectServer) resolveSnapshotParameter(ctx context.Context, key string, query url.Values) (keyspace.Version, error) {
	text := query.Get("snapshot")
	if version, err := strconv.ParseUint(text, 10, 64); !query.Has("snapshot") || err == nil && version > 0 {
		return version, nil
	}
	instant, err := time.Parse(time.RFC3339, text)
	if err != nil {
		return 0, errcode.New(errcode.InvalidArgument, `snapshot is %.40q; expected a version of at least 1, or an RFC 3339 time with "+" written as %%2B`, text)
	}
	response, err := o.resolveTime(ctx, &quirev1.ResolveTimeRequest{Key: key, TimeMs: uint64(max(instant.UnixMilli(), 0))})
	return response.GetVersion(), err
}
