package blob

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
)

const (
	// maxParallelRequests bounds the concurrent writes or reads of one call.
	maxParallelRequests = 4
	maxChunksPerRequest = 2048
	// hintInterval is the time between attempts to tell a member that it lacks an item.
	hintInterval = time.Second
)

// repairHint names a member that lacks an item of a group.
type repairHint struct {
	nodeID  topology.NodeID
	groupID uint64
}

// Client writes and reads items in any blob group. It is safe for concurrent use.
type Client struct {
	// ListPushTargets returns the nodes that cache each batch for its readers. It may be set before the first call.
	ListPushTargets func() []topology.NodeID

	env     environment.Environment
	local   *Holder
	metrics clientMetrics
	tasks   *lifetime.Group
	// lastSequence numbers chunks and batches. It starts at a random value, so two clients collide
	// only if their ranges overlap within one lease epoch, or among the live batches.
	lastSequence atomic.Uint64
	groupChoices atomic.Pointer[groupChoices]
	// fetchedBatches is shared with local.
	fetchedBatches largeBatchBudget

	// A member that is slow on one lane stays eligible on the other.
	bundleLane, bulkLane       writeLane
	readHedges, bulkReadHedges hedge.Hedger

	hintAdded lifetime.Signal
	hintMutex sync.Mutex
	hints     map[repairHint]struct{}
}

// NewClient returns a client that reads from local before any other holder. local may be nil.
func NewClient(env environment.Environment, local *Holder) *Client {
	c := &Client{
		env: env, local: local, metrics: newClientMetrics(env.Metrics), tasks: lifetime.NewGroup(),
		bundleLane: writeLane{method: putSmallMethod, maxStragglerBytes: 16 << 20, members: map[topology.NodeID]*memberState{}},
		bulkLane:   writeLane{method: putBulkMethod, maxStragglerBytes: 64 << 20, members: map[topology.NodeID]*memberState{}},
		hintAdded:  lifetime.NewSignal(), hints: map[repairHint]struct{}{},
	}
	c.bundleLane.stragglerBudgetBytes, c.bulkLane.stragglerBudgetBytes = int(env.GetMemoryBytes()/16), int(env.GetMemoryBytes()/6)
	if c.fetchedBatches = newLargeBatchBudget(env.GetMemoryBytes()); local != nil {
		c.fetchedBatches = local.fetchedBatches
	}
	c.lastSequence.Store(rand.Uint64() >> 1)
	c.tasks.Start(c.deliverHints)
	return c
}

// Close cancels the writes that are still running, and waits for them.
func (c *Client) Close() { c.tasks.Stop() }

// PutChunks stores each body, of 1 to MaxChunkBytes bytes, as a chunk. It returns when each has
// write_quorum synced copies. Further copies may still be in flight, so the caller must never
// modify the bodies again.
func (c *Client) PutChunks(ctx context.Context, leaseEpoch uint64, bodies [][]byte) ([]object.ChunkRef, error) {
	for index, body := range bodies {
		if len(body) == 0 || len(body) > MaxChunkBytes {
			return nil, errcode.New(errcode.InvalidArgument, "chunk %d has %d bytes, expected 1 to %d", index, len(body), MaxChunkBytes)
		}
	}
	c.metrics.chunkWrites.Add(float64(len(bodies)))
	refs := make([]object.ChunkRef, len(bodies))
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(maxParallelRequests)
	for start := 0; start < len(bodies); {
		end, byteCount := start, 0
		for ; end < min(len(bodies), start+maxChunksPerRequest) && byteCount+len(bodies[end]) <= MaxChunkBytes; end++ {
			byteCount += len(bodies[end])
		}
		requestBodies, requestRefs := bodies[start:end], refs[start:end]
		writers.Go(func() error { return c.writeChunks(ctx, leaseEpoch, requestBodies, requestRefs) })
		start = end
	}
	if err := writers.Wait(); err != nil {
		return nil, err
	}
	return refs, nil
}

