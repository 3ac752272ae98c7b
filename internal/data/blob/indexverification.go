package blob

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// A chunk store reads and writes single chunks as soon as it has replayed the packs above its checkpoint. Its rows may still
// name a pack that is missing or short, and it knows neither its damaged rows nor the sizes of its older packs. Until verifyIndex
// has read all of those, it therefore confirms no inventory, handoff, audit or erasure, and deletes nothing. See journal/lazy-start.md.

const (
	// maxVerificationWait bounds the part of the verification that delays a start. Small stores finish within it.
	maxVerificationWait = 200 * time.Millisecond
	// verificationTargetDuration sets the least rate of the loading of packs.
	verificationTargetDuration = 10 * time.Second
	concurrentPackLoads        = 8
)

var errIndexUnverified = errcode.New(errcode.Unavailable, "the blob holder has started, and is verifying its chunk index")

// startVerification returns once the index is verified or has failed, or after maxVerificationWait.
func (s *chunkStore) startVerification(onDamage func(uint64, error)) error {
	packs := s.packs.ListSegments()
	s.tasks.Start(func(ctx context.Context) {
		defer close(s.verificationEnded)
		for delay := minRereadDelay; ; delay = min(2*delay, maxRereadDelay) {
			err := s.verifyIndex(ctx, packs, onDamage)
			if s.isVerified.Store(err == nil); err == nil || ctx.Err() != nil || s.index.checkError(nil) != nil {
				return
			}
			s.env.Logger.Error("verifying the chunk index failed; retrying", "error", err)
			if !lifetime.Sleep(ctx, delay) {
				return
			}
		}
	})
	select {
	case <-s.verificationEnded:
	case <-time.After(maxVerificationWait):
	}
	return s.index.checkError(nil)
}

// verifyIndex reads the whole index. That verifies its checksums, computes the digests and the live bytes of each pack, and finds the
// rows that point to a missing or shortened pack. packs are those from the opening of the store, whose last one was still empty.
func (s *chunkStore) verifyIndex(ctx context.Context, packs []wal.SegmentInfo, onDamage func(uint64, error)) error {
	firstNewPack := packs[len(packs)-1].Number
	usages, err := s.loadPacks(ctx, packs[:len(packs)-1], onDamage)
	if err != nil {
		return err
	}
	for _, groupID := range s.listGroups() {
		for start := (itemID{}); start != maxItemID; {
			if start, err = s.verifyNextBucket(ctx, groupID, start, usages, firstNewPack); err != nil {
				return err
			}
		}
	}
	s.garbage.clearEstimates()
	s.garbage.addMeasurements(usages)
	return nil
}

func (s *chunkStore) loadPacks(ctx context.Context, packs []wal.SegmentInfo, onDamage func(uint64, error)) (packUsages, error) {
	share := s.env.Background.Repair
	defer share.RaiseFloor(uint64(len(packs))*minScrubItemBytes, verificationTargetDuration)()
	loaded := make([]wal.SegmentInfo, len(packs))
	loads, loadContext := errgroup.WithContext(ctx)
	for firstIndex := range min(len(packs), concurrentPackLoads) {
		loads.Go(func() (err error) {
			for index := firstIndex; index < len(packs); index += concurrentPackLoads {
				if loaded[index], err = s.packs.LoadSegment(packs[index].Number); err != nil && !isDamage(err) {
					return fmt.Errorf("load pack %d: %w", packs[index].Number, err)
				}
				if err := errors.Join(share.WaitForBytes(loadContext, minScrubItemBytes), s.index.checkError(nil)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	for _, pack := range loaded {
		if pack.IsDamaged {
			onDamage(pack.Number, fmt.Errorf("pack is unreadable or truncated, or has an invalid header: %w", wal.ErrCorrupt))
		}
	}
	return newPackUsages(loaded), nil
}

// verifyNextBucket verifies the first bucket of a group that has a row at or after start, and returns the end of that bucket.
func (s *chunkStore) verifyNextBucket(ctx context.Context, groupID uint64, start itemID, usages packUsages, firstNewPack uint64) (end itemID, err error) {
	end = maxItemID
	var ids []itemID
	err = s.index.scanGroup(groupID, start, end, func(entry chunkEntry) bool {
		ids = append(ids, entry.id)
		return false
	})
	if err != nil || len(ids) == 0 {
		return end, err
	}
	s.mutex.Lock()
	bucket := s.getBucket(groupID, ids[0])
	bucket.changeCount++
	s.mutex.Unlock()
	var dangling, doubtful []chunkEntry
	rowCount := 0
	_, err = s.computeBucket(groupID, ids[0].getBucket(), bucket, func(entry chunkEntry) {
		rowCount++
		usage := usages.addEntry(entry)
		switch {
		case entry.isTombstone():
		case entry.isDamaged:
			s.addDamageCandidate(entry)
		case entry.position.Segment >= firstNewPack || usage != nil && usage.IsDamaged:
			doubtful = append(doubtful, entry)
		case usage == nil || int64(entry.position.Offset)+wal.RecordOverheadBytes+int64(entry.position.Length) > usage.Bytes:
			dangling = append(dangling, entry)
		}
	})
	for index := 0; index < len(dangling) && err == nil; index++ {
		err = s.markDamaged(dangling[index], fmt.Errorf("pack %d is missing or short: %w", dangling[index].position.Segment, wal.ErrCorrupt))
	}
	// Only a read tells what a damaged pack still has. A new pack may have the number of a missing one, and so some rows of that one.
	for index := 0; index < len(doubtful) && err == nil; index++ {
		_, err = s.readEntry(doubtful[index])
		err = errors.Join(err, ctx.Err())
	}
	_, end = getBucketBounds(ids[0].getBucket())
	return end, errors.Join(err, s.env.Background.Repair.WaitForBytes(ctx, rowCount*chunkKeyBytes))
}
