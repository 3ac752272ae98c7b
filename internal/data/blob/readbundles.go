package blob

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// arrivalTimeout bounds the wait of one call for batches that are on their way to this node. The
	// feed can overtake the third copy of a batch, or a push; the wait ends at the arrival.
	arrivalTimeout = 2 * time.Millisecond
	// maxAwaitedBatches separates that race from a replica that is catching up.
	maxAwaitedBatches    = 8
	maxLocationsPerFetch = 4096
	maxParallelGroups    = 16
)

// GetBundles returns the bundles in the order of refs, with their hashes verified. It tries the local
// cache, the local log, and then the holders. The results are shared, and must not be modified.
func (c *Client) GetBundles(ctx context.Context, refs []object.BundleRef) ([][]byte, error) {
	startTime := time.Now()
	bundles := make([][]byte, len(refs))
	if c.local == nil || !c.local.findBundles(refs, bundles) {
		if err := c.fetchBundles(ctx, refs, bundles); err != nil {
			return nil, err
		}
	}
	c.metrics.bundleSeconds.Observe(time.Since(startTime).Seconds())
	return bundles, nil
}

// bundleRun is consecutive references to one batch, and the slots for their bundles.
type bundleRun struct {
	refs    []object.BundleRef
	bundles [][]byte
}

// fillFromBatch sets the missing bundles that the encoded batch has, and reports whether none is left.
func (r bundleRun) fillFromBatch(batch []byte) (isComplete bool) {
	reader, err := newBatchReader(batch)
	if err != nil {
		return false
	}
	isComplete = true
	for index := range r.refs {
		if r.bundles[index] != nil {
			continue
		}
		if bundle := reader.findBundle(r.refs[index].Index); bundle != nil && object.HashBundle(bundle) == r.refs[index].Hash {
			r.bundles[index] = bundle
		} else {
			isComplete = false
		}
	}
	return isComplete
}

// findBundles sets the bundles that this node has, and reports whether that is all of them.
func (h *Holder) findBundles(refs []object.BundleRef, bundles [][]byte) (isComplete bool) {
	var incompleteRuns []bundleRun
	for start, end := 0, 0; start < len(refs); start = end {
		batchRef := refs[start].Batch
		for end < len(refs) && refs[end].Batch == batchRef {
			end++
		}
		run := bundleRun{refs[start:end], bundles[start:end]}
		if batch, _ := h.cache.findBatch(batchRef.BatchID); batch != nil && run.fillFromBatch(batch) {
			continue
		}
		// After a read error the other holders serve the batch.
		if h.env.Disk.IsStalled() {
			incompleteRuns = append(incompleteRuns, run)
		} else if item, _ := h.batches.readItem(batchRef.GroupID, itemID{sequence: batchRef.BatchID}); item == nil || !run.fillFromBatch(item.Data) {
			incompleteRuns = append(incompleteRuns, run)
		}
	}
	return len(incompleteRuns) == 0 || (len(incompleteRuns) <= maxAwaitedBatches && h.waitForBatches(incompleteRuns))
}

// waitForBatches fills runs from batches that enter the cache within arrivalTimeout.
func (h *Holder) waitForBatches(runs []bundleRun) (isComplete bool) {
	timer := time.NewTimer(arrivalTimeout)
	defer timer.Stop()
	for len(runs) > 0 {
		batch, inserted := h.cache.findBatch(runs[0].refs[0].Batch.BatchID)
		if batch != nil {
			if !runs[0].fillFromBatch(batch) {
				return false
			}
			runs = runs[1:]
			continue
		}
		select {
		case <-inserted:
		case <-timer.C:
			return false
		}
	}
	return true
}

// fetchBundles sets the nil bundles from remote holders.
func (c *Client) fetchBundles(ctx context.Context, refs []object.BundleRef, bundles [][]byte) error {
	indexesByGroup := map[uint64][]int{}
	for index, ref := range refs {
		if bundles[index] == nil {
			indexesByGroup[ref.Batch.GroupID] = append(indexesByGroup[ref.Batch.GroupID], index)
		}
	}
	fetchers, ctx := errgroup.WithContext(ctx)
	fetchers.SetLimit(maxParallelGroups)
	for groupID, groupIndexes := range indexesByGroup {
		c.metrics.fetchedBundles.Add(float64(len(groupIndexes)))
		for indexes := range slices.Chunk(groupIndexes, maxLocationsPerFetch) {
			fetch := &bundleFetch{groupID: groupID, refs: refs, indexes: indexes, bundles: bundles}
			fetchers.Go(func() error { return c.readFromHolders(ctx, groupID, readHedgeDelay, fetch.readFromHolder) })
		}
	}
	return fetchers.Wait()
}

// bundleFetch collects the bundles of one group. No single holder need have them all, so the hedged
// attempts share their results.
type bundleFetch struct {
	groupID uint64
	refs    []object.BundleRef
	// indexes selects the refs and bundles of this fetch.
	indexes []int

	mutex   sync.Mutex
	bundles [][]byte
}

func (f *bundleFetch) listMissing(indexes []int) []int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return f.bundles[index] != nil })
}

// readFromHolder asks on the bundle lane, and on the bulk lane for what does not fit that answer.
func (f *bundleFetch) readFromHolder(ctx context.Context, peer *transport.Peer) (isLacking bool, err error) {
	method := getSmallBundlesMethod
	for pending, isBulk := f.listMissing(f.indexes), false; len(pending) > 0; method, isBulk = getBulkBundlesMethod, true {
		request := &blobpb.GetBundlesRequest{GroupId: f.groupID, Locations: make([]*blobpb.BundleLocation, len(pending))}
		for position, index := range pending {
			request.Locations[position] = &blobpb.BundleLocation{BatchId: f.refs[index].Batch.BatchID, Index: f.refs[index].Index}
		}
		response, err := method.Call(ctx, peer, request)
		if err != nil {
			return isLacking, err
		}
		if len(response.Bundles) > len(pending) || (isBulk && len(response.Bundles) == 0) {
			return isLacking, fmt.Errorf("response has %d bundles for %d locations", len(response.Bundles), len(pending))
		}
		for position, bundle := range response.Bundles {
			index := pending[position]
			if object.HashBundle(bundle) != f.refs[index].Hash {
				isLacking = true
				continue
			}
			if bundle == nil {
				bundle = []byte{} // An empty bundle is not a missing one.
			}
			f.mutex.Lock()
			f.bundles[index] = bundle
			f.mutex.Unlock()
		}
		pending = f.listMissing(pending[len(response.Bundles):])
	}
	if missing := f.listMissing(f.indexes); len(missing) > 0 {
		ref := f.refs[missing[0]]
		return isLacking, fmt.Errorf("%d bundles are missing, the first at index %d of batch %d", len(missing), ref.Index, ref.Batch.BatchID)
	}
	return isLacking, nil
}
