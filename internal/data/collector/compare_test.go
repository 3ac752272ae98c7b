package collector

import (
	"testing"

	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

func TestOnlyAReplicaWithFewerKeysThanTwoEqualOnesIsCopiedAgain(t *testing.T) {
	// Each shard has a key count and a hash sum for each of the nodes 1 and up.
	for name, c := range map[string]struct {
		shards         [][][2]uint64
		expectsProblem bool
		expectedNodeID uint64
	}{
		"equal":                        {shards: [][][2]uint64{{{5, 1}, {5, 1}, {5, 1}}}},
		"one lacks keys":               {[][][2]uint64{{{2, 7}, {5, 1}, {5, 1}}, {{3, 1}, {3, 1}, {3, 1}}}, true, 1},
		"two lack keys":                {[][][2]uint64{{{2, 7}, {2, 7}, {5, 1}}}, true, 0},
		"other versions":               {[][][2]uint64{{{5, 7}, {5, 1}, {5, 1}}}, true, 0},
		"two replicas":                 {[][][2]uint64{{{2, 7}, {5, 1}}}, true, 0},
		"all differ":                   {[][][2]uint64{{{2, 7}, {5, 2}, {5, 1}}}, true, 0},
		"most keys of another shard":   {[][][2]uint64{{{2, 7}, {5, 1}, {5, 1}}, {{4, 2}, {3, 1}, {3, 1}}}, true, 0},
		"only digest of another shard": {[][][2]uint64{{{2, 7}, {5, 1}, {5, 1}}, {{4, 2}}}, true, 0},
	} {
		tasks, digests := []*collectorpb.MarkTask{{NodeId: 1}, {NodeId: 2}, {NodeId: 3}}, shardDigests{}
		for shardID, replicas := range c.shards {
			for index, values := range replicas {
				response := &collectorpb.MarkResponse{Digests: []*collectorpb.KeyDigest{{KeyCount: values[0], HashSum: values[1]}}}
				digests.addResponse(tasks[index], comparedParts{shardIDs: []uint64{uint64(shardID)}}, response)
			}
		}
		if problem, lacking := digests.compareReplicas(); (problem != "") != c.expectsProblem || lacking.GetNodeId() != c.expectedNodeID {
			t.Errorf("%s: got the problem %q and node %d, expected %t and %d", name, problem, lacking.GetNodeId(), c.expectsProblem, c.expectedNodeID)
		}
	}
}
