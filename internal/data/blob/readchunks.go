package blob

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	maxChunksPerFetch = 512
	// bulkHedgeDelay is the wait for one holder of a fetch of many chunks. Nobody waits for a single
	// such fetch, so it is long enough that a busy cluster does not repeat the work.
	bulkHedgeDelay = 250 * time.Millisecond
)

// TryGetChunks returns the verified bytes of small chunks in the order of refs, with one call for
// many chunks of a blob group. An element is nil if that call did not supply it. The caller then
// uses GetChunk, which tries every holder and reports the cause.
func (c *Client) TryGetChunks(ctx context.Context, refs []object.ChunkRef) [][]byte {
	indexesByGroup := map[uint64][]int{}
	for index, ref := range refs {
		indexesByGroup[ref.GroupID] = append(indexesByGroup[ref.GroupID], index)
	}
	chunks := make([][]byte, len(refs))
	var fetchers errgroup.Group
	fetchers.SetLimit(maxParallelGroups)
	for groupID, groupIndexes := range indexesByGroup {
		for indexes := range slices.Chunk(groupIndexes, maxChunksPerFetch) {
			fetchers.Go(func() error {
				c.fetchChunks(ctx, groupID, refs, indexes, chunks)
				return nil
			})
		}
	}
	_ = fetchers.Wait()
	return chunks
}

// fetchChunks sets chunks[index] for each of indexes that the first answering holder has intact.
func (c *Client) fetchChunks(ctx context.Context, groupID uint64, refs []object.ChunkRef, indexes []int, chunks [][]byte) {
	holders, err := c.listHolders(ctx, groupID)
	if err != nil {
		return
	}
	if c.env.Disk.IsStalled() {
		// A local call that begins now would not be abandoned.
		holders = slices.DeleteFunc(holders, func(id uint64) bool { return id == c.env.NodeID })
	}
	request := &blobpb.FetchRequest{GroupId: groupID, Kind: blobpb.Kind_KIND_CHUNK}
	for _, index := range indexes {
		request.Ids = appendItemIDs(request.Ids, convertChunkID(refs[index].ID))
	}
	ctx, cancel := context.WithTimeout(ctx, readRetryWindow)
	defer cancel()
	response, err := transport.Hedge(ctx, len(holders), bulkHedgeDelay, func(ctx context.Context, index int) (*blobpb.FetchResponse, error) {
		fetch := func() (*blobpb.FetchResponse, error) {
			return fetchMethod.Call(ctx, c.env.Peers.GetPeer(holders[index]), request)
		}
		if holders[index] == c.env.NodeID {
			return disk.RunRead(c.env.Disk, fetch)
		}
		return fetch()
	})
	if err != nil {
		return
	}
	itemsByID := make(map[itemID]*blobpb.Item, len(response.Items))
	for _, item := range response.Items {
		itemsByID[getItemID(item)] = item
	}
	for _, index := range indexes {
		if item := itemsByID[convertChunkID(refs[index].ID)]; isChunkIntact(item, refs[index]) {
			chunks[index] = item.Data
			c.metrics.chunkReads.Inc()
		}
	}
}
