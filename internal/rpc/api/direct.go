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
	ReadApplied     = transport.NewMethod[quirev1.ReadRequest, quirev1.ReadResponse](directService+"ReadApplied", transport.LaneRead)
)

// GetSoleKey returns the key or prefix of a request with exactly one get or listing.
func GetSoleKey(request *quirev1.ReadRequest) (key string, isSole bool) {
	switch {
	case len(request.Gets)+len(request.Lists) != 1:
		return "", false
	case len(request.Gets) == 1:
		return request.Gets[0].GetKey(), true
	}
	return request.Lists[0].GetPrefix(), true
}
