package api

import (
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const historyService = "quire.v1.HistoryService/"

// The methods of HistoryService.
var (
	SetRetention   = transport.NewMethod[quirev1.SetRetentionRequest, quirev1.SetRetentionResponse](historyService+"SetRetention", transport.LaneCommit)
	ListRetentions = transport.NewMethod[quirev1.ListRetentionsRequest, quirev1.ListRetentionsResponse](historyService+"ListRetentions", transport.LaneBulk)
	ResolveTime    = transport.NewMethod[quirev1.ResolveTimeRequest, quirev1.ResolveTimeResponse](historyService+"ResolveTime", transport.LaneBulk)
	ListVersions   = transport.NewMethod[quirev1.ListVersionsRequest, quirev1.ListVersionsResponse](historyService+"ListVersions", transport.LaneBulk)
	ScanVersions   = transport.NewMethod[quirev1.ScanVersionsRequest, quirev1.ScanVersionsResponse](historyService+"ScanVersions", transport.LaneBulk)
	ListChanges    = transport.NewMethod[quirev1.ListChangesRequest, quirev1.ListChangesResponse](historyService+"ListChanges", transport.LaneBulk)
	ExportHistory  = transport.NewMethod[quirev1.ExportHistoryRequest, quirev1.ExportHistoryResponse](historyService+"ExportHistory", transport.LaneBulk)
	ImportHistory  = transport.NewMethod[quirev1.ImportHistoryRequest, quirev1.ImportHistoryResponse](historyService+"ImportHistory", transport.LaneBulk)
	ListWrites     = transport.NewMethod[quirev1.ListWritesRequest, quirev1.ListWritesResponse](historyService+"ListWrites", transport.LaneBulk)
	PurgeHistory   = transport.NewMethod[quirev1.PurgeHistoryRequest, quirev1.PurgeHistoryResponse](historyService+"PurgeHistory", transport.LaneCommit)

	GetErasureStatus = transport.NewMethod[quirev1.GetErasureStatusRequest, quirev1.GetErasureStatusResponse](historyService+"GetErasureStatus", transport.LaneBulk)
	ListAdminActions = transport.NewMethod[quirev1.ListAdminActionsRequest, quirev1.ListAdminActionsResponse](historyService+"ListAdminActions", transport.LaneBulk)
)
