package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// readAllowance is the hedge allowance of a call for many small items.
	readAllowance = 10 * time.Millisecond
	// A chunk of up to maxSmallChunkBytes is fetched on transport.LaneRead, where it shares packets with lookups and queues behind no transfer.
	maxSmallChunkBytes = 32 << 10
	// readTimeout bounds the calls to one holder.
	readTimeout = 10 * time.Second
	// maxChunkReadTimeout replaces readTimeout while the bytes of a chunk, or those ahead of it, are arriving.
	maxChunkReadTimeout = time.Minute
	// readRetryWindow is how long a read repeats its attempts after a connection failure.
	readRetryWindow = 2 * time.Second
)

// listHolders returns the nodes that may have items of the group: healthy members, by their distance and then at random,
// then the joining nodes and the other members.
func (c *Client) listHolders(ctx context.Context, groupID uint64) ([]topology.NodeID, error) {
	// A stalled disk cannot store the map that has a newer group.
	if clusterMap := c.env.View.GetState().Map; groupID >= clusterMap.NextBlobGroupId && c.env.Disk.IsStalled() {
		var ids []topology.NodeID
		for _, node := range clusterMap.Nodes {
			ids = append(ids, node.Id)
		}
		return ids, nil
	}
	group := waitForGroup(ctx, c.env.View, groupID, 0)
	if group == nil {
		return nil, errcode.New(errcode.Unavailable, "blob group %d is not in the cluster map of node %d", groupID, c.env.NodeID)
	}
	var healthy, unhealthy []topology.NodeID
	for _, member := range group.Members {
		if c.env.Peers.IsHealthy(member) {
			healthy = append(healthy, member)
		} else {
			unhealthy = append(unhealthy, member)
		}
	}
	rand.Shuffle(len(healthy), func(i, j int) { healthy[i], healthy[j] = healthy[j], healthy[i] })
	state := c.env.View.GetState()
	clusterMap := state.Map
	getDistance := func(id topology.NodeID) int {
		if state.IsSlow(id) {
			return len(clusterMap.Nodes)
		}
		return clusterMap.ReadOwners.GetDistance(c.env.NodeID, id)
	}
	slices.SortStableFunc(healthy, func(a, b topology.NodeID) int { return getDistance(a) - getDistance(b) })
	return slices.DeleteFunc(slices.Concat(healthy, group.Joining, unhealthy), func(id topology.NodeID) bool {
		return clusterMap.FindNode(id) == nil
	}), nil
}

// readFromHolders calls read for the group's other holders, hedged, until one call succeeds. read sets its timeout, and
// reports whether the holder lacked something; after a success such holders are told to repair.
func (c *Client) readFromHolders(ctx context.Context, groupID uint64, allowance time.Duration, read func(context.Context, *transport.Peer) (isLacking bool, err error)) error {
	for startTime := time.Now(); ; {
		epoch := c.env.View.GetState().Map.FindBlobGroup(groupID).GetEpoch()
		holders, err := c.listHolders(ctx, groupID)
		if err != nil {
			return err
		}
		var mutex sync.Mutex
		var lacking []topology.NodeID
		if index := slices.Index(holders, c.env.NodeID); index >= 0 && c.local != nil {
			// The caller has tried it, but the item may have arrived since. A local call cannot be
			// abandoned, so a stalled disk is the last resort only for a sole holder.
			if holders = slices.Delete(holders, index, index+1); !c.env.Disk.IsStalled() || len(holders) == 0 {
				holders, lacking = append(holders, c.env.NodeID), append(lacking, c.env.NodeID)
			}
		}
		_, err = hedge.Run(ctx, &c.readHedges, len(holders), allowance, func(ctx context.Context, index int) (struct{}, error) {
			isLacking, err := read(ctx, c.env.Peers.GetPeer(holders[index]))
			if isLacking {
				mutex.Lock()
				lacking = append(lacking, holders[index])
				mutex.Unlock()
			}
			if err != nil {
				err = fmt.Errorf("node %d: %w", holders[index], err)
			}
			return struct{}{}, err
		})
		if err == nil {
			for _, holder := range lacking {
				c.addHint(holder, groupID)
			}
			return nil
		}
		// The items may have moved to new members, or a holder may be reconnecting after a restart.
		hasMoved := c.env.View.GetState().Map.FindBlobGroup(groupID).GetEpoch() != epoch
		elapsed := time.Since(startTime)
		isTransient := elapsed < readRetryWindow && (errors.Is(err, transport.ErrNotSent) || errors.Is(err, transport.ErrNoReply))
		if (!hasMoved && !isTransient) || !lifetime.Sleep(ctx, max(retryDelay, min(elapsed, readRetryWindow)/4)) {
			return fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "no reachable holder of blob group %d has an intact copy", groupID), err)
		}
	}
}

func isChunkIntact(item *blobpb.Item, ref object.ChunkRef) bool {
	return item != nil && len(item.Data) == int(ref.Size) && codec.ComputeChecksum(item.Data) == ref.Checksum
}

