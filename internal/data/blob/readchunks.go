package blob

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	maxChunksPerFetch = 512
	// bulkHedgeDelay is the wait for one holder of a fetch of many chunks. Nobody waits for a single
	// such fetch, so it is long enough that a busy cluster does not repeat the work.
	bulkHedgeDelay = 250 * time.Millisecond
)

var errNoHolderLeft = errors.New("every holder of a blob group has been asked")

// chunkFetch is the state of one call of TryGetChunks.
type chunkFetch struct {
	client *Client
	refs   []object.ChunkRef
	// holders has the result of listHolders for each group.
	holders map[uint64][]topology.NodeID

	mutex  sync.Mutex
	chunks [][]byte
}

// TryGetChunks returns the verified bytes of small chunks in the order of refs. It asks few holders, each
// for many chunks in one call. An element is nil if that call did not supply it. The caller then
// uses GetChunk, which tries every holder and reports the cause.
func (c *Client) TryGetChunks(ctx context.Context, refs []object.ChunkRef) [][]byte {
	if len(refs) == 0 {
		return nil
	}
	fetch := &chunkFetch{client: c, refs: refs, holders: map[uint64][]topology.NodeID{}, chunks: make([][]byte, len(refs))}
	indexes := make([]int, len(refs))
	for index, ref := range refs {
		indexes[index] = index
		if _, isListed := fetch.holders[ref.GroupID]; !isListed {
			fetch.holders[ref.GroupID], _ = c.listHolders(ctx, ref.GroupID)
		}
	}
	var excluded []topology.NodeID
	if c.env.Disk.IsStalled() {
		// A local call that begins now would not be abandoned.
		excluded = []topology.NodeID{c.env.NodeID}
	}
	_ = fetch.fetchChunks(ctx, indexes, excluded)
	return fetch.chunks
}

// fetchChunks requests the chunks at indexes from holders outside excluded. Those of a holder that fails or is slow are assigned again.
func (f *chunkFetch) fetchChunks(ctx context.Context, indexes []int, excluded []topology.NodeID) (err error) {
	candidates := map[uint64][]topology.NodeID{}
	for _, index := range indexes {
		if groupID := f.refs[index].GroupID; candidates[groupID] == nil {
			candidates[groupID] = f.listCandidates(groupID, excluded)
		}
	}
	assigned, indexesByHolder := assignHolders(candidates), map[topology.NodeID][]int{}
	for _, index := range indexes {
		if holder, isAssigned := assigned[f.refs[index].GroupID]; isAssigned {
			indexesByHolder[holder] = append(indexesByHolder[holder], index)
		} else {
			err = errNoHolderLeft
		}
	}
	var calls errgroup.Group
	calls.SetLimit(maxParallelGroups)
	for holder, holderIndexes := range indexesByHolder {
		for part := range slices.Chunk(holderIndexes, maxChunksPerFetch) {
			calls.Go(func() error {
				ctx, cancel := context.WithTimeout(ctx, readRetryWindow)
				defer cancel()
				_, err := hedge.Run(ctx, &f.client.bulkReadHedges, 2, bulkHedgeDelay, func(ctx context.Context, attempt int) (struct{}, error) {
					if attempt == 0 {
						return struct{}{}, f.callHolder(ctx, holder, part)
					}
					return struct{}{}, f.fetchChunks(ctx, part, append(slices.Clip(excluded), holder))
				})
				return err
			})
		}
	}
	return errors.Join(err, calls.Wait())
}

// listCandidates returns the equally good holders of a group outside excluded: this node, or else the responsive
// members, or else the next holder.
func (f *chunkFetch) listCandidates(groupID uint64, excluded []topology.NodeID) []topology.NodeID {
	env := &f.client.env
	state := env.View.GetState()
	members := state.Map.FindBlobGroup(groupID).GetMembers()
	var responsive, others []topology.NodeID
	for _, id := range f.holders[groupID] {
		switch isMember := slices.Contains(members, id); {
		case slices.Contains(excluded, id):
		case isMember && id == env.NodeID:
			return []topology.NodeID{id}
		case isMember && env.Peers.IsHealthy(id) && !state.IsSlow(id):
			responsive = append(responsive, id)
		default:
			others = append(others, id)
		}
	}
	if len(responsive) > 0 {
		return responsive
	}
	return others[:min(1, len(others))]
}

