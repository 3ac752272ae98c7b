package membership

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func TestMayHaveDroppedCommits(t *testing.T) {
	retained := topology.CommitPosition{Term: 5, LogIndex: 40}
	for name, test := range map[string]struct {
		lastTerm, batchTerm, batchIndex uint64
		expected                        bool
	}{
		"no batch":                                {6, 0, 0, false},
		"the last retained entry":                 {5, 5, 40, false},
		"after the retained log":                  {5, 5, 41, true},
		"an uncommitted entry of an earlier term": {4, 4, 50, false},
		"before an entry of the retained term":    {5, 4, 30, false},
		"retained, before a later term":           {6, 5, 40, false},
		"a later term at a retained index":        {6, 6, 30, true},
		"committed by a later term":               {6, 4, 30, true},
	} {
		unapplied := UnappliedLog{LastTerm: test.lastTerm, LastBatch: topology.CommitPosition{Term: test.batchTerm, LogIndex: test.batchIndex}}
		if actual := unapplied.mayHaveDroppedCommits(retained); actual != test.expected {
			t.Errorf("%s: got %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestListRevocationsSkipsRejectedMaps(t *testing.T) {
	buildMap := func(epoch uint64, accessKeyIDs ...string) *topologypb.ClusterMap {
		clusterMap := &topologypb.ClusterMap{Epoch: epoch}
		for _, id := range accessKeyIDs {
			clusterMap.AccessTokens = append(clusterMap.AccessTokens, &topologypb.AccessToken{AccessKeyId: id})
		}
		return clusterMap
	}
	unapplied := UnappliedLog{Maps: []*topologypb.ClusterMap{buildMap(7, "a", "b"), buildMap(8, "a", "b", "c"), buildMap(8), buildMap(9, "b", "c"), buildMap(10, "b")}}
	if actual, expected := unapplied.listRevocations(), []string{"a", "c"}; !slices.Equal(actual, expected) {
		t.Errorf("got the access key ids %q, expected %q", actual, expected)
	}
}
