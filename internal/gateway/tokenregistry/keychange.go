package tokenregistry

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A token counts as revoked while the nodes run with another cluster key than the one that derived its secret. It stays
// in the map until the next token is created, so a restart with a wrong key can be undone.

const adoptionInterval = time.Second

var adoptKeyMethod = transport.NewMethod[topologypb.AccessToken, tokenregistrypb.TokenList]("tokenregistry.AdoptKey", transport.LaneRead)

func lacksFingerprint(token *topologypb.AccessToken) bool { return token.KeyFingerprint == 0 }

// splitByKey returns the tokens that the key with fingerprint may have derived, and the others.
func splitByKey(tokens []*topologypb.AccessToken, fingerprint uint64) (own, foreign []*topologypb.AccessToken) {
	for _, token := range tokens {
		if lacksFingerprint(token) || token.KeyFingerprint == fingerprint {
			own = append(own, token)
		} else {
			foreign = append(foreign, token)
		}
	}
	return own, foreign
}

func retireTokensOfOtherKeys(clusterMap *topologypb.ClusterMap, fingerprint uint64) {
	own, foreign := splitByKey(clusterMap.AccessTokens, fingerprint)
	clusterMap.AccessTokens = own
	addFormerTokens(clusterMap, foreign...)
}

// adoptKey gives the fingerprint of request to the tokens that lack one.
func (l Leader) adoptKey(ctx context.Context, request *topologypb.AccessToken) (*tokenregistrypb.TokenList, error) {
	_, err := l.ChangeMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		if !slices.ContainsFunc(current.AccessTokens, lacksFingerprint) {
			return current, nil
		}
		next := current.CloneVT()
		next.Epoch++
		for _, token := range next.AccessTokens {
			if lacksFingerprint(token) {
				token.KeyFingerprint = request.KeyFingerprint
			}
		}
		return next, nil
	})
	return &tokenregistrypb.TokenList{}, err
}

// adoptOldTokens attributes the tokens of earlier releases to this node's key, once that has verified the secret of one.
// Its next run repeats a failed call.
func (r *Registry) adoptOldTokens(ctx context.Context) {
	if r.hasVerifiedOldToken.Load() && slices.ContainsFunc(r.table.Load().tokens, lacksFingerprint) {
		_, _ = sequencer.CallLeader(ctx, r.leader, true, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
			return adoptKeyMethod.Call(ctx, peer, &topologypb.AccessToken{KeyFingerprint: r.signingKey.GetFingerprint()})
		})
	}
}
