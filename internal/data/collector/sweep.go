package collector

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/collector/collectorpb"
)

const (
	maxParallelCalls = 8
	decodedIDBytes   = 16
	fetchTimeout     = 30 * time.Second
)

// handleSweep sweeps no group unless it has fetched all marks of every task.
func (c *Collector) handleSweep(ctx context.Context, request *collectorpb.SweepRequest) (*collectorpb.SweepResponse, error) {
	if len(request.Tasks) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "the sweep of cycle %x names no mark task", request.CycleId)
	}
	// A spill writes the file, so the lock of live is a channel.
	live, lock := c.newMarkSet(), make(chan struct{}, 1)
	defer live.releaseReference()
	fetchers, fetchContext := errgroup.WithContext(ctx)
	fetchers.SetLimit(maxParallelCalls)
	for _, task := range request.Tasks {
		fetchers.Go(func() error {
			return c.fetchMarks(fetchContext, request, task, func(groupID uint64, ids []object.ChunkID) {
				lock <- struct{}{}
				defer func() { <-lock }()
				for _, id := range ids {
					live.addID(groupID, id)
				}
			})
		})
	}
	if err := fetchers.Wait(); err != nil {
		return nil, err
	}
	live.finishWriting()

	var mutex sync.Mutex
	response := &collectorpb.SweepResponse{}
	var sweepers errgroup.Group
	sweepers.SetLimit(maxParallelCalls)
	for _, groupID := range request.GroupIds {
		sweepers.Go(func() error {
			err := c.config.Blobs.SweepAndAudit(ctx, groupID, request.LeaseFloor, request.AuditFloor, live.mergeIDs(groupID), request.HeldEpochs)
			partial, isPartial := errors.AsType[*blob.PartialSweepError](err)
			if !isPartial {
				return err
			}
			mutex.Lock()
			defer mutex.Unlock()
			response.MissedHolders = append(response.MissedHolders, partial.Holders...)
			return nil
		})
	}
	return response, sweepers.Wait()
}

func (c *Collector) fetchMarks(ctx context.Context, sweep *collectorpb.SweepRequest, task *collectorpb.MarkTask, visit func(groupID uint64, ids []object.ChunkID)) error {
	for offset := uint64(0); ; {
		callContext, cancel := context.WithTimeout(ctx, fetchTimeout)
		response, err := fetchMethod.Call(callContext, c.config.Peers.GetPeer(task.NodeId), &collectorpb.FetchRequest{
			CycleId: sweep.CycleId, TaskIndex: task.TaskIndex, GroupIds: sweep.GroupIds, Offset: offset,
		})
		cancel()
		if err != nil {
			return fmt.Errorf("fetch the marks of node %d: %w", task.NodeId, err)
		}
		pageOffset := offset
		for _, group := range response.Groups {
			ids, err := object.DecodeChunkIDs(group.Ids)
			if err != nil {
				return fmt.Errorf("decode the marks of node %d: %w", task.NodeId, err)
			}
			visit(group.GroupId, ids)
			offset += uint64(len(ids))
		}
		if err := c.config.Background.Maintenance.WaitForBytes(ctx, int(offset-pageOffset)*decodedIDBytes); err != nil || response.IsLast {
			return err
		}
	}
}
