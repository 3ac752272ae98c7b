package blob

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// arrivalTimeout bounds the wait of one call for batches that are on their way to this node. The
	// feed can overtake the third copy of a batch, or a push; the wait ends at the arrival. A node that receives
	// no batches does not wait.
	arrivalTimeout = 2 * time.Millisecond
	// maxAwaitedBatches separates that race from a replica that is catching up.
	maxAwaitedBatches    = 8
	maxLocationsPerFetch = 4096
	maxParallelGroups    = 16
	// A fetch of fewer bundles gets its part of readAllowance, since a read probably waits for it.
	fullAllowanceBundleCount = 256
)

// GetBundles returns the bundles in the order of refs, as object.OpenBundle does for ranges. It tries the local
// caches, the local log, and then the holders. The results are shared, and must not be modified.
//
// It starts no read once it has maxBytes, and reads large bundles from one group at most. It reads a large
// batch only for the first bundle. The bundles that it omits are nil. It never omits the first.
func (c *Client) GetBundles(ctx context.Context, refs []object.BundleRef, ranges keyspace.RangeSet, maxBytes int) ([][]byte, error) {
	startTime := time.Now()
	bundles := make([][]byte, len(refs))
	var remainingBytes atomic.Int64
	remainingBytes.Store(int64(maxBytes))
	if c.local == nil || !c.local.findBundles(refs, ranges, bundles, &remainingBytes) {
		if err := c.fetchBundles(ctx, refs, ranges, bundles, &remainingBytes, true); err != nil {
			return nil, err
		}
	}
	c.metrics.bundleSeconds.Observe(time.Since(startTime).Seconds())
	return bundles, nil
}

// TryGetBundles is GetBundles for a caller with another source. It omits large bundles, and returns nil after an error.
func (c *Client) TryGetBundles(ctx context.Context, refs []object.BundleRef, ranges keyspace.RangeSet, maxBytes int) [][]byte {
	bundles := make([][]byte, len(refs))
	var remainingBytes atomic.Int64
	remainingBytes.Store(int64(maxBytes))
	if c.fetchBundles(ctx, refs, ranges, bundles, &remainingBytes, false) != nil {
		return nil
	}
	return bundles
}

// bundleRun is consecutive references to one batch, and the slots for their bundles.
type bundleRun struct {
	refs    []object.BundleRef
	ranges  keyspace.RangeSet
	bundles [][]byte
	// remainingBytes is shared by the runs of one GetBundles.
	remainingBytes *atomic.Int64
}

// fillFromBatch sets the missing bundles that reader has unless err is set, and reports whether none is left.
func (r bundleRun) fillFromBatch(reader batchReader, err error) (isComplete bool) {
	if err != nil {
		return false
	}
	isComplete = true
	foundBytes := 0
	for index := range r.refs {
		if r.bundles[index] != nil {
			continue
		}
		if bundle, isValid := object.OpenBundle(reader.findBundle(r.refs[index].Index), r.refs[index].Hash, r.ranges); bundle != nil && isValid {
			r.bundles[index], foundBytes = bundle, foundBytes+len(bundle)
		} else {
			isComplete = false
		}
	}
	if 2*foundBytes < len(reader.body) {
		// The caller counts only the bundles, so they must not retain the rest of the batch.
		for index := range r.bundles {
			r.bundles[index] = slices.Clone(r.bundles[index])
		}
	}
	r.remainingBytes.Add(-int64(foundBytes))
	return isComplete
}

