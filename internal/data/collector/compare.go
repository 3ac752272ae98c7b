package collector

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
)

// All replicas of a shard scan it at one version, so their keys must be equal. A replica that has missed commits
// without knowing it shows in no other way.

// keyDigester computes MarkResponse.Digests.
type keyDigester struct {
	// numbers maps each key to the index of its digest plus 1, or to 0.
	numbers versionmap.Map
	digests []*collectorpb.KeyDigest
}

func newKeyDigester(parts []*collectorpb.ComparedPart) keyDigester {
	var digester keyDigester
	var sets []keyspace.RangeSet
	for _, part := range parts {
		sets, digester.digests = append(sets, topology.DecodeRangeSet(part.Ranges)), append(digester.digests, &collectorpb.KeyDigest{})
	}
	digester.numbers = versionmap.NumberSets(sets)
	return digester
}

func (d keyDigester) addEntry(entry object.Entry) {
	if number := d.numbers.Get(entry.Key); number > 0 {
		digest := d.digests[number-1]
		digest.KeyCount++
		digest.HashSum += (xxhash.Sum64String(entry.Key) | 1) * entry.Version
	}
}

// comparedParts lists the shards that one MarkRequest compares.
type comparedParts struct {
	shardIDs []uint64
	encoded  []*collectorpb.ComparedPart
}

// listComparedParts returns the parts of each replica.
func listComparedParts(parts []topology.ShardPart) map[topology.NodeID]comparedParts {
	byNode := map[topology.NodeID]comparedParts{}
	for _, part := range parts {
		encoded := &collectorpb.ComparedPart{Ranges: topology.EncodeRangeSet(part.Ranges)}
		for _, id := range part.Shard.Replicas {
			byNode[id] = comparedParts{append(byNode[id].shardIDs, part.Shard.Id), append(byNode[id].encoded, encoded)}
		}
	}
	return byNode
}

// replicaDigest is the result of one task for one shard.
type replicaDigest struct {
	task              *collectorpb.MarkTask
	keyCount, hashSum uint64
}

// shardDigests has the results of the first tasks of a cycle, by shard id.
type shardDigests map[uint64][]replicaDigest

func (s shardDigests) addResponse(task *collectorpb.MarkTask, parts comparedParts, response *collectorpb.MarkResponse) {
	for index, digest := range response.Digests[:min(len(response.Digests), len(parts.shardIDs))] {
		s[parts.shardIDs[index]] = append(s[parts.shardIDs[index]], replicaDigest{task, digest.KeyCount, digest.HashSum})
	}
}

// compareReplicas describes one shard whose replicas differ, or returns "". It also returns nil, or the task of a replica that can
// be copied again: somewhere two equal replicas have more keys, and nowhere does it have a key count or content that may be the only right one.
func (s shardDigests) compareReplicas() (problem string, lacking *collectorpb.MarkTask) {
	var candidates, required []*collectorpb.MarkTask
	for shardID, digests := range s {
		slices.SortFunc(digests, func(a, b replicaDigest) int {
			return cmp.Or(cmp.Compare(b.keyCount, a.keyCount), cmp.Compare(a.task.NodeId, b.task.NodeId))
		})
		for _, digest := range digests {
			isEqual := func(other replicaDigest) bool {
				return other.keyCount == digest.keyCount && other.hashSum == digest.hashSum
			}
			hasEqualPeer := slices.ContainsFunc(digests, func(other replicaDigest) bool { return other.task != digest.task && isEqual(other) })
			if !isEqual(digests[0]) {
				problem = max(problem, describeDifference(shardID, digests))
			}
			switch {
			case hasEqualPeer:
			case len(digests) > 2 && digests[1].keyCount > digest.keyCount && digests[0].keyCount == digests[1].keyCount && digests[0].hashSum == digests[1].hashSum:
				candidates = append(candidates, digest.task)
			case len(digests) == 1 || digest.keyCount == digests[0].keyCount:
				required = append(required, digest.task)
			}
		}
	}
	if index := slices.IndexFunc(candidates, func(task *collectorpb.MarkTask) bool { return !slices.Contains(required, task) }); index >= 0 {
		lacking = candidates[index]
	}
	return problem, lacking
}

func describeDifference(shardID uint64, digests []replicaDigest) string {
	var nodeIDs, keyCounts []uint64
	for _, digest := range digests {
		nodeIDs, keyCounts = append(nodeIDs, digest.task.NodeId), append(keyCounts, digest.keyCount)
	}
	return fmt.Sprintf("the replicas of shard %d on nodes %v have different objects, %v in number, so some may have answered wrongly and no garbage is collected; "+
		"if this lasts, replace one node that lacks objects at a time while all others keep running, and then run `quire index drop`", shardID, nodeIDs, keyCounts)
}

// repairDifferences records the differences between replicas, and has at most one replica copied again.
func (c *cycle) repairDifferences(ctx context.Context) {
	problem, lacking := c.digests.compareReplicas()
	records, differing := c.records.applyDigests(c.comparedShards, c.digests)
	records.setSourcelessRanges(c.config.View.GetState().Map)
	if problem == "" && len(differing) > 0 {
		problem = describeRecordedDifference(c.comparedShards, differing)
	}
	if c.result.difference = problem; problem != "" {
		c.config.Logger.Error("the replicas of a shard differ", "version", c.marks.Version, "problem", problem)
	}
	// The replicas that lack keys must have stopped being sources before one is reset.
	if err := c.sendDifferenceRecords(ctx, records); err == nil && lacking != nil && records.hasRetentionSource() {
		ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
		defer cancel()
		// The next cycle repeats a failed call.
		_, _ = reseedMethod.Call(ctx, c.config.Peers.GetPeer(lacking.NodeId), &collectorpb.ReseedRequest{CycleId: c.id, TaskIndex: lacking.TaskIndex})
	}
}

// handleReseed refuses a request about the scan of an earlier process or cycle.
func (c *Collector) handleReseed(_ context.Context, request *collectorpb.ReseedRequest) (*collectorpb.Empty, error) {
	if err := c.marks.checkResult(taskKey{request.CycleId, request.TaskIndex}); err != nil {
		return nil, err
	}
	c.tasks.Start(func(ctx context.Context) {
		// Any builder may have read the wrong replica.
		for isPending := c.config.Replica.ResetForMissingKeys(ctx); isPending; {
			isPending = c.config.DropIndexes(ctx) != nil && lifetime.Sleep(ctx, pollInterval)
		}
	})
	return &collectorpb.Empty{}, nil
}
