package tokenregistry

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// RevokeTokens removes the valid ones of accessKeyIDs from the cluster map, in one change.
func RevokeTokens(ctx context.Context, leader *sequencer.Client, accessKeyIDs []string) error {
	_, err := sequencer.CallLeader(ctx, leader, true, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.RemoveResponse, error) {
		return removeMethod.Call(ctx, peer, &tokenregistrypb.RemoveRequest{AccessKeyIds: accessKeyIDs})
	})
	return err
}

func (l Leader) removeTokens(ctx context.Context, request *tokenregistrypb.RemoveRequest) (*tokenregistrypb.RemoveResponse, error) {
	response := &tokenregistrypb.RemoveResponse{}
	_, err := l.ChangeMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		next := current.CloneVT()
		next.Epoch++
		for _, accessKeyID := range request.AccessKeyIds {
			if index := findToken(next, accessKeyID); index >= 0 {
				addFormerTokens(next, next.AccessTokens[index])
				next.AccessTokens = slices.Delete(next.AccessTokens, index, index+1)
			}
		}
		if response.WasPresent = len(next.AccessTokens) < len(current.AccessTokens); !response.WasPresent {
			return current, nil
		}
		return next, nil
	})
	return response, err
}
