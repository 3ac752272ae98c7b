package tokenregistry

import (
	"context"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestTokenOfAnEarlierReleaseBelongsToTheFirstKey(t *testing.T) {
	const firstFingerprint, secondFingerprint = 1, 3
	clusterMap := &topologypb.ClusterMap{AccessTokens: []*topologypb.AccessToken{{AccessKeyId: "old"}}}
	leader := Leader{ChangeMap: func(_ context.Context, change func(*topologypb.ClusterMap) (*topologypb.ClusterMap, error)) (_ *topologypb.ClusterMap, err error) {
		clusterMap, err = change(clusterMap)
		return clusterMap, err
	}}
	if own, _ := splitByKey(clusterMap.AccessTokens, firstFingerprint); len(own) != 1 {
		t.Fatal("the token is invalid before its adoption")
	}
	for _, fingerprint := range []uint64{firstFingerprint, secondFingerprint} {
		if _, err := leader.adoptKey(t.Context(), &topologypb.AccessToken{KeyFingerprint: fingerprint}); err != nil {
			t.Fatal(err)
		}
		if own, _ := splitByKey(clusterMap.AccessTokens, fingerprint); (len(own) == 1) != (fingerprint == firstFingerprint) {
			t.Errorf("the key with fingerprint %d has %d tokens", fingerprint, len(own))
		}
	}
}
