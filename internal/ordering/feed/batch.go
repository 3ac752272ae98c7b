package feed

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/recency"
)

// decidedBatch is one log entry with at least one commit.
type decidedBatch struct {
	certifier.Decision
	entryBytes  int
	summarySeed recency.Seed
	// memoryBytes is what the batch counts toward Server.cachedBytes, or 0 once it was evicted. Server.mutex guards it.
	memoryBytes int
	// reloadedBytes is the same for reloadCache.
	reloadedBytes int
	// cached is nil once the entry must be read from the log.
	cached atomic.Pointer[parsedEntry]
}

// parsedEntry parses an entry on first use, which keeps that work off the certifier's goroutine.
type parsedEntry struct {
	getBatch func() (certifier.Batch, error)
	// getSpans returns, for each committed record, ranges that cover its write keys. A voter
	// computes them once and tests them against the ranges of every subscriber.
	getSpans func() entrySpans
	// getSummary returns the entry's part of a summary of package recency, or nil if its spans are coarse.
	getSummary func() []byte
}

// parseEntry calls chargeBytes with the size of each result that the parsedEntry computes and retains.
func (b *decidedBatch) parseEntry(entry []byte, chargeBytes func(byteCount int)) *parsedEntry {
	parsed, committed := &parsedEntry{}, b.Committed
	parsed.getBatch = sync.OnceValues(func() (certifier.Batch, error) { return certifier.DecodeEntry(entry) })
	parsed.getSpans = sync.OnceValue(func() entrySpans {
		batch, _ := parsed.getBatch()
		spans := computeSpans(batch, committed)
		chargeBytes(spans.getMemoryBytes())
		return spans
	})
	parsed.getSummary = sync.OnceValue(func() []byte {
		spans := parsed.getSpans()
		if spans.isCoarse {
			return nil
		}
		keys := make([]string, len(spans.boundEnds)/2)
		for index := range keys {
			keys[index] = spans.getSpan(index).Start
		}
		summary := b.summarySeed.SummarizeEntry(b.getLastVersion(), keys)
		chargeBytes(cap(summary))
		return summary
	})
	return parsed
}

func (b *decidedBatch) getLastVersion() keyspace.Version {
	return b.FirstVersion + uint64(len(b.Committed)) - 1
}

// appendMatches appends the commits above after that may write into ranges.
func (b *decidedBatch) appendMatches(buffer []byte, ranges keyspace.RangeSet, after keyspace.Version, parsed *parsedEntry) ([]byte, error) {
	batch, err := parsed.getBatch()
	if err != nil {
		return nil, fmt.Errorf("decode log entry %d for the feed: %w", b.LogIndex, err)
	}
	matchesAll := ranges.Covers(keyspace.FullRange)
	for position, recordIndex := range b.Committed {
		version := b.FirstVersion + uint64(position)
		if version > after && (matchesAll || parsed.getSpans().isOverlapping(position, ranges)) {
			buffer = appendCommit(buffer, Commit{Version: version, TimeMs: b.TimeMs, Bundle: batch.GetBundleRef(recordIndex)})
		}
	}
	return buffer, nil
}
