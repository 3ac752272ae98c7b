package collector

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

func TestMarkingFollowsAStripeThatMovesDuringTheScan(t *testing.T) {
	for _, isMoved := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			buildMap := func(epoch, upperShardID uint64) *topologypb.ClusterMap {
				clusterMap := &topologypb.ClusterMap{
					Epoch: epoch, Nodes: []*topologypb.Node{{Id: 1}, {Id: 2}}, Shards: []*topologypb.Shard{{Id: 1, Replicas: []uint64{1}}, {Id: 2, Replicas: []uint64{2}}},
				}
				topology.SetStripes(clusterMap, stripe.Table{{End: "m", ShardID: 1}, {End: keyspace.MaxBound, ShardID: upperShardID}})
				return clusterMap
			}
			cluster, upper := environmenttest.NewCluster(t, buildMap(1, 1)), keyspace.RangeSet{{Start: "m", End: keyspace.MaxBound}}
			markMethod.Handle(cluster.Environments[1].Server, func(context.Context, *collectorpb.MarkRequest) (*collectorpb.MarkResponse, error) {
				if isMoved {
					cluster.SetMap(buildMap(2, 2))
				}
				return &collectorpb.MarkResponse{MissedRanges: topology.EncodeRangeSet(upper)}, nil
			})
			var rescanned keyspace.RangeSet
			markMethod.Handle(cluster.Environments[2].Server, func(_ context.Context, request *collectorpb.MarkRequest) (*collectorpb.MarkResponse, error) {
				rescanned = topology.DecodeRangeSet(request.Ranges)
				return &collectorpb.MarkResponse{}, nil
			})
			c := &cycle{Collector: &Collector{config: Config{Environment: cluster.Environments[1]}}, marks: &topologypb.Watermarks{}}
			if err := c.markShards(t.Context()); (err == nil) != isMoved || rescanned.IsEqual(upper) != isMoved {
				t.Errorf("with isMoved %t, node 2 scanned %v and the error is %v", isMoved, rescanned, err)
			}
		})
	}
}

func TestMarkingFailsWithTheScanOfOneReplica(t *testing.T) {
	for failingCount := range uint64(3) {
		synctest.Test(t, func(t *testing.T) {
			clusterMap := &topologypb.ClusterMap{
				Epoch: 1, Nodes: []*topologypb.Node{{Id: 1}, {Id: 2}, {Id: 3}}, Shards: []*topologypb.Shard{{Id: 1, Replicas: []uint64{1, 2, 3}}},
			}
			topology.SetStripes(clusterMap, stripe.Table{{End: keyspace.MaxBound, ShardID: 1}})
			cluster := environmenttest.NewCluster(t, clusterMap)
			for id, env := range cluster.Environments {
				markMethod.Handle(env.Server, func(context.Context, *collectorpb.MarkRequest) (*collectorpb.MarkResponse, error) {
					if id <= failingCount {
						return nil, errcode.New(errcode.Unavailable, "injected failure")
					}
					return &collectorpb.MarkResponse{}, nil
				})
			}
			c := &cycle{Collector: &Collector{config: Config{Environment: cluster.Environments[1]}}, marks: &topologypb.Watermarks{}}
			if err := c.markShards(t.Context()); (err != nil) != (failingCount == 2) || len(c.markTasks) != int(3-failingCount) {
				t.Errorf("with %d failing replicas, %d have marks and the error is %v", failingCount, len(c.markTasks), err)
			}
		})
	}
}
