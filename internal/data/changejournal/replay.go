package changejournal

import (
	"errors"
	"math"
	"runtime"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// These bound the blocks that are decoded ahead of the one that is being replayed.
const (
	maxReplayQueueLength = 128
	maxReplayQueueBytes  = 8 << 20
	// maxDecodeAheadBytes is the decoded size above which a block stays encoded until it is replayed.
	// Compression makes the stored size no bound on it.
	maxDecodeAheadBytes = 3 * blockBytes
)

// replayQueue decodes blocks concurrently, and passes them to replay in order on the caller's goroutine.
type replayQueue struct {
	replay func(Block) error
	// onDamage is called instead of replay for a block that is invalid, or whose shared bundles have other hashes.
	onDamage func(error)
	items    []*replayItem
	// byteCount is the size of the encoded bodies and batches of items.
	byteCount int
}

type replayItem struct {
	block     Block
	body      []byte
	byteCount int
	err       error
	decoder   sync.WaitGroup
}

// addBlock starts to decode a copy of body, the commits of block.
func (q *replayQueue) addBlock(block Block, body []byte) error {
	heapsize.PrepareAllocation(len(body))
	item := &replayItem{block: block, body: slices.Clone(body), byteCount: len(body)}
	for _, batch := range block.batches {
		item.byteCount += int(batch.position.Length)
	}
	// This bounds the running decoders, whose buffers may exceed maxDecodeAheadBytes.
	if index := len(q.items) - 2*runtime.GOMAXPROCS(0); index >= 0 {
		q.items[index].decoder.Wait()
	}
	item.decoder.Go(func() {
		if item.block.Commits, item.err = decodeValidCommits(block, item.body, maxDecodeAheadBytes); item.err == nil {
			item.block.batches = nil
		}
	})
	q.items, q.byteCount = append(q.items, item), q.byteCount+item.byteCount
	for len(q.items) > maxReplayQueueLength || q.byteCount > maxReplayQueueBytes {
		if err := q.replayOldest(); err != nil {
			return err
		}
	}
	return nil
}

func (q *replayQueue) replayOldest() error {
	item := q.items[0]
	q.items, q.byteCount = slices.Delete(q.items, 0, 1), q.byteCount-item.byteCount
	if item.decoder.Wait(); errors.Is(item.err, errDecodeLimit) {
		item.block.Commits, item.err = decodeValidCommits(item.block, item.body, math.MaxInt)
	}
	if errors.Is(item.err, wal.ErrCorrupt) {
		q.onDamage(item.err)
		return nil
	} else if item.err != nil {
		return item.err
	}
	return q.replay(item.block)
}

// replayRemaining replays the queued blocks until the first error.
func (q *replayQueue) replayRemaining() (err error) {
	for len(q.items) > 0 && err == nil {
		err = q.replayOldest()
	}
	return err
}

// waitForDecoders ends the goroutines of the blocks that were not replayed.
func (q *replayQueue) waitForDecoders() {
	for _, item := range q.items {
		item.decoder.Wait()
	}
}
