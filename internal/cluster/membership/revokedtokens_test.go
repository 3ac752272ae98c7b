package membership

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func TestListRevokedTokens(t *testing.T) {
	accessKeyID := auth.GenerateAccessKeyID()
	tokens, recoveryGaps := []*topologypb.AccessToken{{AccessKeyId: accessKeyID}}, []*topologypb.VersionGap{{End: 100, MapEpoch: 6}}
	for name, test := range map[string]struct {
		own           *topologypb.ClusterMap
		otherGaps     []*topologypb.VersionGap
		creationEpoch uint64
		isRevoked     bool
	}{
		"revoked":                              {&topologypb.ClusterMap{Epoch: 9}, recoveryGaps, 5, true},
		"valid":                                {&topologypb.ClusterMap{Epoch: 9, AccessTokens: tokens}, recoveryGaps, 5, false},
		"created after the node's map":         {&topologypb.ClusterMap{Epoch: 4}, recoveryGaps, 5, false},
		"created after the other's recovery":   {&topologypb.ClusterMap{Epoch: 9, FormerTokens: tokens}, recoveryGaps, 7, false},
		"dropped by the node's recovery":       {&topologypb.ClusterMap{Epoch: 9, VersionGaps: recoveryGaps}, nil, 6, false},
		"revoked after a shared recovery":      {&topologypb.ClusterMap{Epoch: 9, VersionGaps: recoveryGaps}, recoveryGaps, 7, true},
		"of an earlier release, and revoked":   {&topologypb.ClusterMap{Epoch: 9, FormerTokens: tokens}, recoveryGaps, 0, true},
		"of an earlier release, and not known": {&topologypb.ClusterMap{Epoch: 9}, recoveryGaps, 0, false},
	} {
		other := &topologypb.ClusterMap{Epoch: 8, VersionGaps: test.otherGaps, AccessTokens: []*topologypb.AccessToken{{AccessKeyId: accessKeyID, CreationEpoch: test.creationEpoch}}}
		if isRevoked := slices.Contains(listRevokedTokens(test.own, other), accessKeyID); isRevoked != test.isRevoked {
			t.Errorf("%s: isRevoked is %t, expected %t", name, isRevoked, test.isRevoked)
		}
	}
}
