package topology

import (
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func drawMap(t *rapid.T) *topologypb.ClusterMap {
	drawIDs := func() []uint64 { return rapid.SliceOfN(rapid.Uint64Range(1, 12), 0, 12).Draw(t, "ids") }
	drawValue := func() uint64 { return rapid.Uint64Range(0, 1).Draw(t, "value") }
	clusterMap := &topologypb.ClusterMap{Epoch: drawValue()}
	for _, id := range drawIDs() {
		clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: id, IsVoter: drawValue() == 1})
	}
	for _, id := range drawIDs() {
		clusterMap.Shards = append(clusterMap.Shards, &topologypb.Shard{Id: id, MoveEpoch: drawValue()})
	}
	for _, id := range drawIDs() {
		clusterMap.BlobGroups = append(clusterMap.BlobGroups, &topologypb.BlobGroup{Id: id, Epoch: drawValue()})
	}
	for _, id := range drawIDs() {
		clusterMap.IndexPartitions = append(clusterMap.IndexPartitions, &topologypb.IndexPartition{Id: id, Builder: drawValue()})
	}
	return clusterMap
}

func TestMapEditsRestoreAnyMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		base, next := drawMap(t), drawMap(t)
		difference, edits := DiffMaps(base, next)
		if restored, err := ApplyMapEdits(base, difference, edits); err != nil || !proto.Equal(restored, next) {
			t.Fatalf("got %v and error %v, expected %v", restored, err, next)
		}
	})
}

func TestMapEditsGrowWithTheChangeOnly(t *testing.T) {
	base := &topologypb.ClusterMap{}
	for id := range uint64(6000) {
		base.Shards = append(base.Shards, &topologypb.Shard{Id: id, Replicas: []uint64{1, 2, 3}})
	}
	next := base.CloneVT()
	next.Shards[3000].Joining = []uint64{4}
	if difference, edits := DiffMaps(base, next); difference.SizeVT()+edits.SizeVT() > 64 {
		t.Errorf("one changed shard gives %v and %v, expected at most 64 bytes", difference, edits)
	}
}

func FuzzApplyMapEdits(f *testing.F) {
	base := &topologypb.ClusterMap{Shards: []*topologypb.Shard{{Id: 1}, {Id: 2}}}
	difference, edits := DiffMaps(base, &topologypb.ClusterMap{Shards: []*topologypb.Shard{{Id: 3}, {Id: 2}}})
	seed, _ := edits.MarshalVT()
	f.Add(seed)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		edits := &topologypb.MapEdits{}
		if edits.UnmarshalVT(encoded) != nil {
			return
		}
		if next, err := ApplyMapEdits(base, difference, edits); err == nil && len(next.Shards) > 3 {
			t.Errorf("edits %v made %d shards from 3", edits, len(next.Shards))
		}
	})
}
