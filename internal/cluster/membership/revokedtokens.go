package membership

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A forced recovery may drop the revocation of a token. So a node passes its revocations to the leader of any other
// history that it meets, before it adopts that history, rewinds or stops. If it adopts a history without a leader, it stores them.

var revokeTokensMethod = transport.NewMethod[membershippb.RevokeTokensRequest, membershippb.Empty]("membership.RevokeTokens", transport.LaneRead)

// maxRevocationCount limits one RevokeTokensRequest.
const maxRevocationCount = 2000

// sharedRevocation names a token that has been revoked in the history with the given sumRecoveryIDs.
type sharedRevocation struct {
	recoveryDigest uint64
	accessKeyID    string
}

// listKnownRevocations returns the distinct access key ids that the node has seen revoked.
func (f *Fence) listKnownRevocations(unapplied UnappliedLog) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(unapplied.listRevocations(), f.observer.ListRevocations()))))
}

// shareTokenRevocations returns nil once the history of answer, which the node at target follows, has no token that this node knows as revoked.
func (f *Fence) shareTokenRevocations(ctx context.Context, target transport.Target, answer *membershippb.Recoveries) error {
	ownMap := slices.MaxFunc(f.listOwnMaps(), func(a, b *topologypb.ClusterMap) int { return cmp.Compare(a.GetEpoch(), b.GetEpoch()) })
	// Only a confirmed answer has a map.
	if answer.Map.GetClusterId() != ownMap.ClusterId {
		return nil
	}
	// After a crash, only the voter's log may have an acknowledged revocation.
	unapplied, err := f.member.config.ReadUnappliedLog()
	if err != nil {
		return err
	}
	accessKeyIDs := slices.Concat(f.listKnownRevocations(unapplied), f.member.getIdentity().PendingRevocations)
	if tokentable.HasMapTokens(ownMap) {
		otherMap := answer.Map.CloneVT()
		otherMap.AccessTokens = append(otherMap.AccessTokens, answer.MigratedTokens...)
		accessKeyIDs = append(accessKeyIDs, listRevokedTokens(ownMap, otherMap)...)
	}
	// A long list may need several exchanges, so each continues the previous one.
	accessKeyIDs = slices.DeleteFunc(accessKeyIDs, func(id string) bool {
		_, isShared := f.sharedRevocations.Load(sharedRevocation{sumRecoveryIDs(answer), id})
		return isShared
	})
	for page := range slices.Chunk(accessKeyIDs, maxRevocationCount) {
		if _, err := revokeTokensMethod.Call(ctx, f.member.config.Pool.GetPeer(target), &membershippb.RevokeTokensRequest{AccessKeyIds: page}); err != nil {
			return err
		}
		for _, id := range page {
			f.sharedRevocations.Store(sharedRevocation{sumRecoveryIDs(answer), id}, true)
		}
	}
	return nil
}

// commitPendingRevocations passes Identity.PendingRevocations to the leader. After a failure, the next call retries.
func (f *Fence) commitPendingRevocations(ctx context.Context) {
	accessKeyIDs := f.member.getIdentity().PendingRevocations
	if len(accessKeyIDs) == 0 {
		return
	}
	accessKeyIDs = accessKeyIDs[:min(len(accessKeyIDs), maxRevocationCount)]
	ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
	defer cancel()
	if _, err := f.revokeTokens(ctx, &membershippb.RevokeTokensRequest{AccessKeyIds: accessKeyIDs}); err == nil {
		// A concurrent adoption only appends.
		_ = f.member.updateIdentity(func(next *membershippb.Identity) {
			next.PendingRevocations = next.PendingRevocations[len(accessKeyIDs):]
		})
	}
}

// listRevokedTokens returns the access key ids of the tokens of otherMap that the history of ownMap has created and
// revoked. ownMap is of a release before 0.5.0, and shows that only by their absence.
func listRevokedTokens(ownMap, otherMap *topologypb.ClusterMap) (accessKeyIDs []string) {
	if ownMap.ClusterId != otherMap.ClusterId {
		return nil
	}
	isValid, isFormerPrincipal := getAccessKeySet(ownMap), map[string]bool{}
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

func getAccessKeySet(clusterMap *topologypb.ClusterMap) map[string]bool {
	isValid := map[string]bool{}
	for _, token := range clusterMap.AccessTokens {
		isValid[token.AccessKeyId] = true
	}
	return isValid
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
	f.env.Logger.Warn("repeated the token revocations of a node from another history", "token_count", len(request.AccessKeyIds))
	return &membershippb.Empty{}, nil
}
