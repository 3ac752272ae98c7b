package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
)

// Each member encodes its own replica, offers the header to the nine holders, and sends the fragments that they lack. Encoders give equal
// bytes, so no progress is stored, and a crash at any step only repeats the work.

// Passes follow each other at a quarter of the coding delay, within these bounds.
const (
	minConversionInterval = time.Second
	maxConversionInterval = time.Minute
)

// runConversions codes and decodes the chunks of the groups in which the node is a member.
func (h *Holder) runConversions(ctx context.Context) {
	for h.waitForVerification(ctx) {
		state, startTime := h.env.View.GetState(), time.Now()
		groups := slices.DeleteFunc(slices.Clone(state.Map.BlobGroups), func(group *topologypb.BlobGroup) bool {
			return group.Coding == nil || !slices.Contains(group.Members, h.env.NodeID)
		})
		if len(groups) == 0 {
			h.mapChanged.Wait(ctx)
			continue
		}
		interval := min(time.Duration(state.Map.CodingDelayMs)*time.Millisecond/4, maxConversionInterval)
		if err := errors.Join(h.decodeGroups(ctx, groups), h.codeGroups(ctx, state, groups)); err != nil {
			h.env.Logger.Debug("a conversion of chunks did not finish", "error", err)
			interval = min(max(maxComparisonDelay, time.Since(startTime)), maxConversionInterval)
		}
		if lifetime.Sleep(ctx, minConversionInterval) {
			h.mapChanged.WaitWithTimeout(ctx, interval-minConversionInterval)
		}
	}
}

// canCode reports whether the node may replace replicas of group, which may be nil, with stubs.
func (h *Holder) canCode(group *topologypb.BlobGroup) bool {
	coding := group.GetCoding()
	return coding != nil && !coding.IsDecoding && len(coding.Successors)+len(group.PendingHandoffs) == 0 && group.MoveEpoch == 0 &&
		slices.Contains(group.Members, h.env.NodeID) &&
		!slices.ContainsFunc(coding.Holders, func(id topology.NodeID) bool { return h.isRemoved(id) || !h.env.Peers.IsHealthy(id) })
}

// codingTask is one bucket of a group. The members begin with different groups, so that each fragment is mostly sent once.
type codingTask struct {
	groupID, bucket uint64
	rank            int
}

// codeGroups codes the chunks that have reached the coding delay. It takes the buckets in the order of their writes, so whole packs become garbage.
func (h *Holder) codeGroups(ctx context.Context, state *topology.State, groups []*topologypb.BlobGroup) error {
	if state.Map.CodingDelayMs == 0 || state.Watermarks.LogTimeMs < state.Map.CodingDelayMs {
		return nil
	}
	end := itemID{epoch: (state.Watermarks.LogTimeMs - state.Map.CodingDelayMs) / 1000}
	var tasks []codingTask
	var totalBytes uint64
	var errs []error
	for _, index := range rand.Perm(len(groups)) {
		group := groups[index]
		rank := (slices.Index(group.Members, h.env.NodeID) + int(group.Id)) % len(group.Members)
		errs = append(errs, h.useChunks(func(chunks *chunkStore) error {
			return chunks.visitBuckets(group.Id, end.getBucket(), func(number uint64, bucket chunkBucket) {
				if bucket.codableBytes > 0 && !group.Coding.IsDecoding {
					tasks, totalBytes = append(tasks, codingTask{group.Id, number, rank}), totalBytes+bucket.codableBytes
				}
			})
		}))
	}
	slices.SortStableFunc(tasks, func(a, b codingTask) int { return cmp.Or(cmp.Compare(a.bucket, b.bucket), a.rank-b.rank) })
	defer h.env.Background.Maintenance.RaiseFloor(totalBytes, copyTargetDuration)()
	hasFailed, hasGarbage := map[uint64]bool{}, false
	for index, task := range tasks {
		if group := h.findGroup(task.groupID); !hasFailed[task.groupID] {
			err := fmt.Errorf("blob group %d is in a move, or has an unreachable fragment holder", task.groupID)
			if h.canCode(group) {
				isOld := func(entry chunkEntry) bool { return entry.isCodable() && entry.id.epoch < end.epoch }
				err = h.visitBatches(group.Id, task.bucket, isOld, func(entries []chunkEntry) error {
					hasGarbage = true
					return h.codeChunks(ctx, group, entries)
				})
			}
			hasFailed[task.groupID], errs = err != nil, append(errs, err)
		}
		if hasGarbage && (index+1 == len(tasks) || tasks[index+1].bucket != task.bucket) {
			h.compactionRequested.Send()
			hasGarbage = false
		}
	}
	return errors.Join(errs...)
}

