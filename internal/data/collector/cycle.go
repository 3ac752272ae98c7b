package collector

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

const (
	// The timeout of a cycle doubles between these bounds whenever a cycle exceeds it, since none keeps its progress.
	minCycleTimeout = time.Hour
	maxCycleTimeout = 64 * time.Hour
	// minScanCount replicas scan each key, so that one wrong replica deletes nothing.
	minScanCount = 2
	// idsPerSweepTask is the mean number of marked ids that one sweep task holds in memory.
	idsPerSweepTask = 1 << 20
)

var errTooFewScans = errors.New("too few replicas can scan")

// cycle is one collection, as the leader sees it.
type cycle struct {
	*Collector
	log pinLog
	id  uint64
	// marks has the log position of the cycle.
	marks *topologypb.Watermarks
	// pinCheckTimeMs is 0, or the log time of the last successful checkPin.
	pinCheckTimeMs uint64

	// These describe the successful mark tasks.
	markTasks []*collectorpb.MarkTask
	idCount   uint64
	digests   shardDigests
	records   differenceRecords
	// comparedShards are the parts to which digests refers.
	comparedShards []topology.ShardPart
	result         cycleResult
}

// cycleResult is what the schedule needs to know about a cycle.
type cycleResult struct {
	err         error
	hasTimedOut bool
	// holdBound is 0, or the epoch below which the holds of backups have kept all chunks.
	holdBound uint64
	// missedHolders did not finish the sweep.
	missedHolders []topology.NodeID
	// maxScannedBytes is the work of the largest mark task.
	maxScannedBytes uint64
	// referencedBytes is the sum of MarkResponse.ReferencedBytes, which counts each reference once for each replica.
	referencedBytes uint64
	// difference is empty, or describes replicas whose keys differ, or did in an earlier cycle. The cycle then has no sweep.
	difference string
}

// runCycle marks and sweeps at the watermarks of state.
func (c *Collector) runCycle(ctx context.Context, state *topology.State, timeout time.Duration) cycleResult {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	current := &cycle{Collector: c, log: c.config.Sequencer, id: rand.Uint64(), marks: state.Watermarks}
	defer func() {
		for _, task := range current.markTasks {
			_ = releaseMethod.Send(c.config.Peers.GetPeer(task.NodeId), &collectorpb.ReleaseRequest{CycleId: current.id}) // The marks also expire.
		}
	}()
	result := &current.result
	if result.err = current.runPinned(ctx, current.markShards); result.err == nil {
		result.holdBound, result.err = current.readHoldBound(ctx)
	}
	if result.err == nil {
		if current.repairDifferences(ctx); result.difference == "" {
			result.missedHolders, result.err = current.sweepGroups(ctx)
		}
	}
	result.hasTimedOut = errors.Is(ctx.Err(), context.DeadlineExceeded)
	return *result
}

// scanCoverage records which nodes have scanned each key.
type scanCoverage struct {
	byNode  map[topology.NodeID]keyspace.RangeSet
	counter keyspace.CoverageCounter
}

func (s *scanCoverage) addScan(id topology.NodeID, ranges keyspace.RangeSet) {
	if s.byNode == nil {
		s.byNode = map[topology.NodeID]keyspace.RangeSet{}
	}
	s.counter.AddRanges(ranges.Subtract(s.byNode[id]), minScanCount)
	s.byNode[id] = s.byNode[id].Union(ranges)
}

// assignShards gives the keys that lack two scans to each usable replica that has not scanned them. One scan
// suffices for a shard with one replica. The result is empty once no scan is missing.
func (s *scanCoverage) assignShards(parts []topology.ShardPart, isUsable func(topology.NodeID) bool) (map[topology.NodeID]keyspace.RangeSet, error) {
	assigned := map[topology.NodeID]keyspace.RangeSet{}
	for _, part := range parts {
		requiredCount := min(minScanCount, max(1, len(part.Shard.Replicas)))
		missing := part.Ranges.Subtract(s.counter.GetRanges(requiredCount))
		if len(missing) == 0 {
			continue
		}
		if len(missing.Subtract(s.counter.GetRanges(1))) == 0 {
			requiredCount--
		}
		for _, id := range part.Shard.Replicas {
			if ranges := missing.Subtract(s.byNode[id]); len(ranges) > 0 && isUsable(id) {
				assigned[id] = assigned[id].Union(ranges)
				requiredCount--
			}
		}
		if requiredCount > 0 {
			return nil, fmt.Errorf("%w: shard %d needs %d more of its replicas %v", errTooFewScans, part.Shard.Id, requiredCount, part.Shard.Replicas)
		}
	}
	return assigned, nil
}

