package api

import (
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const directService = "quire.v1.DirectReadService/"

// The methods of DirectReadService.
var (
	LocateShards    = transport.NewMethod[quirev1.LocateShardsRequest, quirev1.LocateShardsResponse](directService+"LocateShards", transport.LaneBulk)
	ResolveVersions = transport.NewMethod[quirev1.ResolveVersionsRequest, quirev1.ResolveVersionsResponse](directService+"ResolveVersions", transport.LaneCommit)
)
