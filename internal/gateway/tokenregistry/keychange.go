package tokenregistry

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A token counts as revoked while the nodes run with another cluster key than the one that derived its secret. It stays
// in the map until the next token is created, so a restart with a wrong key can be undone.

const adoptionInterval = time.Second

var adoptKeyMethod = transport.NewMethod[topologypb.AccessToken, tokenregistrypb.TokenList]("tokenregistry.AdoptKey", transport.LaneRead)

func lacksFingerprint(token *topologypb.AccessToken) bool { return token.KeyFingerprint == 0 }

// listFingerprints identifies the accepted keys, the active one first.
func (r *Registry) listFingerprints() (fingerprints []uint64) {
	for _, key := range r.getSecrets().AccessTokens {
		fingerprints = append(fingerprints, key.GetFingerprint())
	}
	return fingerprints
}

// findSigningKey returns the key that derived the secret of token, or else the active one.
func (r *Registry) findSigningKey(token *topologypb.AccessToken) auth.SigningKey {
	keys := r.getSecrets().AccessTokens
	return keys[max(0, slices.IndexFunc(keys, func(key auth.SigningKey) bool { return key.GetFingerprint() == token.KeyFingerprint }))]
}

// verifySecret is VerifyTokenSecret for any accepted key, which it also returns.
func (r *Registry) verifySecret(secret string) (accessKeyID string, key auth.SigningKey, err error) {
	for _, key = range r.getSecrets().AccessTokens {
		if accessKeyID, err = key.VerifyTokenSecret(secret); err == nil {
			break
		}
	}
	return accessKeyID, key, err
}

// splitByKey returns the tokens that the keys with fingerprints may have derived, and the others.
func splitByKey(tokens []*topologypb.AccessToken, fingerprints ...uint64) (own, foreign []*topologypb.AccessToken) {
	for _, token := range tokens {
		if lacksFingerprint(token) || slices.Contains(fingerprints, token.KeyFingerprint) {
			own = append(own, token)
		} else {
			foreign = append(foreign, token)
		}
	}
	return own, foreign
}

func retireTokensOfOtherKeys(clusterMap *topologypb.ClusterMap, fingerprint uint64) {
	fingerprints := []uint64{clusterMap.ActiveKey, clusterMap.PreviousKey}
	if !slices.Contains(fingerprints, fingerprint) {
		fingerprints = []uint64{fingerprint}
	}
	own, foreign := splitByKey(clusterMap.AccessTokens, fingerprints...)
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
			return adoptKeyMethod.Call(ctx, peer, &topologypb.AccessToken{KeyFingerprint: r.listFingerprints()[0]})
		})
	}
}