// markShards has each key scanned by all its usable replicas, and fails unless at least two succeed. Stripes that move
// meanwhile go to their replicas in the latest map. In a growing cluster, some stripe moves during every scan.
func (c *cycle) markShards(ctx context.Context) error {
	var mutex sync.Mutex
	var lastErr error
	var coverage scanCoverage
	hasFailed := map[topology.NodeID]bool{}
	c.digests, c.records = shardDigests{}, differenceRecords{}
	for taskCount := uint32(0); ; {
		clusterMap := c.config.View.GetState().Map
		parts := clusterMap.SplitByShard(keyspace.RangeSet{keyspace.FullRange}.Subtract(coverage.counter.GetRanges(minScanCount)))
		assigned, err := coverage.assignShards(parts, func(id topology.NodeID) bool { return !hasFailed[id] && c.config.Peers.IsHealthy(id) })
		if err != nil {
			return errors.Join(err, lastErr)
		}
		if len(assigned) == 0 {
			return nil
		}
		var compared map[topology.NodeID]comparedParts
		if taskCount == 0 {
			// Only the first tasks scan each shard as a whole.
			compared, c.comparedShards = listComparedParts(parts), parts
		}
		var calls sync.WaitGroup
		for id, ranges := range assigned {
			request := &collectorpb.MarkRequest{
				CycleId: c.id, TaskIndex: taskCount, LogIndex: c.marks.LogIndex, Version: c.marks.Version, LeaseFloor: max(topology.GetSweepFloor(c.marks), c.marks.CheckedLeaseEpoch),
				Ranges: topology.EncodeRangeSet(ranges), ComparedParts: compared[id].encoded,
			}
			taskCount++
			calls.Go(func() {
				response, err := markMethod.Call(ctx, c.config.Peers.GetPeer(id), request)
				if len(response.GetMissedRanges()) > 0 && c.config.View.GetState().Map.Epoch == clusterMap.Epoch {
					err = fmt.Errorf("it lacks %d ranges of the map of epoch %d", len(response.MissedRanges), clusterMap.Epoch)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if err != nil {
					hasFailed[id], lastErr = true, fmt.Errorf("node %d: %w", id, err)
					return
				}
				coverage.addScan(id, ranges.Subtract(topology.DecodeRangeSet(response.MissedRanges)))
				task := &collectorpb.MarkTask{NodeId: id, TaskIndex: request.TaskIndex}
				c.markTasks = append(c.markTasks, task)
				c.digests.addResponse(task, compared[id], response)
				c.records[id] = decodeDifferenceRecord(response.DifferenceRecord)
				c.idCount += response.IdCount
				c.result.referencedBytes += response.ReferencedBytes
				c.result.maxScannedBytes = max(c.result.maxScannedBytes, response.ScannedBytes)
			})
		}
		calls.Wait()
	}
}

// sweepGroups divides the blob groups into as few tasks as memory allows, because each task calls
// every node that has marks. The tasks run on those nodes, one at a time on each.
func (c *cycle) sweepGroups(ctx context.Context) (missedHolders []topology.NodeID, err error) {
	groups := c.config.View.GetState().Map.BlobGroups
	taskCount := min(len(groups), int(c.idCount/idsPerSweepTask)+1)
	var mutex sync.Mutex
	var sweepers errgroup.Group
	for sweeperIndex, sweeper := range c.markTasks {
		sweepers.Go(func() error {
			for taskIndex := sweeperIndex; taskIndex < taskCount; taskIndex += len(c.markTasks) {
				request := &collectorpb.SweepRequest{CycleId: c.id, LeaseFloor: topology.GetSweepFloor(c.marks), Tasks: c.markTasks, HeldEpochs: addEpochsBelow(c.marks.HeldEpochs, c.result.holdBound)}
				request.AuditFloor = c.marks.CheckedLeaseEpoch
				for index := taskIndex; index < len(groups); index += taskCount {
					request.GroupIds = append(request.GroupIds, groups[index].Id)
				}
				response, err := sweepMethod.Call(ctx, c.config.Peers.GetPeer(sweeper.NodeId), request)
				if err != nil {
					return fmt.Errorf("sweep through node %d: %w", sweeper.NodeId, err)
				}
				mutex.Lock()
				missedHolders = append(missedHolders, response.MissedHolders...)
				mutex.Unlock()
			}
			return nil
		})
	}
	err = sweepers.Wait()
	slices.Sort(missedHolders)
	return slices.Compact(missedHolders), err
}
