package membership

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A forced recovery may drop the revocation of a token. So a node passes its revocations to the leader of any other
// history that it meets, before it adopts that history, rewinds or stops.

var revokeTokensMethod = transport.NewMethod[membershippb.RevokeTokensRequest, membershippb.Empty]("membership.RevokeTokens", transport.LaneRead)

// shareTokenRevocations returns nil once the history of otherMap, which the node at target follows, has no token that this node knows as revoked.
func (f *Fence) shareTokenRevocations(ctx context.Context, target transport.Target, otherMap *topologypb.ClusterMap) error {
	if len(otherMap.GetAccessTokens()) == 0 {
		return nil
	}
	// After a crash, only the voter's log may have an acknowledged revocation.
	proposedMap, err := f.member.config.ReadProposedMap()
	if err != nil {
		return err
	}
	ownMap := slices.MaxFunc(append(f.listOwnMaps(), proposedMap), func(a, b *topologypb.ClusterMap) int { return cmp.Compare(a.GetEpoch(), b.GetEpoch()) })
	request := &membershippb.RevokeTokensRequest{AccessKeyIds: listRevokedTokens(ownMap, otherMap)}
	if len(request.AccessKeyIds) == 0 {
		return nil
	}
	_, err = revokeTokensMethod.Call(ctx, f.member.config.Pool.GetPeer(target), request)
	return err
}

// listRevokedTokens returns the access key ids of the tokens of otherMap that the history of ownMap has created and
// revoked. It infers that from their absence, since a list of revoked ids would need a limit.
func listRevokedTokens(ownMap, otherMap *topologypb.ClusterMap) (accessKeyIDs []string) {
	if ownMap.ClusterId != otherMap.ClusterId {
		return nil
	}
	isValid, isFormerPrincipal := map[string]bool{}, map[string]bool{}
	for _, token := range ownMap.AccessTokens {
		isValid[token.AccessKeyId] = true
	}
	for _, token := range ownMap.FormerTokens {
		isFormerPrincipal[auth.GetPrincipalName(token.AccessKeyId)] = true
	}
	forkEpoch := min(ownMap.Epoch+1, findExclusiveGapEpoch(ownMap, otherMap), findExclusiveGapEpoch(otherMap, ownMap))
	for _, token := range otherMap.AccessTokens {
		wasCreated := token.CreationEpoch < forkEpoch
		if token.CreationEpoch == 0 {
			wasCreated = isFormerPrincipal[auth.GetPrincipalName(token.AccessKeyId)]
		}
		if wasCreated && !isValid[token.AccessKeyId] {
			accessKeyIDs = append(accessKeyIDs, token.AccessKeyId)
		}
	}
	return accessKeyIDs
}

// findExclusiveGapEpoch returns the map epoch of the first version gap of clusterMap that otherMap lacks, or the
// largest epoch. A recovered history creates no token before it has its gap.
func findExclusiveGapEpoch(clusterMap, otherMap *topologypb.ClusterMap) uint64 {
	for _, gap := range clusterMap.VersionGaps {
		if !slices.ContainsFunc(otherMap.VersionGaps, func(other *topologypb.VersionGap) bool { return other.End == gap.End }) {
			return gap.MapEpoch
		}
	}
	return math.MaxUint64
}

func (f *Fence) revokeTokens(ctx context.Context, request *membershippb.RevokeTokensRequest) (*membershippb.Empty, error) {
	if err := f.observer.RevokeTokens(ctx, request.AccessKeyIds); err != nil {
		return nil, err
	}
	f.env.Logger.Warn("repeated the token revocations of a node from another history", "access_key_ids", request.AccessKeyIds)
	return &membershippb.Empty{}, nil
}
