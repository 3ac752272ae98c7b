package collector

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// watermarksTimeout bounds the wait for watermarks that the leader already has.
	watermarksTimeout = 2 * time.Second
	// maxScanStall is the duration of a disk stall after which a scan fails.
	maxScanStall = 10 * time.Second
	idsPerPage   = 1 << 16
)

type taskKey struct {
	cycleID uint64
	index   uint32
}

type markResult struct {
	marks  *markSet
	expiry time.Time
}

// markStore holds the results of the finished mark tasks of one cycle.
type markStore struct {
	mutex   sync.Mutex
	results map[taskKey]markResult
}

// saveResult adds a reference to marks. It drops the results of other cycles, which then fail.
func (s *markStore) saveResult(key taskKey, marks *markSet) {
	s.releaseResults(func(other taskKey, _ markResult) bool { return other.cycleID != key.cycleID || other == key })
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.results == nil {
		s.results = map[taskKey]markResult{}
	}
	marks.referenceCount.Add(1)
	s.results[key] = markResult{marks: marks, expiry: time.Now().Add(maxCycleTimeout)}
}

func (s *markStore) releaseResults(isReleased func(taskKey, markResult) bool) {
	var released []*markSet
	s.mutex.Lock()
	for key, result := range s.results {
		if isReleased(key, result) {
			released = append(released, result.marks)
			delete(s.results, key)
		}
	}
	s.mutex.Unlock()
	for _, marks := range released {
		marks.releaseReference()
	}
}

func (s *markStore) releaseCycle(cycleID uint64) {
	s.releaseResults(func(key taskKey, _ markResult) bool { return key.cycleID == cycleID })
}

func (s *markStore) releaseExpired() {
	s.releaseResults(func(_ taskKey, result markResult) bool { return time.Now().After(result.expiry) })
}

// acquireMarks adds a reference to the result of a task.
func (s *markStore) acquireMarks(key taskKey) (*markSet, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	result, exists := s.results[key]
	if !exists {
		return nil, errcode.New(errcode.Unavailable, "the node has no marks of task %d of cycle %x", key.index, key.cycleID)
	}
	result.marks.referenceCount.Add(1)
	return result.marks, nil
}

// checkResult returns an error unless the store has the result of a task.
func (s *markStore) checkResult(key taskKey) error {
	marks, err := s.acquireMarks(key)
	if err == nil {
		marks.releaseReference()
	}
	return err
}

// handleFetch returns one page of whole blocks of the requested groups, in the order of the request. An id may be in several blocks.
func (s *markStore) handleFetch(_ context.Context, request *collectorpb.FetchRequest) (*collectorpb.FetchResponse, error) {
	marks, err := s.acquireMarks(taskKey{request.CycleId, request.TaskIndex})
	if err != nil {
		return nil, err
	}
	defer marks.releaseReference()
	response, position := &collectorpb.FetchResponse{}, uint64(0)
	for _, groupID := range request.GroupIds {
		for _, run := range marks.runs[groupID] {
			for _, block := range run {
				if position >= request.Offset+idsPerPage {
					return response, nil
				}
				if position += uint64(block.idCount); position <= request.Offset {
					continue
				}
				encoded, err := marks.readBlock(block)
				if err != nil {
					return nil, err
				}
				response.Groups = append(response.Groups, &collectorpb.GroupMarks{GroupId: groupID, Ids: encoded})
			}
		}
	}
	response.IsLast = true
	return response, nil
}

func (c *Collector) newMarkSet() *markSet {
	fileSystem := c.config.FS
	if c.config.Disk != nil {
		fileSystem = disk.DisposableFS{Guard: c.config.Disk}
	}
	return newMarkSet(spillConfig{fileSystem, c.config.SpillPath, int(c.config.GetMemoryBytes() / markMemoryDivisor / markBytes), c.config.Logger})
}

