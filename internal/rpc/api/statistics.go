package api

import (
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// GetStatistics is the method of StatisticsService.
var GetStatistics = transport.NewMethod[quirev1.GetStatisticsRequest, quirev1.GetStatisticsResponse]("quire.v1.StatisticsService/GetStatistics", transport.LaneRead)
