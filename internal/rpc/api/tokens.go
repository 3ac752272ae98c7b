package api

import (
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const tokenService = "quire.v1.TokenService/"

// The methods of TokenService.
var (
	CreateToken   = transport.NewMethod[quirev1.CreateTokenRequest, quirev1.CreateTokenResponse](tokenService+"CreateToken", transport.LaneRead)
	ListTokens    = transport.NewMethod[quirev1.ListTokensRequest, quirev1.ListTokensResponse](tokenService+"ListTokens", transport.LaneRead)
	LookupToken   = transport.NewMethod[quirev1.LookupTokenRequest, quirev1.LookupTokenResponse](tokenService+"LookupToken", transport.LaneRead)
	RevokeToken   = transport.NewMethod[quirev1.RevokeTokenRequest, quirev1.RevokeTokenResponse](tokenService+"RevokeToken", transport.LaneRead)
	ConfirmTokens = transport.NewMethod[quirev1.ConfirmTokensRequest, quirev1.ConfirmTokensResponse](tokenService+"ConfirmTokens", transport.LaneRead)
)
