package tokenregistry

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// A token counts as revoked while the nodes run with another cluster key than the one that derived its secret. It stays
// in the table until the next token is created, so a restart with a wrong key can be undone. The leader suspends it meanwhile.

const adoptionInterval = time.Second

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

// hasAcceptedKey reports whether one of the node's keys may have derived the secret of token.
func hasAcceptedKey(token *topologypb.AccessToken, fingerprints []uint64) bool {
	return lacksFingerprint(token) || slices.Contains(fingerprints, token.KeyFingerprint)
}

// adoptOldTokens attributes the tokens of earlier releases to this node's key, once that has verified the secret of one.
// Its next run repeats a failed call.
func (r *Registry) adoptOldTokens(ctx context.Context) {
	if r.hasVerifiedOldToken.Load() {
		change := &topologypb.TokenChange{Kind: &topologypb.TokenChange_AdoptedFingerprint{AdoptedFingerprint: r.listFingerprints()[0]}}
		r.hasVerifiedOldToken.Store(sendChange(ctx, r.leader, true, change) != nil)
	}
}