// assignHolders chooses one of the candidates of each group that has any, with few distinct nodes: a greedy set cover.
// Among equal nodes it takes the one that a group lists first.
func assignHolders(candidates map[uint64][]topology.NodeID) map[uint64]topology.NodeID {
	groupsByNode, unassignedCounts, maxCount := map[topology.NodeID][]uint64{}, map[topology.NodeID]int{}, 0
	var nodes []topology.NodeID
	for _, groupID := range slices.Sorted(maps.Keys(candidates)) {
		for _, id := range candidates[groupID] {
			nodes, groupsByNode[id] = append(nodes, id), append(groupsByNode[id], groupID)
			unassignedCounts[id]++
			maxCount = max(maxCount, unassignedCounts[id])
		}
	}
	assigned := make(map[uint64]topology.NodeID, len(candidates))
	for count := maxCount; count > 0 && len(assigned) < len(candidates); count-- {
		for _, id := range nodes {
			if unassignedCounts[id] < count {
				continue
			}
			for _, groupID := range groupsByNode[id] {
				if _, isAssigned := assigned[groupID]; !isAssigned {
					assigned[groupID] = id
					for _, candidate := range candidates[groupID] {
						unassignedCounts[candidate]--
					}
				}
			}
		}
	}
	return assigned
}

// callHolder stores the chunks at indexes that holder has intact.
func (f *chunkFetch) callHolder(ctx context.Context, holder topology.NodeID, indexes []int) (err error) {
	env, request := &f.client.env, &blobpb.FetchChunksRequest{}
	for _, index := range indexes {
		request.GroupIds, request.Ids = append(request.GroupIds, f.refs[index].GroupID), appendItemIDs(request.Ids, convertChunkID(f.refs[index].ID))
	}
	sendRequest := func() (*blobpb.FetchChunksResponse, error) {
		return fetchChunksMethod.Call(ctx, env.Peers.GetPeer(holder), request)
	}
	var response *blobpb.FetchChunksResponse
	if holder == env.NodeID {
		response, err = disk.RunRead(env.Disk, sendRequest)
	} else {
		response, err = sendRequest()
	}
	if err != nil {
		return err
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for position, index := range indexes[:min(len(indexes), len(response.Chunks))] {
		if data := response.Chunks[position]; f.chunks[index] == nil && isChunkIntact(&blobpb.Item{Data: data}, f.refs[index]) {
			f.chunks[index] = data
			f.client.metrics.chunkReads.Inc()
		}
	}
	return nil
}

func (h *Holder) handleFetchChunks(ctx context.Context, request *blobpb.FetchChunksRequest) (*blobpb.FetchChunksResponse, error) {
	ids, err := decodeItemIDs(request.Ids)
	if err != nil {
		return nil, err
	} else if len(ids) != len(request.GroupIds) {
		return nil, errcode.New(errcode.InvalidArgument, "the request has %d ids and %d group_ids", len(ids), len(request.GroupIds))
	}
	lease := h.env.Processors.NewLease()
	lease.Acquire()
	defer lease.Release()
	ticket, err := h.chunkAdmission.admitRead(ctx)
	if err != nil {
		return nil, err
	}
	defer h.chunkAdmission.reads.Release(ticket)
	response := &blobpb.FetchChunksResponse{}
	return response, h.useUnverifiedChunks(func(store *chunkStore) error {
		entries, err := store.index.findEntries(request.GroupIds, ids, lease.Acquire)
		if err != nil {
			return err
		}
		for index, byteCount := 0, 0; index < len(ids) && byteCount < maxBulkResponseBytes; index++ {
			lease.Acquire()
			item, err := store.readEntry(entries[index])
			if err != nil {
				return err
			}
			response.Chunks, byteCount = append(response.Chunks, item.GetData()), byteCount+len(item.GetData())
		}
		return nil
	})
}