func (c *Collector) handleMark(ctx context.Context, request *collectorpb.MarkRequest) (*collectorpb.MarkResponse, error) {
	return c.runUnlessStalled(ctx, func(ctx context.Context) (*collectorpb.MarkResponse, error) { return c.markRanges(ctx, request) })
}

// runUnlessStalled returns the result of scan, or Unavailable if the disk is stalled at first or for maxScanStall.
func (c *Collector) runUnlessStalled(ctx context.Context, scan func(context.Context) (*collectorpb.MarkResponse, error)) (*collectorpb.MarkResponse, error) {
	stallErr := errcode.New(errcode.Unavailable, "the disk of node %d is stalled", c.config.NodeID)
	if c.config.Disk.IsStalled() {
		return nil, stallErr
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var response *collectorpb.MarkResponse
	finished := make(chan error, 1)
	// A blocked read cannot be canceled, so the scan may outlive the call.
	c.tasks.Start(func(context.Context) {
		var err error
		response, err = scan(ctx)
		finished <- err
	})
	for stallDuration := time.Duration(0); stallDuration < maxScanStall; {
		select {
		case err := <-finished:
			return response, err
		case <-c.tasks.GetContext().Done():
			return nil, errcode.New(errcode.Unavailable, "node %d is stopping", c.config.NodeID)
		case <-time.After(pollInterval):
			if stallDuration += pollInterval; !c.config.Disk.IsStalled() {
				stallDuration = 0
			}
		}
	}
	return nil, stallErr
}

func (c *Collector) markRanges(ctx context.Context, request *collectorpb.MarkRequest) (*collectorpb.MarkResponse, error) {
	// With older watermarks the replica would keep versions whose removal caused this cycle.
	if err := c.waitForWatermarks(ctx, request.LogIndex); err != nil {
		return nil, err
	}
	marks, response := c.newMarkSet(), &collectorpb.MarkResponse{}
	defer marks.releaseReference()
	var descriptor object.Descriptor
	digester := newKeyDigester(request.ComparedParts)
	for _, keyRange := range topology.DecodeRangeSet(request.Ranges) {
		err := c.config.Replica.ScanDescriptors(ctx, keyRange, request.Version, func(encoded []byte) error {
			c.scannedCount.Inc()
			response.ScannedBytes += uint64(len(encoded))
			err := descriptor.Decode(encoded)
			for _, chunk := range descriptor.Chunks {
				if response.ReferencedBytes += uint64(chunk.Size); chunk.ID.LeaseEpoch < request.LeaseFloor {
					marks.addID(chunk.GroupID, chunk.ID)
				}
			}
			return err
		}, digester.addEntry)
		if errcode.Has(err, errcode.Unavailable) && !c.config.View.GetState().Map.GetAssignedRanges(c.config.NodeID).Covers(keyRange) {
			response.MissedRanges = append(response.MissedRanges, topology.EncodeRange(keyRange))
		} else if err != nil {
			return nil, err
		}
	}
	response.DifferenceRecord = encodeDifferenceRecord(c.config.Replica.GetDifferenceRecord())
	if len(response.MissedRanges) == 0 {
		response.Digests = digester.digests
	}
	marks.finishWriting()
	response.IdCount = marks.idCount
	// The result of an abandoned scan would displace those of a later cycle.
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	c.marks.saveResult(taskKey{request.CycleId, request.TaskIndex}, marks)
	return response, nil
}

func (c *Collector) waitForWatermarks(ctx context.Context, logIndex uint64) error {
	ctx, cancel := context.WithTimeout(ctx, watermarksTimeout)
	defer cancel()
	for state := c.config.View.GetState(); state.Watermarks.LogIndex < logIndex; state = c.config.View.GetState() {
		select {
		case <-state.Superseded:
		case <-ctx.Done():
			return errcode.New(errcode.Unavailable, "node %d has the watermarks of log index %d, expected %d", c.config.NodeID, state.Watermarks.LogIndex, logIndex)
		}
	}
	return nil
}