// findBundles sets the bundles that this node has, until remainingBytes are spent. It reports whether it
// found all that it looked for.
func (h *Holder) findBundles(refs []object.BundleRef, ranges keyspace.RangeSet, bundles [][]byte, remainingBytes *atomic.Int64) (isComplete bool) {
	var incompleteRuns []bundleRun
	h.opened.isEnabled.Store(ranges.Covers(keyspace.FullRange))
	for start, end := 0, 0; start < len(refs) && (start == 0 || remainingBytes.Load() > 0); start = end {
		batchRef := refs[start].Batch
		for end < len(refs) && refs[end].Batch == batchRef {
			end++
		}
		run := bundleRun{refs[start:end], ranges, bundles[start:end], remainingBytes}
		if h.opened.fillRun(run) {
			continue
		}
		cached, _ := h.cache.findBatch(batchRef.BatchID)
		if start > 0 && getDecompressedBytes(cached) > maxUnreservedBatchBytes {
			break
		}
		if cached != nil && run.fillFromBatch(h.cache.openBatch(batchRef.BatchID, cached)) {
			continue
		}
		if start > 0 && h.batches.getBatchBytes(batchRef.GroupID, batchRef.BatchID) > maxUnreservedBatchBytes {
			break
		}
		// After a read error the other holders serve the batch.
		if h.env.Disk.IsStalled() {
			incompleteRuns = append(incompleteRuns, run)
		} else if item, _ := h.batches.readItem(batchRef.GroupID, itemID{sequence: batchRef.BatchID}); item == nil || !run.fillFromBatch(newBatchReader(item.Data)) {
			incompleteRuns = append(incompleteRuns, run)
		}
	}
	return len(incompleteRuns) == 0 || (len(incompleteRuns) <= maxAwaitedBatches && h.cache.hasBatches() && h.waitForBatches(incompleteRuns))
}

