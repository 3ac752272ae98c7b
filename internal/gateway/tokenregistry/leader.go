package tokenregistry

import (
	"context"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// MaxTokenCount bounds the tokens' share of the cluster map, which every map change copies.
const MaxTokenCount = 1000

var (
	fetchMethod  = transport.NewMethod[tokenregistrypb.FetchRequest, tokenregistrypb.FetchResponse]("tokenregistry.Fetch", transport.LaneCommit)
	addMethod    = transport.NewMethod[tokenregistrypb.AddRequest, topologypb.AccessToken]("tokenregistry.Add", transport.LaneRead)
	removeMethod = transport.NewMethod[tokenregistrypb.RemoveRequest, tokenregistrypb.RemoveResponse]("tokenregistry.Remove", transport.LaneRead)
)

// Leader is a voter's side of the registry. Its functions fail unless the voter leads.
type Leader struct {
	// ReadIndex returns once GetMap reflects every change that was committed before the call.
	ReadIndex func(context.Context) error
	GetMap    func() *topologypb.ClusterMap
	// ChangeMap commits the map that change derives from the current one, unless that is its argument.
	ChangeMap func(ctx context.Context, change func(*topologypb.ClusterMap) (*topologypb.ClusterMap, error)) (*topologypb.ClusterMap, error)
}

// Serve registers the leader's calls.
func (l Leader) Serve(server *transport.Server) {
	fetchMethod.Handle(server, l.fetchTokens)
	addMethod.Handle(server, l.addToken)
	removeMethod.Handle(server, l.removeTokens)
	adoptKeyMethod.Handle(server, l.adoptKey)
	markOwnerMethod.Handle(server, l.markOwner)
	listOwnersMethod.Handle(server, l.listOwners)
	importOwnersMethod.Handle(server, l.importOwners)
}

func (l Leader) fetchTokens(ctx context.Context, request *tokenregistrypb.FetchRequest) (*tokenregistrypb.FetchResponse, error) {
	if err := l.ReadIndex(ctx); err != nil {
		return nil, err
	}
	clusterMap := l.GetMap()
	response := &tokenregistrypb.FetchResponse{Epoch: clusterMap.Epoch}
	if clusterMap.Epoch > request.KnownEpoch {
		response.Tokens = clusterMap.AccessTokens
	}
	return response, nil
}

// addToken chooses the access key id, so a request that is delayed past the revocation of its token
// cannot make that token's secret valid again.
func (l Leader) addToken(ctx context.Context, addition *tokenregistrypb.AddRequest) (*topologypb.AccessToken, error) {
	request := addition.Token
	token, replacedName := request.CloneVT(), auth.GetPrincipalName(request.AccessKeyId)
	_, err := l.ChangeMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		token.IsSeparate = addition.IsSeparate || isSeparatePrincipal(current, replacedName)
		for _, existing := range current.AccessTokens {
			if existing.RequestId != token.RequestId {
				continue
			}
			token.AccessKeyId, token.HasNoChosenIds, token.CreationEpoch = existing.AccessKeyId, existing.HasNoChosenIds, existing.CreationEpoch
			if existing.KeyFingerprint == current.PreviousKey {
				token.KeyFingerprint = existing.KeyFingerprint
			}
			if !proto.Equal(token, existing) || !strings.HasPrefix(existing.AccessKeyId, replacedName) {
				return nil, errcode.New(errcode.AlreadyExists, "request_id %q created token %s with other parameters", token.RequestId, existing.AccessKeyId)
			}
			return current, nil
		}
		if slices.Contains(current.RetiredKeys, token.KeyFingerprint) {
			return nil, errcode.New(errcode.Unavailable, "the cluster key was retired during the request")
		}
		next := current.CloneVT()
		next.Epoch++
		retireTokensOfOtherKeys(next, token.KeyFingerprint)
		if len(next.AccessTokens) >= MaxTokenCount {
			return nil, errcode.New(errcode.TooLarge, "the cluster has reached its limit of %d tokens; revoke one first", MaxTokenCount)
		}
		if err := checkSuccession(next, request, addition.IsSeparate); err != nil {
			return nil, err
		}
		token.HasNoChosenIds, token.CreationEpoch = true, next.Epoch
		if token.AccessKeyId = auth.GenerateAccessKeyID(); replacedName != "" {
			token.AccessKeyId = auth.GenerateReplacementID(request.AccessKeyId)
		}
		next.AccessTokens = append(next.AccessTokens, token)
		return next, nil
	})
	return token, err
}

// findToken returns the index of a valid token, or -1.
func findToken(clusterMap *topologypb.ClusterMap, accessKeyID string) int {
	return slices.IndexFunc(clusterMap.AccessTokens, func(token *topologypb.AccessToken) bool { return token.AccessKeyId == accessKeyID })
}
