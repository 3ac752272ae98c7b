package gateway

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// BenchmarkPackLocations times the refresh of a client that knows the stripes, in a cluster of 1,000 nodes.
func BenchmarkPackLocations(b *testing.B) {
	const nodeCount, shardCount, stripeCount = 1000, 4000, 160_000
	message, table := &topologypb.ClusterMap{}, stripe.Table{}
	var zoneIDs []topology.NodeID
	for id := uint64(1); id <= nodeCount; id++ {
		if message.Nodes = append(message.Nodes, &topologypb.Node{Id: id, Address: fmt.Sprint("node-", id), IsStorage: true}); id%3 == 0 {
			zoneIDs = append(zoneIDs, id)
		}
	}
	for id := range uint64(shardCount) {
		message.Shards = append(message.Shards, &topologypb.Shard{Id: id + 1, Replicas: []uint64{id%nodeCount + 1, (id+1)%nodeCount + 1, (id+2)%nodeCount + 1}})
	}
	for index := range uint64(stripeCount) {
		table = append(table, stripe.Stripe{End: fmt.Sprintf("tenant/projects/%09d/", index), ShardID: index%shardCount + 1})
	}
	table[stripeCount-1].End = keyspace.MaxBound
	topology.SetStripes(message, table)
	clusterMap, request := topology.NewMap(message), &quirev1.LocateShardsRequest{IsPacked: true}
	for _, segment := range clusterMap.PackStripes("").Segments {
		request.KnownSegmentIds = append(request.KnownSegmentIds, segment.Id)
	}
	for name, downIDs := range map[string][]topology.NodeID{"healthy": nil, "zone_down": zoneIDs} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				packLocations(&topology.State{Map: clusterMap, DownNodes: downIDs}, request)
			}
		})
	}
}