// writeChunks stores bodies in one group and fills refs.
func (c *Client) writeChunks(ctx context.Context, leaseEpoch uint64, bodies [][]byte, refs []object.ChunkRef) error {
	firstSequence := c.lastSequence.Add(uint64(len(bodies))) - uint64(len(bodies)) + 1
	items := make([]*blobpb.Item, len(bodies))
	for index, body := range bodies {
		items[index] = newItem(itemID{leaseEpoch, firstSequence + uint64(index)}, body)
	}
	groupID, err := c.writeItems(ctx, &c.bulkLane, blobpb.Kind_KIND_CHUNK, items, 0, nil)
	for index, item := range items {
		refs[index] = object.ChunkRef{
			GroupID: groupID, ID: object.ChunkID{LeaseEpoch: leaseEpoch, Sequence: item.Sequence},
			Size: uint32(len(item.Data)), Checksum: item.Checksum,
		}
	}
	return err
}

// Batch is the bundles of the transactions that a gateway proposes together.
type Batch struct {
	// NewestSnapshot is the highest snapshot of those transactions. The batch is garbage once the
	// bundle floor is above it.
	NewestSnapshot uint64
	Bundles        [][]byte
	// PutBytes is the size of the keys and descriptors that the bundles put.
	PutBytes int
}

// PutBatch returns when the batch has write_quorum synced copies. It also pushes the batch, unsynced,
// to the results of ListPushTargets. It does not retain the slices of batch.
func (c *Client) PutBatch(ctx context.Context, batch Batch) (object.BatchRef, error) {
	startTime := time.Now()
	encoded := encodeBatch(batch.Bundles)
	if len(encoded) > maxBatchBytes {
		return object.BatchRef{}, errcode.New(errcode.TooLarge, "batch has %d bytes, expected at most %d", len(encoded), maxBatchBytes)
	}
	batchID := c.lastSequence.Add(1)
	if c.local != nil {
		c.local.cacheWholeBatch(batchID, encoded)
	}
	items := []*blobpb.Item{newItem(itemID{batch.NewestSnapshot, batchID}, compressBatch(encoded))}
	lane := &c.bundleLane
	if len(items[0].Data) > maxBundleLaneBytes {
		lane = &c.bulkLane
	}
	groupID, err := c.writeItems(ctx, lane, blobpb.Kind_KIND_BATCH, items, batch.PutBytes, func(group *topologypb.BlobGroup) {
		c.pushBatch(batchID, items[0].Data, group.Members)
	})
	if err != nil {
		return object.BatchRef{}, err
	}
	c.metrics.bundleBytes.Add(float64(len(encoded)))
	c.metrics.putBatchSeconds.Observe(time.Since(startTime).Seconds())
	return object.BatchRef{GroupID: groupID, BatchID: batchID}, nil
}

func (c *Client) addHint(nodeID topology.NodeID, groupID uint64) {
	c.hintMutex.Lock()
	c.hints[repairHint{nodeID, groupID}] = struct{}{}
	c.hintMutex.Unlock()
	c.hintAdded.Send()
}

// deliverHints asks members that lack an item to compare inventories, as soon as they are reachable.
func (c *Client) deliverHints(ctx context.Context) {
	for {
		select {
		case <-c.hintAdded:
		case <-ctx.Done():
			return
		}
		// The delay merges hints, and lets writes in flight reach the members that will be the sources.
		if !lifetime.Sleep(ctx, hintInterval) {
			return
		}
		c.hintMutex.Lock()
		hints := slices.Collect(maps.Keys(c.hints))
		clear(c.hints)
		c.hintMutex.Unlock()
		for _, hint := range hints {
			if !c.deliverHint(ctx, hint) {
				c.addHint(hint.nodeID, hint.groupID)
			}
		}
	}
}

// deliverHint reports whether the hint was delivered or has become obsolete.
func (c *Client) deliverHint(ctx context.Context, hint repairHint) (isDone bool) {
	clusterMap := c.env.View.GetState().Map
	if clusterMap.FindNode(hint.nodeID) == nil || !slices.Contains(clusterMap.FindBlobGroup(hint.groupID).GetMembers(), hint.nodeID) {
		return true
	}
	if !c.env.Peers.IsHealthy(hint.nodeID) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, hintInterval)
	defer cancel()
	_, err := compareMethod.Call(ctx, c.env.Peers.GetPeer(hint.nodeID), &blobpb.CompareRequest{GroupId: hint.groupID})
	return err == nil
}
