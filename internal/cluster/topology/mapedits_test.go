package topology

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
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

func TestMapEditsGrowWithTheChangedStripesOnly(t *testing.T) {
	var table stripe.Table
	for index := range 2000 {
		table = append(table, stripe.Stripe{End: fmt.Sprintf("tenant/%06d/", index), ShardID: uint64(index % 100)})
	}
	table = append(table, stripe.Stripe{End: keyspace.MaxBound})
	base := &topologypb.ClusterMap{}
	SetStripes(base, table)
	rapid.Check(t, func(t *rapid.T) {
		changed, next := slices.Clone(table), &topologypb.ClusterMap{}
		indexes := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.IntRange(0, 1999), 0, 100, rapid.ID).Draw(t, "indexes")))
		for _, index := range slices.Backward(indexes) {
			switch rapid.IntRange(0, 2).Draw(t, "change") {
			case 0:
				changed = slices.Delete(changed, index, index+1)
			case 1:
				changed = slices.Insert(changed, index+1, stripe.Stripe{End: changed[index].End + "a/"})
			default:
				changed[index].ShardID++
			}
		}
		SetStripes(next, changed)
		difference, edits := DiffMaps(base, next)
		if restored, err := ApplyMapEdits(base, difference, edits); err != nil || !proto.Equal(restored, next) {
			t.Fatalf("the restored map differs, with error %v", err)
		}
		if byteCount, maxBytes := difference.SizeVT()+edits.SizeVT(), 32+48*len(indexes); byteCount > maxBytes {
			t.Fatalf("%d changed stripes take %d bytes, expected at most %d", len(indexes), byteCount, maxBytes)
		}
	})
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
