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

// getCommit returns the commit of b.Committed[position]. decoded is the entry of b.
func (b *decidedBatch) getCommit(decoded *certifier.Batch, position int) Commit {
	return Commit{Version: b.FirstVersion + uint64(position), TimeMs: b.TimeMs, Bundle: decoded.GetBundleRef(b.Committed[position])}
}

// getDecidedEntry returns false if the entry was evicted or is malformed. A fetch then reloads it or reports the error.
func (b *decidedBatch) getDecidedEntry() (entry decidedEntry, isCached bool) {
	parsed := b.cached.Load()
	if parsed == nil {
		return decidedEntry{}, false
	}
	decoded, err := parsed.getBatch()
	if err != nil {
		return decidedEntry{}, false
	}
	entry = decidedEntry{commits: make([]Commit, len(b.Committed)), getSpans: parsed.getSpans}
	for position := range entry.commits {
		entry.commits[position] = b.getCommit(&decoded, position)
	}
	return entry, true
}

// appendMatches appends the commits above after that may write into ranges.
func (b *decidedBatch) appendMatches(buffer []byte, ranges keyspace.RangeSet, after keyspace.Version, parsed *parsedEntry) ([]byte, error) {
	batch, err := parsed.getBatch()
	if err != nil {
		return nil, fmt.Errorf("decode log entry %d for the feed: %w", b.LogIndex, err)
	}
	matchesAll := ranges.Covers(keyspace.FullRange)
	for position := range b.Committed {
		version := b.FirstVersion + uint64(position)
		if version > after && (matchesAll || parsed.getSpans().isOverlapping(position, ranges)) {
			buffer = appendCommit(buffer, b.getCommit(&batch, position))
		}
	}
	return buffer, nil
}