// waitForBatches fills runs from batches that enter the cache within arrivalTimeout.
func (h *Holder) waitForBatches(runs []bundleRun) (isComplete bool) {
	timer := time.NewTimer(arrivalTimeout)
	defer timer.Stop()
	for len(runs) > 0 {
		batch, inserted := h.cache.findBatch(runs[0].refs[0].Batch.BatchID)
		if batch != nil {
			if !runs[0].fillFromBatch(h.cache.openBatch(runs[0].refs[0].Batch.BatchID, batch)) {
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

// fetchBundles sets nil bundles from remote holders, the earliest first.
func (c *Client) fetchBundles(ctx context.Context, refs []object.BundleRef, ranges keyspace.RangeSet, bundles [][]byte, remainingBytes *atomic.Int64, allowsBulk bool) error {
	var groupIDs []uint64
	indexesByGroup := map[uint64][]int{}
	for index, ref := range refs {
		if bundles[index] == nil {
			if indexesByGroup[ref.Batch.GroupID] == nil {
				groupIDs = append(groupIDs, ref.Batch.GroupID)
			}
			indexesByGroup[ref.Batch.GroupID] = append(indexesByGroup[ref.Batch.GroupID], index)
		}
	}
	fetchers, ctx := errgroup.WithContext(ctx)
	fetchers.SetLimit(maxParallelGroups)
	for position, groupID := range groupIDs {
		c.metrics.fetchedBundles.Add(float64(len(indexesByGroup[groupID])))
		for indexes := range slices.Chunk(indexesByGroup[groupID], maxLocationsPerFetch) {
			fetch := &bundleFetch{groupID: groupID, refs: refs, ranges: ranges, indexes: indexes, bundles: bundles, remainingBytes: remainingBytes, allowsBulk: allowsBulk && position == 0, budget: c.fetchedBatches}
			allowance := readAllowance * time.Duration(min(len(indexes), fullAllowanceBundleCount)) / fullAllowanceBundleCount
			fetchers.Go(func() error { return c.readFromHolders(ctx, groupID, allowance, fetch.readFromHolder) })
		}
	}
	return fetchers.Wait()
}

// bundleFetch collects the bundles of one group. No single holder need have them all, so the hedged
// attempts share their results.
type bundleFetch struct {
	groupID uint64
	refs    []object.BundleRef
	ranges  keyspace.RangeSet
	// indexes selects the refs and bundles of this fetch.
	indexes []int
	// remainingBytes is shared by the fetches of one GetBundles.
	remainingBytes *atomic.Int64
	// allowsBulk permits answers with a bundle of any size.
	allowsBulk bool
	budget     largeBatchBudget

	mutex   sync.Mutex
	bundles [][]byte
}

func (f *bundleFetch) listMissing(indexes []int) []int {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return f.bundles[index] != nil })
}

// lacksFirstBundle reports whether f has yet to fetch the bundle that GetBundles never omits.
func (f *bundleFetch) lacksFirstBundle() bool {
	return f.allowsBulk && f.indexes[0] == 0 && len(f.listMissing(f.indexes[:1])) > 0
}

// readFromHolder asks on the bundle lane, and on the bulk lane for what does not fit that answer.
func (f *bundleFetch) readFromHolder(ctx context.Context, peer *transport.Peer) (isLacking bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	for pending, isBulk := f.listMissing(f.indexes), false; len(pending) > 0; isBulk = true {
		if isBulk && !f.allowsBulk || f.remainingBytes.Load() <= 0 && !f.lacksFirstBundle() {
			return isLacking, nil
		}
		answeredCount, omittedBytes, err := f.requestBundles(ctx, isBulk, peer, pending, maxUnreservedBatchBytes, &isLacking)
		if err == nil && omittedBytes > 0 && pending[answeredCount] == 0 && f.allowsBulk {
			err = f.budget.runReserved(ctx, omittedBytes, func() (err error) {
				// Another attempt may have fetched the bundle during the wait.
				if f.lacksFirstBundle() {
					pending = slices.DeleteFunc(pending, func(index int) bool { return f.refs[index].Batch != f.refs[0].Batch })
					_, _, err = f.requestBundles(ctx, true, peer, pending, 0, &isLacking)
				}
				return err
			})
		}
		if err != nil || omittedBytes > 0 && !f.lacksFirstBundle() {
			return isLacking, err
		}
		if omittedBytes > 0 || isBulk && answeredCount == 0 {
			break
		}
		pending = f.listMissing(pending[answeredCount:])
	}
	if missing := f.listMissing(f.indexes); len(missing) > 0 {
		ref := f.refs[missing[0]]
		return isLacking, fmt.Errorf("%d bundles are missing, the first at index %d of batch %d", len(missing), ref.Index, ref.Batch.BatchID)
	}
	return isLacking, nil
}

// requestBundles asks peer for the bundles with the given indexes, and sets isLacking if one of the first
// answeredCount is missing there. omittedBytes is the OmittedBatchBytes of the response.
func (f *bundleFetch) requestBundles(ctx context.Context, isBulk bool, peer *transport.Peer, indexes []int, maxBatchBytes uint64, isLacking *bool) (answeredCount int, omittedBytes uint64, err error) {
	request := &blobpb.GetBundlesRequest{GroupId: f.groupID, Locations: make([]*blobpb.BundleLocation, len(indexes)), MaxBatchBytes: maxBatchBytes}
	for position, index := range indexes {
		request.Locations[position] = &blobpb.BundleLocation{BatchId: f.refs[index].Batch.BatchID, Index: f.refs[index].Index}
	}
	method := getSmallBundlesMethod
	if isBulk {
		// The ranges may be larger than a small response.
		method, request.Ranges = getBulkBundlesMethod, topology.EncodeRangeSet(f.ranges)
	}
	response, err := method.Call(ctx, peer, request)
	if err != nil {
		return 0, 0, err
	}
	if len(response.Bundles) > len(indexes) || len(response.Bundles) == len(indexes) && response.OmittedBatchBytes > 0 {
		return 0, 0, fmt.Errorf("response has %d bundles for %d locations", len(response.Bundles), len(indexes))
	}
	for position, content := range response.Bundles {
		index := indexes[position]
		bundle, isValid := object.OpenBundle(content, f.refs[index].Hash, f.ranges)
		if !isValid {
			*isLacking = true
			continue
		}
		if bundle == nil {
			bundle = []byte{} // An empty bundle is not a missing one.
		}
		f.mutex.Lock()
		if f.bundles[index] == nil {
			f.bundles[index] = bundle
			f.remainingBytes.Add(-int64(len(bundle)))
		}
		f.mutex.Unlock()
	}
	return len(response.Bundles), response.OmittedBatchBytes, nil
}
