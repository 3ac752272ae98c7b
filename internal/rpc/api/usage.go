package api

import (
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const usageService = "quire.v1.UsageService/"

// The methods of UsageService.
var (
	GetUsage   = transport.NewMethod[quirev1.GetUsageRequest, quirev1.GetUsageResponse](usageService+"GetUsage", transport.LaneBulk)
	ListUsage  = transport.NewMethod[quirev1.ListUsageRequest, quirev1.ListUsageResponse](usageService+"ListUsage", transport.LaneBulk)
	SetQuota   = transport.NewMethod[quirev1.SetQuotaRequest, quirev1.SetQuotaResponse](usageService+"SetQuota", transport.LaneCommit)
	ListQuotas = transport.NewMethod[quirev1.ListQuotasRequest, quirev1.ListQuotasResponse](usageService+"ListQuotas", transport.LaneBulk)
)