// GetChunk returns the verified bytes of a chunk. If no holder supplies them the error is
// errcode.Unavailable, never errcode.NotFound.
func (c *Client) GetChunk(ctx context.Context, ref object.ChunkRef) ([]byte, error) {
	c.metrics.chunkReads.Inc()
	var item *blobpb.Item
	if c.local != nil && !c.env.Disk.IsStalled() && c.local.isAssigned(c.local.findGroup(ref.GroupID)) {
		// After an error, the other holders are asked.
		item, _ = disk.RunRead(c.env.Disk, func() (item *blobpb.Item, err error) {
			err = c.local.useUnverifiedChunks(func(chunks *chunkStore) (err error) {
				item, err = chunks.readItem(ref.GroupID, convertChunkID(ref.ID))
				return err
			})
			return item, err
		})
		if isChunkIntact(item, ref) {
			return item.Data, nil
		}
	}
	var replicaErr error
	if group := c.env.View.GetState().Map.FindBlobGroup(ref.GroupID); !item.GetIsStub() && (!mayBeCoded(group, ref) || slices.ContainsFunc(group.Members, c.env.Peers.IsHealthy)) {
		if item, replicaErr = c.fetchChunk(ctx, ref, true); replicaErr == nil && !item.IsStub {
			return item.Data, nil
		}
		if replicaErr != nil && !mayBeCoded(c.env.View.GetState().Map.FindBlobGroup(ref.GroupID), ref) {
			return nil, replicaErr
		}
	}
	data, err := c.readCodedChunk(ctx, ref)
	if err != nil && replicaErr == nil {
		// Some member may not have coded the chunk yet, or may have decoded it.
		if item, replicaErr = c.fetchChunk(ctx, ref, false); replicaErr == nil {
			return item.Data, nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errcode.New(errcode.Unavailable, "blob group %d has neither a reachable replica nor enough fragments of a chunk: %v", ref.GroupID, err), replicaErr)
	}
	return data, nil
}

// fetchChunk returns an intact replica, or with acceptsStub the stub of the first holder that has one instead.
func (c *Client) fetchChunk(ctx context.Context, ref object.ChunkRef, acceptsStub bool) (item *blobpb.Item, err error) {
	var once sync.Once
	id := convertChunkID(ref.ID)
	request := &blobpb.FetchRequest{GroupId: ref.GroupID, Kind: blobpb.Kind_KIND_CHUNK, Ids: appendItemIDs(nil, id)}
	method, allowance := fetchMethod, time.Duration(ref.Size)*time.Second/hedgeBytesPerSecond
	if ref.Size <= maxSmallChunkBytes {
		method = fetchSmallMethod
	}
	var fetched *blobpb.Item
	err = c.readFromHolders(ctx, ref.GroupID, allowance, func(ctx context.Context, peer *transport.Peer) (bool, error) {
		ctx, cancel := transport.WithTransferTimeout(ctx, readTimeout, maxChunkReadTimeout)
		defer cancel()
		response, err := method.Call(ctx, peer, request)
		if err != nil {
			return false, cmp.Or(context.Cause(ctx), err)
		}
		switch isStub := len(response.Items) == 1 && response.Items[0].IsStub; {
		case isStub && !acceptsStub:
			return false, fmt.Errorf("chunk %v is erasure-coded", id)
		case !isStub && (len(response.Items) != 1 || !isChunkIntact(response.Items[0], ref)):
			return true, fmt.Errorf("chunk %v is missing or differs from its reference", id)
		}
		once.Do(func() { fetched = response.Items[0] })
		return false, nil
	})
	if err != nil {
		return nil, err
	}
	return fetched, nil
}

// ReadBody returns length bytes of a body from offset, clipped to its size. The result may alias the
// descriptor's inline body.
func (c *Client) ReadBody(ctx context.Context, descriptor *object.Descriptor, offset, length uint64) ([]byte, error) {
	return AssembleBody(ctx, descriptor, offset, length, c.GetChunk)
}

// AssembleBody is Client.ReadBody with the chunks that getChunk returns, which the result may alias.
func AssembleBody(ctx context.Context, descriptor *object.Descriptor, offset, length uint64, getChunk func(context.Context, object.ChunkRef) ([]byte, error)) ([]byte, error) {
	offset = min(offset, descriptor.Size)
	length = min(length, descriptor.Size-offset)
	chunks := descriptor.Chunks
	if len(chunks) == 0 {
		return descriptor.Inline[offset : offset+length], nil
	}
	if length == 0 {
		return nil, nil
	}
	for offset >= uint64(chunks[0].Size) {
		offset, chunks = offset-uint64(chunks[0].Size), chunks[1:]
	}
	if offset+length <= uint64(chunks[0].Size) {
		data, err := getChunk(ctx, chunks[0])
		if err != nil {
			return nil, err
		}
		return data[offset : offset+length], nil
	}
	body := make([]byte, length)
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(maxParallelRequests)
	for remaining := body; len(remaining) > 0; offset, chunks = 0, chunks[1:] {
		ref, chunkOffset := chunks[0], offset
		destination := remaining[:min(uint64(len(remaining)), uint64(ref.Size)-offset)]
		remaining = remaining[len(destination):]
		readers.Go(func() error {
			data, err := getChunk(ctx, ref)
			if err == nil {
				copy(destination, data[chunkOffset:])
			}
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	return body, nil
}
