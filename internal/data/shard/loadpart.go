package shard

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// maxPartBytes bounds the decoded size of the commits that are applied together, unless there is only one,
// and the bundles that are fetched ahead of them. The feed does not know the size of a bundle.
const maxPartBytes = 4 << 20

// loadedPart is the leading commits of a block.
type loadedPart struct {
	block changejournal.Block
	// remainder is the block after those commits. pending has its references, and the bundles that were fetched already.
	remainder changejournal.Block
	pending   []feed.Commit
	err       error
}

// applyParts applies part, and loads and applies the rest of its block.
func (r *Replica) applyParts(ctx context.Context, part loadedPart) error {
	for ; part.err == nil; part = r.loadPart(ctx, part.remainder, part.pending, false) {
		if part.block.Through > part.block.After {
			if err := r.applyBlock(ctx, part.block); err != nil {
				return err
			}
		}
		if len(part.pending) == 0 {
			return nil
		}
	}
	if errors.Is(part.err, errPollSuperseded) {
		return part.err
	}
	return sourceError{part.err}
}

// loadPart loads the leading commits of block. It takes over references. If isPrefetch, it leaves even the
// first commit encoded if that exceeds maxPartBytes.
func (r *Replica) loadPart(ctx context.Context, block changejournal.Block, references []feed.Commit, isPrefetch bool) loadedPart {
	part, startTime := loadedPart{block: block, remainder: block}, time.Now()
	if len(references) == 0 {
		return part
	}
	if part.err = r.fetchBundles(ctx, block, references); part.err != nil {
		return part
	}
	bundles, byteCount := make([][]byte, 0, len(references)), 0
	for _, reference := range references {
		byteCount += object.GetDecodedBundleBytes(reference.Content)
		if reference.Content == nil || byteCount > maxPartBytes && (isPrefetch || len(bundles) > 0) {
			// The page lists every commit in the ranges, so there is none between two references.
			part.block.Through, part.remainder.After = reference.Version-1, reference.Version-1
			break
		}
		bundles = append(bundles, reference.Content)
	}
	part.block.Commits, part.block.Bundles, part.err = decodeCommits(references[:len(bundles)], bundles, r.getFeedRanges(block.Ranges))
	if len(part.block.Commits) == len(bundles) && block.Ranges.Covers(keyspace.FullRange) {
		part.block.BundleRefs = make([]object.BundleRef, len(bundles))
		for index := range bundles {
			part.block.BundleRefs[index] = references[index].Bundle
		}
	}
	// The page must not retain the bundles that have been applied.
	clear(references[:len(bundles)])
	part.pending = references[len(bundles):]
	r.metrics.bundleSeconds.Observe(time.Since(startTime).Seconds())
	return part
}

// fetchBundles sets the Content of the first reference, unless it has one, and of further ones up to maxPartBytes in all.
func (r *Replica) fetchBundles(ctx context.Context, block changejournal.Block, references []feed.Commit) error {
	if references[0].Content != nil {
		return nil
	}
	// The next bundle may be large, and must not be in memory while the journal encodes another.
	if err := r.delayBlock(ctx, block, r.isJournalBacklogged); err != nil {
		return err
	}
	missingRefs, remainingBytes := make([]object.BundleRef, 0, len(references)), maxPartBytes
	for _, reference := range references {
		if remainingBytes -= len(reference.Content); reference.Content == nil {
			missingRefs = append(missingRefs, reference.Bundle)
		}
	}
	if remainingBytes <= 0 {
		missingRefs = missingRefs[:1]
	}
	fetched, err := r.bundles.GetBundles(ctx, missingRefs, r.getFeedRanges(block.Ranges), remainingBytes)
	for index := 0; len(fetched) > 0; index++ {
		if references[index].Content == nil {
			references[index].Content, fetched = fetched[0], fetched[1:]
		}
	}
	return err
}