// visitBatches calls visit with the selected rows of a bucket, in batches of about MaxChunkBytes of chunks. Then it updates the reported sizes.
func (h *Holder) visitBatches(groupID, bucket uint64, isSelected func(chunkEntry) bool, visit func([]chunkEntry) error) error {
	var entries []chunkEntry
	err := visitBucketPages(bucket, func(start itemID) ([]itemID, error) {
		err := h.useChunks(func(chunks *chunkStore) (err error) {
			entries, err = chunks.selectEntries(groupID, start, isSelected)
			return err
		})
		return listEntryIDs(entries), err
	}, func([]itemID) error {
		for len(entries) > 0 {
			count := 0
			for byteCount := uint32(0); count < len(entries) && byteCount < MaxChunkBytes; count++ {
				byteCount += max(entries[count].position.Length, entries[count].stub.chunkBytes)
			}
			if err := visit(entries[:count]); err != nil {
				return err
			}
			entries = entries[count:]
		}
		return nil
	})
	return errors.Join(err, h.useChunks(func(chunks *chunkStore) error { return chunks.refreshBucket(groupID, bucket) }))
}

// codedChunk is a replica with its fragments.
type codedChunk struct {
	entry     chunkEntry
	header    erasure.Header
	fragments erasure.Fragments
}

// codeChunks replaces the replicas of the ascending entries with stubs, once all nine holders have confirmed their fragments at the epoch of group.
func (h *Holder) codeChunks(ctx context.Context, group *topologypb.BlobGroup, entries []chunkEntry) error {
	coded, byteCount, err := h.encodeChunks(entries)
	if err = errors.Join(err, h.env.Background.Maintenance.WaitForBytes(ctx, byteCount)); err != nil || len(coded) == 0 {
		return err
	}
	var senders errgroup.Group
	for index, holder := range group.Coding.Holders {
		senders.Go(func() error { return h.placeFragments(ctx, fragmentSender{h, group, index, holder}, coded) })
	}
	if err := senders.Wait(); err != nil {
		return err
	}
	entries, stubs := make([]chunkEntry, len(coded)), make([]*blobpb.Item, len(coded))
	for index, chunk := range coded {
		entries[index], stubs[index] = chunk.entry, newStub(chunk.entry.id, group.DecodedCount+1, chunk.header)
	}
	return runLocked(ctx, h.stubLock, func() error {
		if epoch := h.findGroup(group.Id).GetEpoch(); epoch != group.Epoch {
			return fmt.Errorf("blob group %d has changed from epoch %d to %d", group.Id, group.Epoch, epoch)
		}
		return h.useChunks(func(chunks *chunkStore) error {
			replacedCount, err := chunks.replaceItems(entries, stubs)
			h.metrics.codedBytes.Add(float64(byteCount * replacedCount / len(entries)))
			return err
		})
	})
}

// encodeChunks omits the chunks that have been swept, moved or damaged. A later pass finds those that remain.
func (h *Holder) encodeChunks(entries []chunkEntry) (coded []codedChunk, byteCount int, err error) {
	err = h.useChunks(func(chunks *chunkStore) error {
		for _, entry := range entries {
			if !chunks.isCurrentEntry(entry) {
				continue
			}
			item, err := chunks.readEntry(entry)
			if err != nil {
				return err
			} else if item == nil || item.IsStub {
				continue
			}
			header, fragments, err := erasure.Encode(item.Data, item.Checksum)
			if err != nil {
				h.env.Logger.Error("a chunk stays replicated, because its fragments fail their check", "group", entry.groupID, "epoch", entry.id.epoch, "sequence", entry.id.sequence, "error", err)
				continue
			}
			coded, byteCount = append(coded, codedChunk{entry, header, fragments}), byteCount+len(item.Data)
		}
		return nil
	})
	return coded, byteCount, err
}

// placeFragments returns nil once the target of sender has a synced fragment with the header of each of coded.
func (h *Holder) placeFragments(ctx context.Context, sender fragmentSender, coded []codedChunk) error {
	ids, headers := make([]itemID, len(coded)), make([][]byte, len(coded))
	for index := range coded {
		ids[index], headers[index] = coded[index].entry.id, coded[index].header[:]
	}
	missingIDs, offer, err := sender.offerFragments(ctx, ids, headers)
	if err != nil || len(missingIDs) == 0 {
		return err
	}
	var items []*blobpb.Item
	err = h.useChunks(func(chunks *chunkStore) error {
		for _, chunk := range coded {
			// This check follows the offer. See fragmentState.sweepToken.
			if !chunks.isCurrentEntry(chunk.entry) {
				return fmt.Errorf("chunk %v has been swept or moved during its conversion", chunk.entry.id)
			}
			if slices.Contains(missingIDs, chunk.entry.id) {
				items = append(items, newItem(chunk.entry.id, chunk.fragments[sender.index]))
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return sender.sendFragments(ctx, offer.SweepToken, items)
}

// waitForEarlierStubs returns once every stub of an earlier epoch than the map's is in the index.
func (h *Holder) waitForEarlierStubs(ctx context.Context) error {
	return runLocked(ctx, h.stubLock, func() error { return nil })
}
