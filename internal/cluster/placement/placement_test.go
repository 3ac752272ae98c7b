package placement

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

func newNodes(count int) []*topologypb.Node {
	nodes := make([]*topologypb.Node, count)
	for index := range nodes {
		name := fmt.Sprint("node", index)
		nodes[index] = &topologypb.Node{Address: name, Host: name, DiskId: name, Zone: fmt.Sprint("zone", index%3)}
	}
	return nodes
}

func newMap(t *testing.T, nodeCount int, faultTolerance *uint32) *topologypb.ClusterMap {
	t.Helper()
	clusterMap, err := NewInitialMap("test", newNodes(nodeCount), faultTolerance, topology.NewDefaultSettings())
	if err != nil {
		t.Fatal(err)
	}
	return clusterMap
}

func TestSmallClusterSurvivesAnyMinority(t *testing.T) {
	for nodeCount := 1; nodeCount <= MaxSmallClusterNodes; nodeCount++ {
		clusterMap := newMap(t, nodeCount, nil)
		for destroyed := range uint(1) << nodeCount {
			if 2*bits.OnesCount(destroyed) >= nodeCount {
				continue
			}
			countSurvivors := func(ids []topology.NodeID) int {
				return len(slices.DeleteFunc(slices.Clone(ids), func(id topology.NodeID) bool { return destroyed>>(id-1)&1 == 1 }))
			}
			hasWritableGroup, hasLoss := false, false
			for _, group := range clusterMap.BlobGroups {
				hasWritableGroup = hasWritableGroup || countSurvivors(group.Members) >= int(group.WriteQuorum)
				hasLoss = hasLoss || len(group.Members)-countSurvivors(group.Members) >= int(group.WriteQuorum)
			}
			for _, shard := range clusterMap.Shards {
				hasLoss = hasLoss || countSurvivors(shard.Replicas) == 0
			}
			voters := topology.NewMap(clusterMap).GetVoterIDs()
			if !hasWritableGroup || hasLoss || 2*countSurvivors(voters) <= len(voters) {
				t.Fatalf("%d nodes do not survive the destruction of set %b", nodeCount, destroyed)
			}
		}
	}
}

func TestLargeClusterSpreadsOverZonesAndSeparatesVoters(t *testing.T) {
	if _, err := NewInitialMap("test", newNodes(10), nil, topology.NewDefaultSettings()); !errcode.Has(err, errcode.InvalidArgument) {
		t.Errorf("10 nodes without a fault tolerance returned %v", err)
	}
	clusterMap := topology.NewMap(newMap(t, 300, new(uint32(2))))
	checkMembers := func(ids []topology.NodeID) {
		zones := map[string]bool{}
		for _, id := range ids {
			zones[clusterMap.FindNode(id).Zone] = true
			if clusterMap.FindNode(id).IsVoter {
				t.Fatalf("voter %d holds data", id)
			}
		}
		if len(ids) != 3 || len(zones) != 3 {
			t.Fatalf("members %v are in zones %v", ids, zones)
		}
	}
	end := ""
	for shard, shardRange := range clusterMap.SplitRange(keyspace.FullRange) {
		checkMembers(shard.Replicas)
		if shardRange.Start != end || shardRange.IsEmpty() {
			t.Fatalf("shard %v does not follow bound %q", shardRange, end)
		}
		end = shardRange.End
	}
	for _, group := range clusterMap.BlobGroups {
		if group.AvoidedZone == "" && !group.IsForBundles {
			checkMembers(group.Members)
		}
	}
	if end != keyspace.MaxBound || len(clusterMap.GetVoterIDs()) != 5 {
		t.Fatalf("the shards end at %q and the voters are %v", end, clusterMap.GetVoterIDs())
	}
}

func TestFeedFloorWaitsForAWriteQuorum(t *testing.T) {
	clusterMap := newMap(t, 3, nil)
	const version = 5 * maxLagVersions
	for _, test := range []struct {
		durableVersions [3]keyspace.Version
		expected        keyspace.Version
	}{
		{[3]keyspace.Version{version, version - 1, version - 2}, version - 2},
		{[3]keyspace.Version{version, version, 100}, version - maxLagVersions},
		{[3]keyspace.Version{version, 200, 100}, 200},
		{[3]keyspace.Version{version, version, 1}, version},
		{[3]keyspace.Version{version, 1, 1}, 10},
	} {
		health := Health{}
		for index, durable := range test.durableVersions {
			health[uint64(index+1)] = NodeHealth{
				IsUp: true, Report: &topologypb.NodeReport{DurableVersion: durable}, HeldRanges: keyspace.NewRangeSet(keyspace.FullRange),
			}
		}
		if floor := ComputeFeedFloor(Input{Map: clusterMap, Watermarks: &topologypb.Watermarks{Version: version, FeedFloor: 10}, Health: health}); floor != test.expected {
			t.Errorf("durable versions %v give floor %d, expected %d", test.durableVersions, floor, test.expected)
		}
	}
}
