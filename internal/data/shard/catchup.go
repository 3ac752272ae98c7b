package shard

import (
	"context"
	"iter"
	"sync"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/ordering/feed"
)

// maxLoadedBlockCount bounds the blocks that are being fetched or await their turn. A replica that was
// absent has none of their bundles, so each takes several round trips.
const maxLoadedBlockCount = 4

// memoryBytesPerLoadedBlock lowers that count on a small node, since each block may begin with a maximal bundle.
const memoryBytesPerLoadedBlock = 8 * keyspace.MaxBundleBytes

// splitPage divides page into blocks of growing size, which continue the empty block. It yields each
// with the references to its commits.
func splitPage(block changejournal.Block, page feed.Page) iter.Seq2[changejournal.Block, []feed.Commit] {
	return func(yield func(changejournal.Block, []feed.Commit) bool) {
		remaining := page.Commits
		for limit := minApplyCommitCount; block.After < page.Through; limit = min(2*limit, maxApplyCommitCount) {
			commits := remaining[:min(len(remaining), limit)]
			if remaining, block.Through = remaining[len(commits):], page.Through; len(remaining) > 0 {
				block.Through = commits[len(commits)-1].Version
			}
			if !yield(block, commits) {
				return
			}
			block.After = block.Through
		}
	}
}

// applyPipelined applies the blocks of a long page in order, while other goroutines load the next ones.
func (r *Replica) applyPipelined(ctx context.Context, first changejournal.Block, page feed.Page) error {
	var loaders sync.WaitGroup
	defer loaders.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var queue []chan loadedPart
	applyUntil := func(remainingCount int) error {
		for ; len(queue) > remainingCount; queue = queue[1:] {
			if err := r.applyParts(ctx, <-queue[0]); err != nil {
				return err
			}
		}
		return nil
	}
	loadedBlockCount := int(max(1, min(maxLoadedBlockCount, r.env.GetMemoryBytes()/memoryBytesPerLoadedBlock)))
	for block, commits := range splitPage(first, page) {
		if err := applyUntil(loadedBlockCount - 1); err != nil {
			return err
		}
		result := make(chan loadedPart, 1)
		queue = append(queue, result)
		loaders.Go(func() { result <- r.loadPart(ctx, block, commits, true) })
	}
	return applyUntil(0)
}
