package feed

import (
	"bytes"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/certifier"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/object"
	"github.com/palisade-docs/quire/internal/recency"
)

// decidedBatch is one log entry with at least one commit.
type decidedBatch struct {
	certifier.Decision
	entryBytes int
	// cached is nil once the entry must be read from the log.
	cached atomic.Pointer[parsedEntry]
}

// parsedEntry parses an entry on first use, which keeps that work off the certifier's goroutine.
type parsedEntry struct {
	getBatch func() (certifier.Batch, error)
	// getSpans returns, for each committed record, ranges that cover its write keys. A voter
	// computes them once and tests them against the ranges of every subscriber.
	getSpans func() [][]keyspace.Range
	// getSummary returns the entry's part of a summary of package recency.
	getSummary func() []byte
}

func newDecidedBatch(decision certifier.Decision, entry []byte) *decidedBatch {
	batch := &decidedBatch{Decision: decision, entryBytes: len(entry)}
	batch.cached.Store(batch.parseEntry(entry))
	return batch
}

func (b *decidedBatch) parseEntry(entry []byte) *parsedEntry {
	parsed, committed := &parsedEntry{}, b.Committed
	parsed.getBatch = sync.OnceValues(func() (certifier.Batch, error) { return certifier.DecodeEntry(entry) })
	parsed.getSpans = sync.OnceValue(func() [][]keyspace.Range {
		batch, _ := parsed.getBatch()
		spans := make([][]keyspace.Range, len(committed))
		for position, recordIndex := range committed {
			spans[position] = computeSpans(batch.Records[recordIndex])
		}
		return spans
	})
	parsed.getSummary = sync.OnceValue(func() []byte {
		keys := make([]string, 0, 2*len(committed))
		for _, spans := range parsed.getSpans() {
			for _, span := range spans {
				keys = append(keys, span.Start)
			}
		}
		return recency.SummarizeEntry(b.getLastVersion(), keys)
	})
	return parsed
}

// computeSpans returns one range for each run of write keys that share a parent prefix.
func computeSpans(record certifier.EncodedRecord) []keyspace.Range {
	var spans []keyspace.Range
	var lastKeyBuffer [keyspace.MaxKeyBytes + 1]byte
	lastKey := lastKeyBuffer[:0]
	closeSpan := func() {
		if len(spans) > 0 {
			spans[len(spans)-1].End = string(append(lastKey, 0))
		}
	}
	record.VisitWriteKeys(func(key []byte) bool {
		if len(spans) == 0 || !bytes.Equal(getParent(key), getParent(lastKey)) {
			closeSpan()
			spans = append(spans, keyspace.Range{Start: string(key)})
		}
		lastKey = append(lastKey[:0], key...)
		return true
	})
	closeSpan()
	return spans
}

func getParent(key []byte) []byte { return key[:bytes.LastIndexByte(key, keyspace.Delimiter)+1] }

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
		if version > after && (matchesAll || slices.ContainsFunc(parsed.getSpans()[position], ranges.Overlaps)) {
			bundle := object.BundleRef{Batch: batch.Ref, Index: recordIndex, Hash: batch.Records[recordIndex].GetBundleHash()}
			buffer = appendCommit(buffer, Commit{Version: version, Bundle: bundle})
		}
	}
	return buffer, nil
}
