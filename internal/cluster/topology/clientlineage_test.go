package topology

import (
	"testing"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// newMapWithVoters returns a map with one voter for each character of diskIDs, and a restart mark at markEpoch unless that is 0.
func newMapWithVoters(epoch uint64, diskIDs string, markEpoch uint64, gapIDs ...uint64) *topologypb.ClusterMap {
	clusterMap := &topologypb.ClusterMap{ClusterId: "cluster", Epoch: epoch}
	for _, diskID := range diskIDs {
		clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{DiskId: string(diskID), IsVoter: true})
	}
	if markEpoch != 0 {
		clusterMap.RestartMarks = []*topologypb.RestartMark{{Id: markEpoch, Epoch: markEpoch}}
	}
	for _, id := range gapIDs {
		clusterMap.VersionGaps = append(clusterMap.VersionGaps, &topologypb.VersionGap{Id: id})
	}
	return clusterMap
}

func TestMayServeLineage(t *testing.T) {
	grown := newMapWithVoters(9, "abc", 0, 0)
	for name, test := range map[string]struct {
		own, seen  *topologypb.ClusterMap
		isAccepted bool
	}{
		"lag with the same voters":         {newMapWithVoters(8, "abc", 0, 0), grown, true},
		"later voters":                     {newMapWithVoters(12, "abd", 11, 0), grown, true},
		"another cluster":                  {&topologypb.ClusterMap{ClusterId: "other"}, grown, false},
		"image before its restart mark":    {newMapWithVoters(2, "a", 0, 0), grown, false},
		"image with a higher epoch":        {newMapWithVoters(20, "a", 3, 0), grown, false},
		"image that has grown too":         {newMapWithVoters(20, "axy", 3, 0), grown, false},
		"client of the image":              {grown, newMapWithVoters(20, "a", 3, 0), true},
		"image after a forced recovery":    {newMapWithVoters(4, "a", 3, 0, 7), grown, true},
		"history that a recovery replaced": {grown, newMapWithVoters(4, "a", 3, 0, 7), false},
	} {
		seen, err := DecodeClientLineage(EncodeClientLineage(test.seen))
		if err != nil {
			t.Fatal(err)
		}
		if isAccepted := MayServeLineage(test.own, seen); isAccepted != test.isAccepted {
			t.Errorf("%s: MayServeLineage returned %t, expected %t", name, isAccepted, test.isAccepted)
		}
	}
}

func FuzzDecodeClientLineage(f *testing.F) {
	own := newMapWithVoters(20, "a", 3, 0)
	f.Add("")
	f.Add("not base64")
	f.Add(EncodeClientLineage(newMapWithVoters(9, "abc", 5, 0)))
	f.Fuzz(func(t *testing.T, text string) {
		if seen, err := DecodeClientLineage(text); err == nil && MayServeLineage(own, seen) != (seen.Map.ClusterId == "") && seen.Map.ClusterId != own.ClusterId {
			t.Errorf("the lineage of cluster %q has the wrong result in cluster %q, which must accept it only if it is empty", seen.Map.ClusterId, own.ClusterId)
		}
	})
}
