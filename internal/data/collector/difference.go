package collector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/data/shard"
)

// Two wrong replicas are equal while the correct one is down. So the nodes store each difference, and return it with
// their marks. No cycle sweeps until all replicas of those ranges have been found equal.

// differenceRecords has the record of each node that has scanned.
type differenceRecords map[topology.NodeID]shard.DifferenceRecord

func encodeDifferenceRecord(record shard.DifferenceRecord) *collectorpb.DifferenceRecord {
	if record.IsEmpty() {
		return nil
	}
	return &collectorpb.DifferenceRecord{
		DifferingRanges: topology.EncodeRangeSet(record.DifferingRanges), LackingRanges: topology.EncodeRangeSet(record.LackingRanges),
		SourcelessRanges: topology.EncodeRangeSet(record.SourcelessRanges),
	}
}

func decodeDifferenceRecord(encoded *collectorpb.DifferenceRecord) shard.DifferenceRecord {
	return shard.DifferenceRecord{
		DifferingRanges: topology.DecodeRangeSet(encoded.GetDifferingRanges()), LackingRanges: topology.DecodeRangeSet(encoded.GetLackingRanges()),
		SourcelessRanges: topology.DecodeRangeSet(encoded.GetSourcelessRanges()),
	}
}

// applyDigests returns the records after the comparison of parts, and the differing ranges that all of them have.
func (records differenceRecords) applyDigests(parts []topology.ShardPart, digests shardDigests) (next differenceRecords, differing keyspace.RangeSet) {
	lacking := map[topology.NodeID]keyspace.RangeSet{}
	for id, record := range records {
		differing, lacking[id] = differing.Union(record.DifferingRanges), record.LackingRanges
	}
	for _, part := range parts {
		results := digests[part.Shard.Id]
		maxKeyCount, isEqual, lackedByAll := uint64(0), true, part.Ranges
		for _, result := range results {
			maxKeyCount = max(maxKeyCount, result.keyCount)
			isEqual = isEqual && result.keyCount == results[0].keyCount && result.hashSum == results[0].hashSum
			lackedByAll = lackedByAll.Intersect(records[result.task.NodeId].LackingRanges)
		}
		// This cycle replaces the records only where every replica has answered, and one of them may be correct.
		var compared keyspace.RangeSet
		if len(results) >= len(part.Shard.Replicas) {
			compared = part.Ranges.Subtract(lackedByAll)
		}
		if differing = differing.Subtract(compared); !isEqual {
			differing = differing.Union(part.Ranges)
		}
		for _, result := range results {
			id := result.task.NodeId
			if lacking[id] = lacking[id].Subtract(compared); result.keyCount < maxKeyCount {
				lacking[id] = lacking[id].Union(part.Ranges)
			}
		}
	}
	next = differenceRecords{}
	for id := range records {
		next[id] = shard.DifferenceRecord{DifferingRanges: differing, LackingRanges: lacking[id].Intersect(differing)}
	}
	return next, differing
}

// setSourcelessRanges sets that field in each record. A member of clusterMap that has not scanned may lack no keys.
func (records differenceRecords) setSourcelessRanges(clusterMap *topology.Map) {
	for id, record := range records {
		for _, part := range clusterMap.SplitByShard(record.LackingRanges) {
			lackedByAll := part.Ranges
			for _, replicaID := range part.Shard.Replicas {
				if clusterMap.FindNode(replicaID) != nil {
					lackedByAll = lackedByAll.Intersect(records[replicaID].LackingRanges)
				}
			}
			record.SourcelessRanges = record.SourcelessRanges.Union(lackedByAll)
		}
		records[id] = record
	}
}

// hasRetentionSource reports whether some node lacks no keys, so that a replica that is reset can copy its retentions.
func (records differenceRecords) hasRetentionSource() bool {
	for _, record := range records {
		if len(record.LackingRanges) == 0 {
			return true
		}
	}
	return false
}

// describeRecordedDifference is the problem of a cycle that has found no difference, and cannot clear those in ranges.
func describeRecordedDifference(parts []topology.ShardPart, ranges keyspace.RangeSet) string {
	for _, part := range parts {
		if len(part.Ranges.Intersect(ranges)) > 0 {
			return fmt.Sprintf("the replicas of shard %d had different objects, and no garbage is collected until those on nodes %v are equal to the one that had the most; "+
				"start every node that is down, and do not empty or remove it", part.Shard.Id, part.Shard.Replicas)
		}
	}
	return ""
}

// sendDifferenceRecords sends next to the nodes. It returns only the errors of nodes that lack keys, which could still be sources.
func (c *cycle) sendDifferenceRecords(ctx context.Context, next differenceRecords) (err error) {
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for id, record := range next {
		if record.IsEmpty() && c.records[id].IsEmpty() {
			continue
		}
		calls.Go(func() {
			request := &collectorpb.RecordDifferenceRequest{Record: encodeDifferenceRecord(record), CycleId: c.id, TaskIndex: c.getTaskIndex(id)}
			if _, callErr := recordDifferenceMethod.Call(ctx, c.config.Peers.GetPeer(id), request); callErr != nil && len(record.LackingRanges) > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				err = errors.Join(err, callErr)
			}
		})
	}
	calls.Wait()
	return err
}

// getTaskIndex returns the index of a successful mark task of the node id, which must have one.
func (c *cycle) getTaskIndex(id topology.NodeID) uint32 {
	return c.markTasks[slices.IndexFunc(c.markTasks, func(task *collectorpb.MarkTask) bool { return task.NodeId == id })].TaskIndex
}

// handleRecordDifference refuses a request about the scan of an earlier process or cycle.
func (c *Collector) handleRecordDifference(_ context.Context, request *collectorpb.RecordDifferenceRequest) (*collectorpb.Empty, error) {
	if err := c.marks.checkResult(taskKey{request.CycleId, request.TaskIndex}); err != nil {
		return nil, err
	}
	c.config.Replica.UpdateDifferenceRecord(func(next *shard.DifferenceRecord) { *next = decodeDifferenceRecord(request.Record) })
	return &collectorpb.Empty{}, nil
}
